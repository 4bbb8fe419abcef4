package transport

import (
	"context"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestKeptCallsShareAConnectionAndOutliveIt(t *testing.T) {
	a, b := pair(t, Config{})
	to := Callee{Addr: b.Addr(), Node: 2, Keep: true}
	call := func(text string) *conn {
		t.Helper()
		if reply, err := a.CallTo(t.Context(), to, "echo", []byte(text)); err != nil || string(reply) != text {
			t.Fatalf("%q got %q, %v", text, reply, err)
		}
		c := a.kept.take(a.keyFor(to))
		a.kept.put(a.keyFor(to), c)
		return c
	}
	if call("first") != call("second") {
		t.Error("the second call dialled")
	}

	ctx, cancel := context.WithCancel(t.Context())
	abandoned := to
	abandoned.Connected = cancel
	a.CallTo(ctx, abandoned, "hang", []byte("late"))
	call("not the late reply")

	b.Close()
	start(t, 2, Config{Listen: to.Addr})
	call("after a restart")
}

func TestOnlyAStarvedNodeIsPatientWithANeighbour(t *testing.T) {
	a, peers := start(t, 1, Config{}), map[cluster.NodeID]string{}
	for id := range cluster.NodeID(meshed + 1) {
		peers[id+2] = a.Addr()
	}
	a.SetPeers(peers)
	a.SetNeighbours([]cluster.NodeID{2})
	a.Close() // so that only the test tells it of beats
	l := &(*a.peers.Load())[2].links[Control]
	a.noteLateness(lateAfter)
	if !l.patient() {
		t.Error("a starved node would dial again and again")
	}
	for range starvedBeats {
		a.noteLateness(0)
	}
	if l.patient() {
		t.Error("the node stays patient after its shortage")
	}
}
