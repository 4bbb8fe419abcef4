package server

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestAMapThatLacksAReplacementDoesNotUndoIt(t *testing.T) {
	r := newRig(t, 3)
	r.must(r.init(0))
	r.stops[1]()
	r.stops[2]()
	m := ask[*cluster.Map](r, 0, "map", nil)
	peerOfLast := func() string { return ask[[]cluster.Node](r, 0, "replacement", m.Nodes[2])[0].Peer }

	replacement := m.Nodes[2]
	replacement.Peer, replacement.Incarnation = "127.0.0.1:1", 5
	ask[[]cluster.Node](r, 0, "replacement", replacement)
	m.Version++
	ask[none](r, 0, "adopt", m)
	if peer := peerOfLast(); peer != replacement.Peer {
		t.Errorf("after a newer map, and the old process's own word, it is at %s", peer)
	}
	if published := ask[*cluster.Map](r, 0, "map", nil); published.Nodes[2] != m.Nodes[2] {
		t.Errorf("the node passes on %+v as the placement group's word", published.Nodes[2])
	}
}
