package transport

import (
	"context"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// The lane's own dials are kept from starting, so only the peer's control lane can bring it back.
func TestALaneReturnsWithThePeersControlLaneAndLosesNoNewFrame(t *testing.T) {
	t.Parallel()
	a, b := pair(t, Config{})
	proxy := connectThroughBlackhole(t, a, b)
	a.Send(2, Data, []byte("data"))
	for string(b.next(t).frame) != "data" {
	}
	l := &(*a.peers.Load())[2].links[Data]
	locked := func(f func() bool) bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return f()
	}
	for !locked(func() bool { return l.stopDialling == nil }) {
		time.Sleep(time.Millisecond)
	}
	locked(func() bool {
		l.dialling, l.stopDialling = context.WithCancel(t.Context())
		return true
	})

	proxy.era.Add(2) // the old connections are dead, and new ones work
	for !locked(l.stalled) {
		a.Send(2, Data, []byte("lost"))
		time.Sleep(10 * time.Millisecond)
	}
	b.SetPeers(map[cluster.NodeID]string{1: a.Addr()})
	b.Send(1, Control, []byte("ping"))
	a.next(t)
	a.Send(2, Data, []byte("sent once"))
	for string(b.next(t).frame) != "sent once" {
	}
}

func TestAHeldFrameNeverFollowsALaterOne(t *testing.T) {
	l := &link{lane: Data, out: &outbound{conn: new(conn), flushing: true}, holding: true}
	l.silence.Store(silenceLimit)
	l.send([][]byte{[]byte("held")})
	held := len(l.held)
	l.silence.Store(0) // the old connection works after all
	l.send([][]byte{[]byte("later")})
	if held == 0 || len(l.held) != 0 {
		t.Errorf("%d bytes were held, and %d still are", held, len(l.held))
	}
}
