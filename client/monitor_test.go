package client_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// lastAttempt is an Observe hook that notes where the latest attempt went.
type lastAttempt struct{ node atomic.Value }

func (l *lastAttempt) observe(e client.Event) {
	if e.Kind == client.Attempted {
		l.node.Store(e.Node)
	}
}

func isClosed(c net.Conn) bool { return errors.Is(c.SetWriteDeadline(time.Time{}), net.ErrClosed) }

func TestGoingRoundTheLeaderTakesOneConnectionAndGivesItBack(t *testing.T) {
	t.Parallel()
	var last lastAttempt
	r := newRig(t, client.Options{Connections: 20, Observe: last.observe})
	r.set(&r.deaf, r.addrs[0])
	for range 200 {
		expect(t, <-r.incr(), client.Committed, true, nil)
	}
	r.expectCount(t, "200")
	toFollowers := append(r.to(r.addrs[1]), r.to(r.addrs[2])...)
	if len(toFollowers) >= 10 { // a few may have fetched the topology
		t.Errorf("%d connections were opened to followers", len(toFollowers))
	}

	r.set(&r.deaf)
	eventually(t, "writes go to the leader again", func() bool { return (<-r.incr()).Won() && last.node.Load() == "n1" })
	for _, c := range toFollowers {
		eventually(t, "the connections to followers are closed", func() bool { return isClosed(c) })
	}
}

func TestAnOutageIsNotDialledForEachRequest(t *testing.T) {
	var down atomic.Bool
	var dials atomic.Int64
	_, c := setUp(t, 3, 8, client.Options{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		if down.Load() {
			dials.Add(1)
			return nil, errors.New("refused")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}})
	down.Store(true)
	const writes = 300
	outcomes, began := make(chan client.Outcome, writes), time.Now()
	for i := range writes {
		c.Start(new(client.Command).Incr([]byte{byte(i)}, 1), func(o client.Outcome) { outcomes <- o })
		time.Sleep(time.Millisecond)
	}
	down.Store(false)
	// Each node gets a score of dials as its backoff grows, and then twenty a second.
	if most := 3 * (40 + 25*time.Since(began).Seconds()); float64(dials.Load()) > most {
		t.Errorf("%d dials, want at most %.0f", dials.Load(), most)
	}
	for range writes {
		expect(t, <-outcomes, client.Committed, true, nil)
	}
}

func TestTheClientFollowsAChangeOfSettings(t *testing.T) {
	f := startFake(3, 1)
	t.Cleanup(f.stop)
	f.editMap(func(m *cluster.Map) {
		m.Settings = cluster.Settings{ElectionTimeout: time.Hour, SuspectAfter: time.Hour}
	})
	r := &rig{fakeCluster: f}
	var err error
	if r.Client, err = client.Dial(ctx, f.addrs, client.Options{Dial: r.dial}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.Close)
	expect(t, <-r.incr(), client.Committed, true, nil)

	// The leader still pushes. By the old settings, the client would wait an hour for its reply.
	r.set(&r.deaf, r.addrs[0])
	done := r.incr()
	f.editMap(func(m *cluster.Map) { m.Version, m.Settings = m.Version+1, cluster.DefaultSettings() })
	expect(t, <-done, client.Committed, true, nil)
}
