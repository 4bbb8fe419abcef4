package api

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// hearsALeader reports whether this node can serve some group. Some libraries connect to every node
// that is listed, and would not reach that group if one of them is dead.
func hearsALeader(m *cluster.Map, silent []cluster.NodeID) bool {
	return slices.ContainsFunc(m.Groups, func(g cluster.Group) bool { return g.Leader != 0 && !slices.Contains(silent, g.Leader) })
}

// standIn returns the node to list for a group whose leader is not known. That is self, unless most voters are silent.
// It cannot serve the group then, and one of those may. Otherwise a client that asked it would send it everything.
func standIn(m *cluster.Map, g int, self cluster.NodeID, silent []cluster.NodeID) cluster.NodeID {
	members := m.Groups[g].Members
	unheard := slices.DeleteFunc(slices.Clone(members.List), func(v cluster.Member) bool { return v.Learner || !slices.Contains(silent, v.Node) })
	if len(unheard) < members.Majority() {
		return self
	}
	return unheard[g%len(unheard)].Node
}
