package server

import (
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A log may hold the swap of a for d. Once that commits, b and d are the only majority. e has yet to catch up.
func TestARecoveryVouchesForRestartedLearners(t *testing.T) {
	m, err := placement.Found("c", []cluster.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}, {Name: "e"}}, 1, 3)
	if err != nil {
		t.Fatal(err)
	}
	members := cluster.Founders([]cluster.NodeID{1, 2, 3, 4, 5})
	members.Epoch, members.List[3].Learner, members.List[4].Learner = 100, true, true
	var reports []placement.Report
	for _, x := range slices.Delete(slices.Clone(members.List), 2, 3) {
		reports = append(reports, placement.Report{Node: x.Node, Replicas: []placement.Replica{
			{ID: x.Replica, Members: members, Applied: 100, Last: 101, Doubt: message.Doubt{Nonce: 7, Blank: x.Node == 5}},
		}})
	}
	plan := planRecovery(m, placement.Outages(m, placement.See(m, reports))[0])
	if !slices.Equal(plan.Vouched, []string{"a", "b", "d"}) {
		t.Errorf("the plan is %+v", plan)
	}
}
