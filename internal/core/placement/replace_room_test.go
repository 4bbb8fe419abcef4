package placement

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestADeadNodesReplicaGoesToASpareThatHasRoom(t *testing.T) {
	c := newModel(t, unzoned(3), 1, 3)
	c.add("")
	c.add("")
	c.down[3] = true
	v := c.viewWith(func(r *Report) {
		if r.Node == 4 {
			r.Room.KeysLimit = 1 << 20
		}
		for i := range r.Replicas {
			r.Replicas[i].Bytes = 1 << 30
		}
	})
	if m := Replace(c.m, v, func(n cluster.NodeID) bool { return n == 3 }); !slices.Contains(m.Group(0).Intended, 5) {
		t.Errorf("the group is intended for %v", m.Group(0).Intended)
	}
}

func TestADeadNodeIsReplacedFromAnotherZoneOnlyIfNoZoneIsThenNeeded(t *testing.T) {
	for zones, replaced := range map[string]bool{"abcde": true, "aabbc": false} {
		c := newModel(t, strings.Split(zones, ""), 1, 5)
		c.add("a")
		c.down[5] = true
		m := Replace(c.m, c.view(), func(n cluster.NodeID) bool { return n == 5 })
		if slices.Contains(m.Group(0).Intended, 6) != replaced {
			t.Errorf("in zones %s, the group is intended for %v", zones, m.Group(0).Intended)
		}
	}
}
