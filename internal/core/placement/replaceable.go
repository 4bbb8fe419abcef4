package placement

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// GroupsThatNeedFolder returns the groups that keep an empty folder from taking node's place: those of its
// own groups, and the placement group, that do not serve without it. One that does has every write elsewhere.
func GroupsThatNeedFolder(m *cluster.Map, v View, node cluster.NodeID) []cluster.GroupID {
	return slices.DeleteFunc(GroupsThatNeed(m, v, node), func(g cluster.GroupID) bool {
		// A learner, or a node that is intended, may have become a voter unseen.
		_, member := v.Group(g).Members.On(node)
		return !member && !slices.Contains(m.Group(g).Intended, node) && g != cluster.PlacementGroup
	})
}

// uncommittedIncarnations is above every number that was given out before level 8. Those
// took no commit, so a folder may have one that no map shows. They rose by at most 2^40 a time.
const uncommittedIncarnations = 1 << 62

// Admit lists n, whose folder is empty. If the map has another folder under its name, n gets a higher incarnation.
func Admit(m *cluster.Map, n cluster.Node) (*cluster.Map, error) {
	switch old, listed := m.Named(n.Name); {
	case !listed:
		n.Incarnation = 0
	case old.Folder == n.Folder:
		n.Incarnation = old.Incarnation
	default:
		n.Incarnation = max(old.Incarnation, uncommittedIncarnations) + 1
	}
	return Enrol(m, n)
}
