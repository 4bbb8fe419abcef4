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

// capacity returns the share that a node's host leaves of what the node could carry.
func (r Report) capacity() float64 {
	left := 1 - min(r.Stolen, mostStolen)
	return left * left
}

func (v View) slowdowns() slowdowns {
	var all []float64
	for _, r := range v.nodes {
		all = append(all, r.capacity())
	}
	slices.Sort(all)
	s := slowdowns{}
	for node, r := range v.nodes {
		if beyond := all[len(all)/2]/r.capacity() - usualSlowdown; beyond > 0 {
			s[node] = 1 + beyond
		}
	}
	return s
}

// load returns the weight of a node's leaderships, and of so much more, as that node feels it.
func (s *scale) load(node cluster.NodeID, more float64) float64 {
	return (s.nodes[node] + more) * s.slowdowns.of(node)
}
