package placement

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// GroupsThatNeedFolder returns the groups that may have acknowledged writes
// which only node's data folder holds, for all that v shows.
//
// A group can do without the folder if enough of its voters answer with
// their logs, on other nodes. A voter that does not answer may be lost, or be
// empty as well, so it does not count. The answer therefore does not depend on
// how many empty nodes wait, nor on whom they ask.
func GroupsThatNeedFolder(m *cluster.Map, v View, node cluster.NodeID) (groups []cluster.GroupID) {
	stale := v.staleDisks()
	lacksLogs := func(g cluster.GroupID) bool {
		logs := 0
		for _, x := range v.voters(g, stale) {
			if x.Node != node && (x.State == Trusted || x.State == Restarted) {
				logs++
			}
		}
		return logs < enoughLogs(v.Group(g).Members, m.Replicas)
	}
	// Without the placement group, those that answer may all have an old map, and any data group may have moved to the node since.
	mapInDoubt := lacksLogs(cluster.PlacementGroup)
	for _, g := range m.GroupIDs() {
		// A learner, or a node that is intended, may have become a voter unseen.
		_, member := v.Group(g).Members.On(node)
		mayHold := member || slices.Contains(m.Group(g).Intended, node) || mapInDoubt && g != cluster.PlacementGroup
		if mayHold && lacksLogs(g) {
			groups = append(groups, g)
		}
	}
	return groups
}

// enoughLogs returns how many voters' logs are sure to hold every acknowledged write between them.
// Half of an even number do, unless the group is in a move and may have other voters by now.
func enoughLogs(members cluster.Members, replicas int) int {
	if members.Size() == replicas && len(members.List) == replicas {
		return replicas - members.Majority() + 1
	}
	return members.Majority()
}
