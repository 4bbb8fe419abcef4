package placement

import (
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// The last node is the one that applies. A cluster with fewer replicas than voters is in a move.
func TestAFolderIsNeededWhileItsGroupsHaveNoLeader(t *testing.T) {
	for _, nodes := range []string{"-", "R-", "RR-", "RE-", "RR--", "RE--", "RRR-", "RRR--", "RRS--", "RRF--", "RRR---", "TTTT-"} {
		for replicas := 1; replicas <= 5; replicas++ {
			m, v := leaderless(t, nodes)
			m.Replicas = replicas
			if groups := GroupsThatNeedFolder(m, v, cluster.NodeID(len(nodes))); !slices.Equal(groups, m.GroupIDs()) {
				t.Errorf("%s, with %d replicas: got %v", nodes, replicas, groups)
			}
		}
	}
}

// The leaders still take every voter for healthy.
func TestAFolderIsNeededUnlessAMajorityServesWithoutIt(t *testing.T) {
	for voters := 2; voters <= 6; voters++ {
		c := newModel(t, unzoned(voters), 1, voters)
		reports := c.reports()
		for _, n := range c.m.Nodes {
			if n.ID == c.m.Groups[0].Leader {
				continue
			}
			reports = slices.DeleteFunc(reports, func(r Report) bool { return r.Node == n.ID })
			needed := slices.Contains(GroupsThatNeedFolder(c.m, See(c.m, reports), n.ID), 0)
			if needed != (len(reports) <= voters/2) {
				t.Errorf("%d of %d voters answer, and needed is %v", len(reports), voters, needed)
			}
		}
	}
}

func TestOnlyAnotherFolderGetsAHigherIncarnation(t *testing.T) {
	c := newModel(t, unzoned(3), 1, 3)
	admit := func(folder string) uint64 {
		c.take(Admit(c.m, cluster.Node{Name: "new", Folder: folder, Incarnation: 77}))
		n, _ := c.m.Named("new")
		return n.Incarnation
	}
	const first = uncommittedIncarnations + 1
	if got := []uint64{admit("a"), admit("a"), admit("b"), admit("b"), admit("a")}; !slices.Equal(got, []uint64{0, 0, first, first, first + 1}) {
		t.Errorf("got %v", got)
	}
}

// The placement group has moved to three spares, and only its old and new voters know. All six are down,
// and a spare starts empty by mistake. The data group's nodes answer, with the map from before the move.
func TestAFolderIsNeededIfThePlacementGroupHasMovedToItUnseen(t *testing.T) {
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
			t.Errorf("an empty %s is admitted, and ends a copy of the placement group", n.Name)
		}
	}
}
