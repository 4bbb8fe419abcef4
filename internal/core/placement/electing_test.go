package placement

import (
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestAnOrderIsTakenDuringAnElectionButNotInAnOutage(t *testing.T) {
	c := newModel(t, unzoned(5), 4, 5)
	c.add("")
	electing := func(r *Report) {
		for i := range r.Replicas {
			r.Replicas[i].Leading, r.Replicas[i].Bytes = false, 100<<20
		}
	}
	c.down[2] = true
	v := c.viewWith(electing)
	moved, err := Move(c.m, v, []cluster.GroupID{1}, "n1", "n6")
	if err != nil || !slices.Contains(moved.Group(1).Intended, 6) {
		t.Fatalf("move: %v", err)
	}
	if m := Rebalance(c.m, v); slices.EqualFunc(m.Groups, c.m.Groups, sameIntent) {
		t.Error("rebalance left the new node empty")
	}
	if m, err := Resize(c.m, v, 4, false); err != nil || slices.Contains(m.Group(0).Intended, 2) {
		t.Errorf("resize kept the node that is down: %v", err)
	}
	small := c.viewWith(func(r *Report) {
		electing(r)
		r.Room.KeysLimit = 1 << 20
	})
	if CheckRoom(c.m, moved, small) == nil {
		t.Error("a group without a leader passed for an empty one")
	}

	c.down[3], c.down[4] = true, true
	if _, err := Move(c.m, c.viewWith(electing), []cluster.GroupID{1}, "n1", "n6"); err == nil {
		t.Error("a group that cannot elect a leader was told to move")
	}
}
