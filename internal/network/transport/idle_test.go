package transport

import (
	"bytes"
	"strconv"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// linkTo returns n's link to node 2.
func (n *testNode) linkTo(lane Lane) *link { return &(*n.peers.Load())[2].links[lane] }

// idleFor has l checked as if it had been idle for d, and reports whether it still has a connection.
func idleFor(l *link, d time.Duration) (connected bool) {
	for range d/tick + 1 {
		l.checkIdle()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.out != nil
}

func (n *testNode) awaitNoInbound(t *testing.T) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(time.Millisecond) {
		n.mu.Lock()
		open := len(n.inbound)
		n.mu.Unlock()
		if open == 0 {
			return
		} else if time.Now().After(deadline) {
			t.Fatal("the connection is still open, or waits to report its sender down")
		}
	}
}

func TestAnIdleConnectionClosesWithoutAlarm(t *testing.T) {
	for name, cfg := range map[string]Config{"plain": {}, "tls": {TLS: always(mutualTLS(t))}} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, cfg)
			for i := range 20 {
				a.Send(2, Data, []byte(strconv.Itoa(i)))
				if e := b.next(t); string(e.frame) != strconv.Itoa(i) {
					t.Fatalf("got %+v, want frame %d", e, i)
				}
				for idleFor(a.linkTo(Data), idleLimit) { // a beat may have come
				}
				if i%2 == 0 { // otherwise the next frame races the goodbye
					b.awaitNoInbound(t)
				}
			}
		})
	}
}

func TestAReleasedConnectionDeliversWhatWasQueued(t *testing.T) {
	a, b := pair(t, Config{})
	a.Send(2, Data, []byte("first"))
	b.next(t)
	a.outbound.Clear() // so that no tick counts a slow machine as a silent peer, whose frames are dropped

	frame := bytes.Repeat([]byte("seat"), 1<<20)
	const frames = 8 // more than the sockets hold
	for range frames {
		a.Send(2, Data, frame)
	}
	b.next(t)
	a.Send(2, Data, frame)
	for idleFor(a.linkTo(Data), idleLimit) {
	}
	for i := range frames {
		if e := b.next(t); !bytes.Equal(e.frame, frame) {
			t.Fatalf("frame %d has %d bytes", i, len(e.frame))
		}
	}
	b.awaitNoInbound(t)
}

func TestANeighboursConnectionStaysOpen(t *testing.T) {
	a, b := pair(t, Config{})
	a.SetNeighbours([]cluster.NodeID{2})
	a.Send(2, Bulk, []byte("once"))
	b.next(t)
	if !idleFor(a.linkTo(Bulk), 10*idleLimit) {
		t.Error("it was closed")
	}
}

func TestASilentPeerIsDialledOnlyWhileThereAreFramesForIt(t *testing.T) {
	a, b := pair(t, Config{})
	proxy := connectThroughBlackhole(t, a, b)

	proxy.era.Add(1)
	l := a.linkTo(Control)
	for deadline := time.Now().Add(testTimeout); len(proxy.swallowed) == 0; time.Sleep(10 * time.Millisecond) {
		a.Send(2, Control, []byte("lost"))
		if time.Now().After(deadline) {
			t.Fatal("the silence was not noticed")
		}
	}
	for dialling, deadline := true, time.Now().Add(testTimeout); dialling; time.Sleep(10 * time.Millisecond) {
		l.mu.Lock()
		dialling = l.stopDialling != nil
		l.mu.Unlock()
		if time.Now().After(deadline) {
			t.Fatal("the link is still dialling")
		}
	}
	proxy.era.Add(1)
	a.Send(2, Control, []byte("after"))
	for e := b.next(t); string(e.frame) != "after"; e = b.next(t) {
		if e.frame == nil {
			t.Fatal("a living node was reported down")
		}
	}
}

func TestDialsBackOffButNotToANeighbour(t *testing.T) {
	a, b := pair(t, Config{})
	l := a.linkTo(Control)
	for _, want := range []time.Duration{retryDelay, 2 * retryDelay, 4 * retryDelay, 8 * retryDelay, dialInterval, dialInterval} {
		if got := l.backOff(); got != want {
			t.Fatalf("it waits %v, not %v", got, want)
		}
	}
	a.SetNeighbours([]cluster.NodeID{2})
	if got := l.backOff(); got != retryDelay {
		t.Errorf("it waits %v for a neighbour", got)
	}
	a.SetNeighbours(nil)
	sendUntilHeard(t, a, b, "connected")
	if got := l.backOff(); got != retryDelay {
		t.Errorf("it waits %v after a dial has succeeded", got)
	}
}
