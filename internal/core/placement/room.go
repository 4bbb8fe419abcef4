package placement

import (
	"fmt"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
)

// LackingRoom returns the nodes for which g is intended, and that cannot begin to learn it for lack of room.
func LackingRoom(m *cluster.Map, v View, g cluster.GroupID) []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(m.Group(g).Intended), func(n cluster.NodeID) bool {
		_, member := v.Group(g).Members.On(n)
		return member || hasRoom(m, v, n, g)
	})
}

// CheckRoom refuses the step from was to m if that adds a move which would wait for room. A node that is losing a replica may yet get some.
func CheckRoom(was, m *cluster.Map, v View) error {
	losing := map[cluster.NodeID]bool{}
	for _, g := range m.GroupIDs() {
		_, leaving := Difference(m.Group(g))
		for _, n := range leaving {
			losing[n] = true
		}
	}
	for _, g := range m.GroupIDs() {
		for _, n := range LackingRoom(m, v, g) {
			if !losing[n] && !slices.Contains(was.Group(g).Intended, n) {
				return fmt.Errorf("%s has no room for %s besides what else it is to hold; give it more memory or disk, add a node, or choose the targets with 'verdict move'", NodeName(m, n), GroupName(g))
			}
		}
	}
	return nil
}

// hasRoom reports whether node could take a replica of g and stay within its limits. The replicas
// that it is learning come first, and then those that are intended for it and fit, in the order of their groups.
func hasRoom(m *cluster.Map, v View, node cluster.NodeID, g cluster.GroupID) bool {
	report := v.nodes[node]
	free, limited := report.Room.Free()
	if !limited || g == cluster.PlacementGroup {
		return true
	}
	free += command.MaxValue // any node may pass its limit by one write
	for _, r := range report.Replicas {
		if v.learns(node, r.Group) {
			free += r.Bytes
		}
	}
	for _, other := range m.GroupIDs() {
		if v.learns(node, other) {
			free -= v.Group(other).bytes
		}
	}
	for other := range g {
		_, member := v.Group(other).Members.On(node)
		size := v.Group(other).bytes
		if !member && size <= free && slices.Contains(m.Group(other).Intended, node) {
			free -= size
		}
	}
	return v.Group(g).bytes <= free
}

func (v View) learns(node cluster.NodeID, g cluster.GroupID) bool {
	seen := v.Group(g)
	if seen == nil {
		return false
	}
	x, _ := seen.Members.On(node)
	return x.Learner
}
