package server

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestAClusterWithoutSettingsAdoptsTheLongestOnce(t *testing.T) {
	r := newRig(t, 3)
	c := r.foundOnly()
	c.Map.Settings = cluster.Settings{} // as an older version founded it
	restart := func(i int, flags cluster.Choices) {
		r.stops[i]()
		r.cfgs[i].Settings = flags
		r.start(i)
	}
	restart(0, cluster.Choices{"retention": time.Second, "replace-after": 0})
	restart(1, cluster.Choices{"retention": time.Hour, "grace": time.Second})
	restart(2, cluster.Choices{"election-timeout": 300 * time.Millisecond})
	for i := range r.cfgs {
		ask[none](r, i, "found", c)
	}

	want := cluster.Settings{ElectionTimeout: 300 * time.Millisecond, Grace: 5 * time.Second, Retention: time.Hour, SuspectAfter: 20 * time.Millisecond}
	expectAdopted := func(i int) {
		t.Helper()
		var got cluster.Settings
		r.until(func() bool {
			got = ask[cluster.Map](r, i, "map", nil).Settings
			return got.Version != 0
		})
		want.Version = got.Version
		if got != want {
			t.Errorf("node %d has %+v, want %+v", i, got, want)
		}
	}
	for i := range r.cfgs {
		expectAdopted(i)
	}
	restart(1, cluster.Choices{"retention": 2 * time.Hour})
	r.until(func() bool {
		var own report
		text, err := r.peer.Call(r.ctx, r.cfgs[1].Peer, "report", nil)
		if err != nil || json.Unmarshal(text, &own) != nil {
			return false
		}
		if i := slices.IndexFunc(own.Replicas, func(x placement.Replica) bool { return x.Retention != 0 && x.Retention < time.Hour }); i >= 0 {
			t.Fatalf("one node's flag counts: %+v", own.Replicas[i])
		}
		return !slices.ContainsFunc(own.Replicas, func(x placement.Replica) bool { return x.Retention != time.Hour })
	})
	expectAdopted(1)
}
