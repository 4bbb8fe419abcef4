package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// votersIn counts g's voters in zone, and those that are intended there.
func (c *model) votersIn(g cluster.GroupID, zone string) (has, wants int) {
	for _, n := range c.m.Nodes {
		if x, ok := c.m.Group(g).Members.On(n.ID); ok && !x.Learner && n.Zone == zone {
			has++
		}
		if slices.Contains(c.m.Group(g).Intended, n.ID) && n.Zone == zone {
			wants++
		}
	}
	return has, wants
}

func (c *model) hasMajority(g cluster.GroupID, zone string) bool {
	has, _ := c.votersIn(g, zone)
	return has >= c.m.Group(g).Members.Majority()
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
				minorities := slices.DeleteFunc([]string{"a", "b", "c", "d"}, func(zone string) bool {
					_, wants := c.votersIn(0, zone)
					return c.hasMajority(0, zone) || 2*wants >= c.m.Replicas
				})
				c.round()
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
	bug := mark.OpenBug(t, "M111", "has half of the voters")
	c := newModel(t, strings.Split("abc", ""), 1, 3)
	c.add("a")
	c.take(Drain(c.m, c.view(), "n1"))
	for c.round() > 0 {
		if has, _ := c.votersIn(0, "a"); 2*has >= c.m.Group(0).Members.Size() {
			bug.Fatalf("zone a has half of the voters: %+v", c.m.Group(0))
		}
	}
}
