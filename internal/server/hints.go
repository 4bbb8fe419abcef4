package server

import (
	"maps"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// hints are what a controller tells the nodes when it asks for their reports: who leads each group, and who
// should next. They change too often to be worth a new map, and a wrong one costs time only.
// A value is never modified.
type hints struct {
	round      int
	leaders    map[cluster.GroupID]leaderHint // of the groups that have had another leader than the map's
	successors [][]cluster.NodeID             // see [placement.Balancer.Successors]
}

type leaderHint struct {
	record cluster.Group
	round  int // in which the leader was first seen
}

// next returns the hints after a round that has made observed of the stored map.
func (h hints) next(stored, observed *cluster.Map, successors [][]cluster.NodeID) hints {
	next := hints{h.round + 1, map[cluster.GroupID]leaderHint{}, successors}
	maps.Copy(next.leaders, h.leaders)
	for _, g := range observed.GroupIDs() {
		is, was := observed.Group(g), stored.Group(g)
		if hint, ok := h.leaders[g]; ok {
			was = &hint.record
		}
		if is.Leader != 0 && (is.Term > was.Term || was.Leader == 0) {
			record := cluster.Group{Term: is.Term, Leader: is.Leader, Generation: is.Generation}
			if is.Members.Epoch != stored.Group(g).Members.Epoch { // they are most of a record, and otherwise come with the map
				record.Members = is.Members
			}
			next.leaders[g] = leaderHint{record, next.round}
		}
	}
	return next
}

// leadersSince returns the groups whose leaders are news to a node that was told of a round.
func (h hints) leadersSince(round int) map[cluster.GroupID]cluster.Group {
	news := map[cluster.GroupID]cluster.Group{}
	for g, hint := range h.leaders {
		if hint.round > round {
			news[g] = hint.record
		}
	}
	return news
}

// successorsFor returns the lists that name node. The others are nil, or cut off.
// One always stays, since no lists at all leave a node with those that it has.
func (h hints) successorsFor(node cluster.NodeID) (lists [][]cluster.NodeID) {
	for g, list := range h.successors {
		if g == 0 || slices.Contains(list, node) {
			lists = append(append(lists, make([][]cluster.NodeID, g-len(lists))...), list)
		}
	}
	return lists
}
