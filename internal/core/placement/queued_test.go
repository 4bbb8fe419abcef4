package placement

import (
	"math/rand/v2"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// newQueuedSale has a group with half of the work, whose leader leads little else. No balancing moves such a group.
func newQueuedSale(t *testing.T) (b *balancing, sell func(seconds int) (moves int)) {
	b = &balancing{model: newModel(t, unzoned(5), 21, 5)}
	sell = func(seconds int) int {
		before := b.m.Groups[0].Term
		b.run(seconds, func(g int) float64 {
			if g == 0 {
				return 400_000
			}
			return 20_000
		})
		return int(b.m.Groups[0].Term - before)
	}
	sell(60)
	return b, sell
}

func (b *balancing) leadsTheHotGroup(n cluster.NodeID) bool { return n == b.m.Groups[0].Leader }

// The shares are those of a sale on fifteen servers: see journal/550-a-hot-group-leaves-a-worse-host.md.
func TestAHotGroupWhoseWritesQueueGoesToABetterHost(t *testing.T) {
	b, sell := newQueuedSale(t)
	first := b.m.Groups[0].Leader
	shares := []float64{0.25, 0.15, 0.01, 0.45, 0.17}
	b.stolen = func(n cluster.NodeID) float64 { return shares[(n+5-first)%5] }
	if moves := sell(60); moves != 0 {
		t.Fatalf("it moved %d times while its leader kept up", moves)
	}
	b.queued = func(n cluster.NodeID) bool { return n == first && b.leadsTheHotGroup(n) }
	if sell(2) != 0 {
		t.Fatal("it left after a short spell")
	}
	if moves := sell(4); moves != 1 || b.stolen(b.m.Groups[0].Leader) != 0.01 {
		t.Fatalf("after 6 s and %d moves, it is on a host that withholds %v", moves, b.stolen(b.m.Groups[0].Leader))
	}
	if moves := sell(600); moves != 0 {
		t.Errorf("it moved %d more times", moves)
	}
}

func TestAHotGroupWhoseWritesQueueStaysIfNoVoterIsBetter(t *testing.T) {
	for name, c := range map[string]struct {
		others   float64 // withheld from the nodes that do not lead it
		allQueue bool
	}{"like hosts": {0.2, false}, "all nodes wait": {0.1, true}} {
		b, sell := newQueuedSale(t)
		first := b.m.Groups[0].Leader
		b.queued = func(n cluster.NodeID) bool { return c.allQueue || n == first }
		b.stolen = func(n cluster.NodeID) float64 {
			if n == first {
				return 0.25
			}
			return c.others
		}
		if moves := sell(600); moves != 0 {
			t.Errorf("%s: it moved %d times", name, moves)
		}
	}
}

// No node can carry the group, and a host withholds more from whichever leads it.
func TestAHotGroupWhoseWritesQueueEverywhereComesToRest(t *testing.T) {
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 0))
		b, sell := newQueuedSale(t)
		b.queued = b.leadsTheHotGroup
		b.stolen = func(n cluster.NodeID) float64 {
			if b.leadsTheHotGroup(n) {
				return 0.15 + 0.05*r.Float64()
			}
			return 0.05 * r.Float64()
		}
		if moves := sell(280); moves == 0 || moves > len(b.m.Nodes) {
			t.Errorf("seed %d: it moved %d times", seed, moves)
		}
	}
}
