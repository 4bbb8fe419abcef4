package server

import (
	"slices"
	"strings"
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

func TestAnEmptyNodeDoesNotReplaceOneThatIsStillHeard(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	door := r.behindDoor(2)
	r.must(r.admin(0, "init", r.initRequest()))
	r.awaitReady(0, 1, 2)
	r.awaitVoters("n0 n1 n2", "n0 n1 n2")
	door.Close()
	m := ask[*cluster.Map](r, 0, "map", nil)
	app := application{Node: cluster.Node{Name: "n2", Peer: r.cfgs[1].Peer}, Folder: "empty", Cluster: m.Cluster, Levels: cluster.OwnLevels()}
	r.until(func() bool { return strings.Contains(ask[admission](r, 0, "join", app).Wait, "still heard from") })
}
