package server

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// The only survivor may have been away while its group moved to the other nodes.
func TestALossyRecoveryNamesEveryNodeThatDidNotAnswer(t *testing.T) {
	var nodes []cluster.Node
	for i := range 6 {
		addr := fmt.Sprintf("127.0.0.1:%d", 7500+i)
		nodes = append(nodes, cluster.Node{Name: fmt.Sprint("node", i), Addr: addr, Peer: addr})
	}
	m, err := placement.Found("c", nodes, 1, 3)
	if err != nil {
		t.Fatal(err)
	}
	members := m.Group(0).Members
	var survivor cluster.Member
	for survivor = range members.Voters() {
		break
	}
	report := placement.Report{Node: survivor.Node, Replicas: []placement.Replica{{ID: survivor.Replica, Members: members, Applied: 5}}}
	outages, err := placement.OutagesToRecover(m, placement.See(m, []placement.Report{report}), []cluster.GroupID{0})
	if err != nil {
		t.Fatal(err)
	}
	plan, _ := json.Marshal(planRecovery(m, outages[0]))
	_, lists, _ := strings.Cut(string(plan), `"missing"`)
	for _, n := range m.Nodes {
		if named := strings.Contains(lists, n.Name); named == (n.ID == survivor.Node) {
			t.Errorf("%s is named: %v, in %s", n.Name, named, plan)
		}
	}
}
