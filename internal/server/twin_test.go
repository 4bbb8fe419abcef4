package server

import (
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// The placement group is down, so n1's move is not listed. A copy of its folder applies from the listed address, or from a third.
func TestACopyIsRefusedWhileItsOriginalRunsAtAnUnlistedAddress(t *testing.T) {
	t.Parallel()
	r := survivors(t)
	r.stops[1]()
	r.moveNode(1)
	r.start(1)
	r.until(func() bool {
		pending, err := operate[Pending](r, 0, "pending", nil)
		return err == nil && !slices.Contains(pending.Silent, "n1")
	})
	m := ask[*cluster.Map](r, 0, "map", nil)
	twin, _ := m.Named("n1")
	for _, twin.Peer = range []string{twin.Peer, "127.0.0.1:1"} {
		if a := ask[admission](r, 0, "join", application{Node: twin, Version: m.Version}); a.Refusal == "" {
			t.Fatalf("a copy at %s is not refused", twin.Peer)
		}
	}
}
