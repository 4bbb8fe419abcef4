package server

import (
	"errors"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// The three voters do not answer. The group may have moved to the fourth node, whose name may not even resolve.
func TestTheLogAdvisesNoLossUnlessEveryNodeWasAsked(t *testing.T) {
	m := &cluster.Map{Replicas: 3, Groups: make([]cluster.Group, 1), Nodes: []cluster.Node{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}}
	found := findings{failures: map[cluster.NodeID]error{}}
	refused := errors.New("connection refused")
	for _, n := range m.Nodes[:3] {
		m.Groups[0].Members.List = append(m.Groups[0].Members.List, cluster.Member{Replica: cluster.ReplicaID(n.ID), Node: n.ID})
		found.add(n.ID, placement.Report{}, refused)
	}
	advice := func() string { return describeFromMembers(m, found, []cluster.GroupID{0})[0].Advice }
	if got := advice(); got != askEveryNode {
		t.Errorf("with a node left out, it says %q", got)
	}
	found.add(4, placement.Report{}, refused)
	if got := advice(); !strings.Contains(got, "--salvage") {
		t.Errorf("with every node asked, it says %q", got)
	}
}
