package placement

import (
	"math/rand/v2"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/health"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A narrowLinks is a cluster in which each leader serves no more than its link carries.
type narrowLinks struct {
	*balancing
	links  map[cluster.NodeID]float64
	demand []float64
}

// newNarrowLinks has group 0 offered 100,000 a second, and all others together as much.
func newNarrowLinks(t *testing.T, groups int) *narrowLinks {
	c := &narrowLinks{balancing: &balancing{model: newModel(t, unzoned(5), groups, 5)}, links: map[cluster.NodeID]float64{}, demand: []float64{100_000}}
	for range groups - 1 {
		c.demand = append(c.demand, 100_000/float64(groups-1))
	}
	for _, n := range c.m.Nodes {
		c.links[n.ID] = 1e6
	}
	c.bottleneck = func(n cluster.NodeID) bool { return c.share(n) < 1 }
	c.sell(60, nil)
	return c
}

// share returns how much of what a node is offered it serves.
func (c *narrowLinks) share(n cluster.NodeID) float64 {
	offered := 1.0
	for g, group := range c.m.Groups {
		if group.Leader == n {
			offered += c.demand[g]
		}
	}
	return min(c.links[n]/offered, 1)
}

// sell returns how often the hot group has moved. With r, rates wander by a tenth.
func (c *narrowLinks) sell(seconds int, r *rand.Rand) (moves int) {
	before := c.m.Groups[0].Term
	c.run(seconds, func(g int) float64 {
		rate := c.demand[g] * c.share(c.m.Groups[g].Leader)
		if r != nil {
			rate *= 0.9 + 0.2*r.Float64()
		}
		return rate
	})
	return int(c.m.Groups[0].Term - before)
}

func TestAHotGroupLeavesABottleneckAndStaysAway(t *testing.T) {
	for _, groups := range []int{1, 64} {
		c := newNarrowLinks(t, groups)
		narrow := c.m.Groups[0].Leader
		c.links[narrow] = 60_000
		if c.sell(2, nil) != 0 {
			t.Errorf("%d groups: it left after a short spell", groups)
		}
		if moves := c.sell(4, nil); moves != 1 {
			t.Errorf("%d groups: it moved %d times within 6 s", groups, moves)
		}
		if moves := c.sell(280, nil); moves != 0 || c.bottleneck(narrow) {
			t.Errorf("%d groups: it moved %d more times, and the node serves %.2f of its load", groups, moves, c.share(narrow))
		}
	}
}

func TestAHotGroupFindsTheWidestLinkWithoutFlapping(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		c := newNarrowLinks(t, 1)
		widest := 0.0
		for _, n := range c.m.Nodes {
			c.links[n.ID] = 20_000 + 100_000*r.Float64()
			widest = max(widest, c.links[n.ID])
		}
		moves := c.sell(30, r)
		leader := c.m.Groups[0].Leader
		if moves > len(c.m.Nodes) || c.bottleneck(leader) && c.links[leader] < widest/1.5 {
			t.Fatalf("seed %d: after %d moves it is at node %d of %v", seed, moves, leader, c.links)
		}
		// A low measure of its own link can send it away once, and back.
		if moves := c.sell(240, r); moves > 2 {
			t.Fatalf("seed %d: it moved %d more times among %v", seed, moves, c.links)
		}
	}
}

func TestNoGroupMovesIfMostNodesAreBottlenecks(t *testing.T) {
	c := newNarrowLinks(t, 64)
	for n := range c.links {
		c.links[n] = 5_000
	}
	if moves := c.sell(60, nil); moves != 0 {
		t.Errorf("it moved %d times", moves)
	}
}

func TestALimitIsForgotten(t *testing.T) {
	c := newNarrowLinks(t, 64)
	narrow := c.m.Groups[0].Leader
	c.links[narrow] = 2_000
	c.sell(60, nil)
	c.links[narrow] = 1e6
	led := func() (n int) {
		for _, g := range c.m.Groups {
			if g.Leader == narrow {
				n++
			}
		}
		return n
	}
	if c.sell(60, nil); led() > 1 {
		t.Errorf("it was given %d groups, beyond its limit", led())
	}
	if c.sell(300, nil); led() < 8 {
		t.Errorf("it leads only %d groups, long after its link was mended", led())
	}
}

func TestAHotGroupIsNotGivenToAStarvedNode(t *testing.T) {
	for starved := range cluster.NodeID(5) {
		c := newNarrowLinks(t, 64)
		if starved++; starved == c.m.Groups[0].Leader {
			continue
		}
		reports := c.reports()
		reports[0].Neighbours = []health.Report{{Node: starved, Starved: 0.5}}
		successors := c.Successors(c.m, See(c.m, reports))[0]
		if successors[len(successors)-1] != starved {
			t.Errorf("node %d is starved, and the successors are %v", starved, successors)
		}
	}
}
