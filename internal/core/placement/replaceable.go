package placement

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// GroupsThatNeedFolder returns the groups that may have acknowledged writes
// which only node's data folder holds, for all that v shows.
//
// A group can do without the folder if a majority of its voters answer with
// their logs, on other nodes. A voter that does not answer may be lost, or be
// empty as well, so it does not count. The answer therefore does not depend on
// how many empty nodes wait, nor on whom they ask.
func GroupsThatNeedFolder(m *cluster.Map, v View, node cluster.NodeID) (groups []cluster.GroupID) {
	stale := v.staleDisks()
	for _, g := range m.GroupIDs() {
		// A learner, or a node that is intended, may have become a voter unseen.
		members := v.Group(g).Members.Among(m.Replicas)
		if _, member := members.On(node); !member && !slices.Contains(m.Group(g).Intended, node) {
			continue
		}
		logs, enough := 0, members.Majority()
		if m.Replicas == 2 && members.Size() == 2 && !members.Reduced {
			enough = 1 // every write is on both
		}
		for _, x := range v.voters(g, stale) {
			if x.Node != node && (x.State == Trusted || x.State == Restarted) {
				logs++
			}
		}
		if logs < enough {
			groups = append(groups, g)
		}
	}
	return groups
}
