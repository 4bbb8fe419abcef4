package placement

import (
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// The last node is the one that applies. A cluster with fewer replicas than voters is in a move.
func TestAFolderIsNeededUnlessTheOtherLogsHoldEveryWrite(t *testing.T) {
	for _, want := range []struct {
		nodes    string
		replicas int
		needed   bool
	}{
		{"-", 1, true},
		{"R-", 2, false},
		{"R-", 1, true},
		{"R-", 3, true},
		{"RR-", 3, false},
		{"RE-", 3, true},
		{"RR--", 4, false},
		{"RE--", 4, true},
		{"RR--", 3, true},
		{"RRR-", 3, false},
		{"RRR--", 5, false},
		{"RRS--", 5, true},
		{"RRF--", 5, true},
		{"RRR---", 5, true},
	} {
		m, v := leaderless(t, want.nodes)
		m.Replicas = want.replicas
		groups := GroupsThatNeedFolder(m, v, cluster.NodeID(len(want.nodes)))
		if len(groups) > 0 != want.needed {
			t.Errorf("%+v: got %v", want, groups)
		}
		for _, o := range Outages(m, v) {
			if o.Replaceable && slices.Contains(groups, o.Group) {
				t.Errorf("%+v: status advises an empty node, which would have to wait", want)
			}
		}
	}
}

// The placement group has moved to three spares, and only its old and new voters know. All six are down,
// and a spare starts empty by mistake. The data group's nodes answer, with the map from before the move.
func TestAFolderIsNeededIfThePlacementGroupHasMovedToItUnseen(t *testing.T) {
	bug := mark.OpenBug(t, "M102", "is admitted")
	c := newModel(t, unzoned(9), 1, 3)
	holds := func(g cluster.GroupID, node cluster.NodeID) bool {
		_, ok := c.m.Group(g).Members.On(node)
		return ok
	}
	reports := slices.DeleteFunc(c.reports(), func(r Report) bool { return !holds(0, r.Node) || holds(cluster.PlacementGroup, r.Node) })
	if len(reports) != 3 {
		t.Fatalf("%d of the data group's nodes answer", len(reports))
	}
	for _, n := range c.m.Nodes {
		spare := !holds(0, n.ID) && !holds(cluster.PlacementGroup, n.ID)
		if spare && len(GroupsThatNeedFolder(c.m, See(c.m, reports), n.ID)) == 0 {
			bug.Errorf("an empty %s is admitted, and ends a copy of the placement group", n.Name)
		}
	}
}
