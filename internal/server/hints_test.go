package server

import (
	"reflect"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestANodeIsToldOnlyTheHintsThatItLacks(t *testing.T) {
	stored := &cluster.Map{Groups: []cluster.Group{{Term: 2, Leader: 1}, {Term: 2, Leader: 2}, {Term: 2, Leader: 3}}}
	seen := stored.Clone()
	seen.Groups[0] = cluster.Group{Term: 3, Leader: 4}
	first := hints{}.next(stored, seen, nil)
	seen.Groups[2] = cluster.Group{Term: 3, Leader: 5}
	second := first.next(stored, seen, [][]cluster.NodeID{{1}, {2}, {3, 4}, {5}})
	for round, want := range []map[cluster.GroupID]cluster.Group{{0: seen.Groups[0], 2: seen.Groups[2]}, {2: seen.Groups[2]}, {}} {
		if got := second.leadersSince(round); !reflect.DeepEqual(got, want) {
			t.Errorf("since round %d: %v", round, got)
		}
	}
	if got := second.successorsFor(4); !reflect.DeepEqual(got, [][]cluster.NodeID{{1}, nil, {3, 4}}) {
		t.Errorf("successors: %v", got)
	}
}

func TestANodeWhoseVersionIsNotKeptGetsAWholeMap(t *testing.T) {
	var recent recentMaps
	recent.add(&cluster.Map{Version: 1})
	recent.add(&cluster.Map{Version: 3})
	m := &cluster.Map{Version: 4}
	for version, want := range map[uint64]bool{1: true, 2: false, 3: true} {
		if got := recent.difference(version, m) != nil; got != want {
			t.Errorf("a difference from version %d: %v", version, got)
		}
	}
}
