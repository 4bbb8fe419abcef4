package placement

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// Guessed reports whether node withholds a guess at g.
func (v View) Guessed(g cluster.GroupID, node cluster.NodeID) bool {
	return slices.Contains(v.nodes[node].Guessed, g)
}

// GuessesThatNeed returns the groups of which one of nodes may have the truth, while others withhold guesses. It also returns those others.
// A restart of such a node would leave fewer right copies to take their place, or none.
func GuessesThatNeed(m *cluster.Map, v View, nodes ...cluster.NodeID) (groups []cluster.GroupID, guessers []cluster.NodeID) {
	for _, n := range m.Nodes {
		for _, g := range v.nodes[n.ID].Guessed {
			mayKnow := func(x cluster.Member) bool { return slices.Contains(nodes, x.Node) && !v.Guessed(g, x.Node) }
			if slices.ContainsFunc(v.Group(g).Members.List, mayKnow) {
				groups, guessers = append(groups, g), append(guessers, n.ID)
			}
		}
	}
	return groups, slices.Compact(guessers)
}
