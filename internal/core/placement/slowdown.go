package placement

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A host that withholds a share of a machine's time takes more than that share of what it can carry, since a packet needs several
// threads in turn. What is left is about the square of the rest. So the balance counts a group as heavier at such a node.
// That follows no leadership, and needs no spell of slowness to prove it. See journal/358-leaders-by-what-a-host-leaves.md.

const (
	usualSlowdown = 1.5 // against the median node; up to this, all count alike
	mostStolen    = 0.8
	mostSlowdown  = 1 / (1 - mostStolen) / (1 - mostStolen)
)

// slowdowns has, for the nodes whose hosts are clearly worse than most, how many times its weight a group counts there.
type slowdowns map[cluster.NodeID]float64

func (s slowdowns) of(node cluster.NodeID) float64 { return max(s[node], 1) }

func (s slowdowns) farBetter(node, than cluster.NodeID) bool { return 2*s.of(node) <= s.of(than) }

func (v View) slowdowns() slowdowns {
	left := func(r Report) float64 { return 1 - min(r.Stolen, mostStolen) }
	var all []float64
	for _, r := range v.nodes {
		all = append(all, left(r))
	}
	slices.Sort(all)
	s := slowdowns{}
	for node, r := range v.nodes {
		ratio := all[len(all)/2] / left(r)
		if beyond := ratio*ratio - usualSlowdown; beyond > 0 {
			s[node] = 1 + beyond
		}
	}
	return s
}

// load returns the weight of a node's leaderships, and of so much more, as that node feels it.
func (s *scale) load(node cluster.NodeID, more float64) float64 {
	return (s.nodes[node] + more) * s.slowdowns.of(node)
}
