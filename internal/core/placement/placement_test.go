package placement

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
)

func TestFoundSpreadsReplicasAndLeaders(t *testing.T) {
	for _, shape := range [][3]int{{1, 64, 1}, {3, 4, 3}, {5, 64, 5}, {7, 64, 3}, {12, 64, 5}, {320, 64, 5}} {
		c := newModel(t, unzoned(shape[0]), shape[1], shape[2])
		c.settle()
		if replicas, leaders := c.spread(replicaOn), c.spread(ledBy); replicas > 1 || leaders > 1 {
			t.Errorf("%v: nodes differ by %d replicas and %d leaders", shape, replicas, leaders)
		}
	}
}

func TestANodeOfFifteenHasFourPeersInWhateverOrderTheZonesAreNamed(t *testing.T) {
	for _, zones := range []string{"abcabcabcabcabc", "aaaaabbbbbccccc", "ccbbaaabcabccba"} {
		c := newModel(t, strings.Split(zones, ""), 64, 5)
		sets := map[string]bool{}
		for _, g := range c.m.Groups {
			sets[fmt.Sprint(g.Intended)] = true
		}
		if len(sets) != 3 || c.mostInOneZone() != 2 {
			t.Errorf("%s: the groups are on %v, with up to %d in a zone", zones, sets, c.mostInOneZone())
		}
	}
}

func TestZones(t *testing.T) {
	c := newModel(t, strings.Split("aaabbbccc", ""), 64, 5)
	if most, spread := c.mostInOneZone(), c.spread(replicaOn); most != 2 || spread > 1 {
		t.Errorf("founded with %d replicas in one zone, and nodes that differ by %d", most, spread)
	}

	c = newModel(t, strings.Split("aab", ""), 8, 3)
	c.add("a")
	if _, err := Move(c.m, c.view(), []cluster.GroupID{0}, "n3", "n4"); err == nil {
		t.Error("a group was moved into a single zone")
	}
	c.down[3] = true
	if m := Replace(c.m, c.view(), func(n cluster.NodeID) bool { return n == 3 }); !reflect.DeepEqual(m, c.m) {
		t.Error("a dead node was replaced from a crowded zone")
	}
	c.down[3] = false
	c.add("c")
	c.m = Rebalance(c.m, c.view())
	if c.settle(); c.mostInOneZone() != 1 {
		t.Errorf("%d replicas share a zone after a rebalance", c.mostInOneZone())
	}
}

func TestRebalanceMovesNoMoreThanItMust(t *testing.T) {
	c := newModel(t, unzoned(5), 64, 5)
	c.add("")
	c.m = Rebalance(c.m, c.view())
	if started := c.round(); started != 320/6 {
		t.Errorf("%d groups started to move at once", started)
	}
	if c.settle(); c.spread(replicaOn) > 1 {
		t.Errorf("nodes differ by %d replicas", c.spread(replicaOn))
	}
	if again := Rebalance(c.m, c.view()); !reflect.DeepEqual(again, c.m) {
		t.Error("a second rebalance changed something")
	}
}

func TestDrainAndRemove(t *testing.T) {
	for _, replicas := range []int{1, 3, 5} {
		c := newModel(t, unzoned(6), 64, replicas)
		c.take(Drain(c.m, c.view(), "n1"))
		if _, err := Remove(c.m, "n1"); err == nil {
			t.Fatal("a node was removed with its replicas")
		}
		c.settle()
		c.m = Rebalance(c.m, c.view())
		c.take(Remove(c.m, "n1"))
		c.take(Enrol(c.m, cluster.Node{Name: "n1"}))
		if n, _ := c.m.Named("n1"); n.ID != 7 || n.Draining {
			t.Errorf("came back as %+v", n)
		}
	}
}

func TestRefusals(t *testing.T) {
	c := newModel(t, unzoned(3), 4, 3)
	one := []cluster.GroupID{1}
	refuses := func(want string) func(any, error) {
		return func(_ any, err error) {
			t.Helper()
			if err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, want %q", err, want)
			}
		}
	}
	refuses("both named")(Found("c", []cluster.Node{{Name: "a"}, {Name: "a"}}, 1, 1))
	refuses("as many nodes")(Found("c", c.m.Nodes, 1, 4))
	refuses("1 to 1024 groups")(Found("c", c.m.Nodes, 0, 1))
	refuses("too few nodes")(Drain(c.m, c.view(), "n1"))
	refuses("too few nodes")(Move(c.m, c.view(), one, "", ""))
	refuses("no node is named")(Drain(c.m, c.view(), "n9"))
	refuses("no node is named")(Move(c.m, c.view(), one, "n1", "n9"))
	refuses("already has")(Move(c.m, c.view(), one, "n1", "n2"))
	refuses("nothing to recover")(OutagesToRecover(c.m, c.view(), nil))
	refuses("is healthy")(OutagesToRecover(c.m, c.view(), one))
	c.add("")
	refuses("no group 4")(Move(c.m, c.view(), []cluster.GroupID{1, 4}, "n1", "n4"))
	refuses("has no replica")(Move(c.m, c.view(), one, "n4", ""))
	c.down[4] = true
	refuses("down or draining")(Move(c.m, c.view(), one, "n1", "n4"))
	refuses("too few nodes")(Drain(c.m, c.view(), "n1"))
	c.down = map[cluster.NodeID]bool{1: true, 2: true}
	refuses("no leader")(Drain(c.m, c.view(), "n1"))
	refuses("no leader")(Move(c.m, c.view(), one, "n1", "n4"))

	if c.down = nil; c.round() != 0 || c.m.Nodes[0].Draining {
		t.Error("a refusal changed the map")
	}
}

func TestVoterStaysIfItsReplacementDies(t *testing.T) {
	c := newModel(t, unzoned(5), 1, 5)
	c.add("")
	c.take(Move(c.m, c.view(), []cluster.GroupID{0}, "n2", "n6"))
	c.round() // it is a learner
	if c.down[6] = true; c.round() != 0 {
		t.Fatalf("went on to %+v", c.m.Groups[0])
	}
	c.add("")
	c.m = Replace(c.m, c.view(), func(n cluster.NodeID) bool { return n == 6 })
	if s, _ := NextStep(c.m, c.view(), 0); s != (Step{Op: command.Remove, Node: 6}) {
		t.Errorf("next is %+v; the node that still has the data should stay", s)
	}
	c.settle()
}

func TestDeposedLeaderIsNotBelieved(t *testing.T) {
	c := newModel(t, unzoned(3), 1, 3)
	c.add("")
	old := c.m.Groups[0].Members
	stale := Report{Node: 1, Replicas: []Replica{{Term: 1, Members: old, Leading: true, Healthy: []cluster.NodeID{1, 2, 3}}}}
	newer := Report{Node: 2, Replicas: []Replica{{Term: 2, Members: cluster.Members{Epoch: old.Epoch + 1, List: old.List[1:]}}}}
	if g := See(c.m, []Report{stale, newer}).Group(0); g.Leader != 0 || g.Members.Size() != 2 {
		t.Errorf("saw %+v", g)
	}
}

func TestLossyRecoveryTakesTheBestLogAndTheGroupGrowsBack(t *testing.T) {
	c := newModel(t, unzoned(5), 1, 5)
	c.down = map[cluster.NodeID]bool{1: true, 2: true, 3: true}
	reports := c.reports()
	reports[0].Replicas[0].Applied, reports[1].Replicas[0].Applied = 80, 90
	outages, err := OutagesToRecover(c.m, See(c.m, reports), nil)
	if err != nil || len(outages) != 2 {
		t.Fatalf("got %+v, %v", outages, err)
	}
	if o := outages[0]; o.Group != 0 || o.Source != 5 || o.Index != 90 || len(o.With(Trusted)) != 2 || len(o.Voters) != 5 || o.Remedy != AcceptLoss {
		t.Fatalf("got %+v", o)
	}
	for _, r := range outages {
		c.m.Group(r.Group).Members = cluster.Members{Epoch: 1000, List: []cluster.Member{{Replica: 1000, Node: r.Source}}}
	}
	c.down = nil
	c.settle()
}

// Orders, deaths and returns come at random, in the middle of moves.
func TestMovesAlwaysFinishSafely(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 0))
			c := newModel(t, strings.Split("aabbccd", ""), 8, 1+2*r.IntN(3))
			for range 60 {
				n, m := c.m.Nodes[r.IntN(len(c.m.Nodes))], c.m
				switch r.IntN(10) {
				case 0:
					m, _ = DrainCrowding(m, c.view(), n.Name)
				case 1:
					m, _ = Undrain(m, n.Name)
				case 2:
					m, _ = Move(m, c.view(), Movable(m, n.Name, ""), n.Name, "")
				case 3:
					m = Rebalance(m, c.view())
				case 4:
					m = Replace(m, c.view(), func(n cluster.NodeID) bool { return c.down[n] })
				case 5:
					c.down = map[cluster.NodeID]bool{n.ID: true, cluster.NodeID(r.IntN(14)): true}
				}
				if m != nil {
					c.m = m
				}
				c.round()
			}
			c.down = nil
			c.settle()
			for _, n := range c.m.Nodes {
				if n.Draining && slices.ContainsFunc(c.m.Groups, func(g cluster.Group) bool { return replicaOn(g, n.ID) }) {
					t.Errorf("%s is drained and has replicas", n.Name)
				}
			}
		})
	}
}
