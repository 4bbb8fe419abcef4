package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
)

// countIn counts those of nodes that are in zone.
func (c *model) countIn(zone string, nodes []cluster.NodeID) (count int) {
	for _, n := range c.m.Nodes {
		if slices.Contains(nodes, n.ID) && n.Zone == zone {
			count++
		}
	}
	return count
}

func (c *model) hasMajority(g cluster.GroupID, zone string) bool {
	return c.isQuorum(g, func(n cluster.Node) bool { return n.Zone == zone })
}

func (c *model) outlives(g cluster.GroupID, zone string) bool {
	return c.isQuorum(g, func(n cluster.Node) bool { return n.Zone != zone })
}

// isQuorum counts as Raft does, and not by shared votes: it takes most of the old voters, and most of the new.
func (c *model) isQuorum(g cluster.GroupID, present func(cluster.Node) bool) bool {
	members := c.m.Group(g).Members
	majorityWithout := func(leftOut func(cluster.ReplicaID) bool) bool {
		lead := 0
		for x := range members.Voters() {
			if n, _ := c.m.Node(x.Node); !leftOut(x.Replica) {
				lead += map[bool]int{true: 1, false: -1}[present(n)]
			}
		}
		return lead > 0
	}
	return majorityWithout(members.Joins) && majorityWithout(members.Leaves)
}

func TestARebalanceGivesNoZoneAMajority(t *testing.T) {
	for _, zones := range []string{"abc", "abcab"} {
		c := newModel(t, strings.Split(zones, ""), 64, len(zones))
		for _, zone := range zones {
			c.add(string(zone))
		}
		for c.m = Rebalance(c.m, c.view()); c.round() > 0; {
			for _, g := range c.m.GroupIDs() {
				if c.hasMajority(g, "a") || c.hasMajority(g, "b") || c.hasMajority(g, "c") {
					t.Fatalf("in zones %s%[1]s, %s is at %+v", zones, GroupName(g), c.m.Group(g))
				}
			}
		}
		c.settle()
	}
}

// Intentions, deaths and returns come at random. In the end only the intended nodes return.
func TestMovesBetweenAnyZonesAreSafeAndFinishWithoutTheLeavers(t *testing.T) {
	for seed := range uint64(1000) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 0))
			zones := make([]string, 10)
			for i := range zones {
				zones[i] = []string{"a", "b", "c", "a", "b", "c", "d", ""}[r.IntN(8)]
			}
			c := newModel(t, zones, 1, 1+r.IntN(7))
			g := c.m.Group(0)
			var goal []cluster.NodeID
			for range 80 {
				switch r.IntN(8) {
				case 0:
					g.Intended = nil
					for _, i := range r.Perm(len(zones))[:c.m.Replicas] {
						g.Intended = append(g.Intended, c.m.Nodes[i].ID)
					}
				case 1, 2:
					c.down = map[cluster.NodeID]bool{cluster.NodeID(r.IntN(14)): true, cluster.NodeID(r.IntN(14)): true}
				}
				if !g.Members.Joint() { // a swap that has committed ends as it was meant to
					goal = g.Intended
				}
				minorities := slices.DeleteFunc([]string{"a", "b", "c", "d"}, func(zone string) bool {
					return c.hasMajority(0, zone) || 2*c.countIn(zone, goal) >= c.m.Replicas
				})
				dispensable := slices.DeleteFunc(slices.Clone(minorities), func(zone string) bool { return !c.outlives(0, zone) })
				c.round()
				for _, zone := range dispensable {
					if !c.outlives(0, zone) {
						t.Fatalf("the group has come to need zone %s of %q: %+v", zone, zones, g)
					}
				}
				for _, zone := range minorities {
					if c.hasMajority(0, zone) {
						t.Fatalf("zone %s of %q got a majority: %+v", zone, zones, g)
					}
				}
			}
			for _, n := range g.Intended {
				delete(c.down, n)
			}
			if c.healthy(0) < g.Members.Majority() {
				c.down = nil
			}
			c.settle()
		})
	}
}

func TestAGroupGrowsBackThoughAZoneIsDown(t *testing.T) {
	c := newModel(t, strings.Split("abcab", ""), 1, 5)
	g := c.m.Group(0)
	g.Members, g.Leader = cluster.Members{Epoch: 1000, List: []cluster.Member{{Replica: 1000, Node: 1}}}, 1
	for _, n := range c.m.Nodes {
		c.down[n.ID] = n.Zone == "c"
	}
	for c.round() > 0 {
	}
	if g.Members.Size() != 4 {
		t.Errorf("it stopped at %+v", g)
	}
}

func TestAGroupOutlivesAZoneAtEachStepOfAMove(t *testing.T) {
	for name, order := range map[string]func(*model){
		"drain":     func(c *model) { c.take(Drain(c.m, c.view(), "n1")) },
		"move":      func(c *model) { c.take(Move(c.m, c.view(), Movable(c.m, "n1", ""), "n1", "")) },
		"rebalance": func(c *model) { c.add("b"); c.add("d"); c.m = Rebalance(c.m, c.view()) },
		"replace": func(c *model) {
			c.down[1] = true
			c.m = Replace(c.m, c.view(), func(n cluster.NodeID) bool { return n == 1 })
		},
	} {
		for _, zones := range []string{"abc", "abcab", "abcabca"} {
			c := newModel(t, strings.Split(zones, ""), 8, len(zones))
			c.add("a")
			order(c)
			rounds := 0
			for ; c.round() > 0; rounds++ {
				for _, g := range c.m.GroupIDs() {
					if !c.outlives(g, "a") || !c.outlives(g, "b") || !c.outlives(g, "c") {
						t.Fatalf("%s in %s: there is no quorum without some zone: %+v", name, zones, c.m.Group(g))
					}
				}
			}
			if rounds < 3 {
				t.Errorf("%s in %s: nothing moved", name, zones)
			}
			c.settle()
		}
	}
}

// An operator's promotion, or a move that an earlier release began, leaves a voter too many.
func TestAnExtraVoterLeavesFromTheFullestZone(t *testing.T) {
	c := newModel(t, strings.Split("abc", ""), 1, 3)
	c.add("b")
	c.add("a")
	g := c.m.Group(0)
	g.Members, g.Leader, g.Intended = cluster.Founders([]cluster.NodeID{1, 2, 3, 4}), 3, []cluster.NodeID{3, 4, 5}
	if s, _ := NextStep(c.m, c.view(), 0); s != (Step{Op: command.Remove, Node: 2}) {
		t.Errorf("next is %+v", s)
	}
	c.down[4] = true
	if s, _ := NextStep(c.m, c.view(), 0); s.Op == command.Remove {
		t.Errorf("next is %+v, though that voter's replacement is dead", s)
	}
	c.down = nil
	c.settle()
}
