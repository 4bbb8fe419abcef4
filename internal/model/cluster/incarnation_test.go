package cluster

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestEqualKnowledgeMakesEqualLists(t *testing.T) {
	const nodes = 12
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		var list Incarnations
		var highest [nodes + 1]uint64
		for range 15 {
			x := Incarnation{Node: NodeID(1 + random.IntN(nodes)), Number: random.Uint64N(4)}
			if random.IntN(3) == 0 {
				x.Number, x.Below = Removed, min(x.Node-1, NodeID(random.IntN(3)))
			}
			before := highest
			for id := x.first(); id <= x.Node; id++ {
				highest[id] = max(highest[id], x.Number)
			}
			next, news := list.With(x)
			m := Map{LastNode: nodes}
			for id := NodeID(1); id <= nodes; id++ {
				if next.Of(id) != highest[id] {
					t.Fatalf("seed %d: %v is wrong of node %d", seed, next, id)
				} else if highest[id] != Removed {
					m.Nodes = append(m.Nodes, Node{ID: id, Incarnation: highest[id]})
				}
			}
			if !slices.Equal(next, m.Incarnations()) || news != (before != highest) || news != (next.Digest() != list.Digest()) {
				t.Fatalf("seed %d: %v with %v is %v, %v", seed, list, x, next, news)
			}
			list = next
		}
	}
}
