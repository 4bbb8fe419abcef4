package client_test

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A narrowLink is a Dial hook whose connections share 100 Mbit/s. It loses nothing.
type narrowLink struct {
	mu      sync.Mutex
	free    time.Time
	carried atomic.Int64

	slowUntil int64 // it is forty times slower until it has carried so many bytes
}

func (l *narrowLink) dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return narrowConn{c, l}, nil
}

func (l *narrowLink) carry(bytes int) {
	takes := time.Duration(bytes) * time.Second / 12_500_000
	if l.carried.Load() < l.slowUntil {
		takes *= 40
	}
	l.mu.Lock()
	if idle := time.Now().Add(-2 * time.Millisecond); l.free.Before(idle) {
		l.free = idle
	}
	l.free = l.free.Add(takes)
	done := l.free
	l.mu.Unlock()
	time.Sleep(time.Until(done))
	l.carried.Add(int64(bytes))
}

type narrowConn struct {
	net.Conn
	*narrowLink
}

func (c narrowConn) Write(p []byte) (n int, err error) {
	for piece := range slices.Chunk(p, 16<<10) {
		c.carry(len(piece))
		k, err := c.Conn.Write(piece)
		if n += k; err != nil {
			return n, err
		}
	}
	return n, nil
}

func (c narrowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), 16<<10)])
	c.carry(max(n, 0))
	return n, err
}

// A value takes 84 ms to cross the link. No node has a fault, so nothing needs to be sent twice.
func TestANodeThatIsBusyWithALargeValueIsNotTakenForSilent(t *testing.T) {
	const requests = 20
	value := strings.Repeat("x", 1<<20)
	for name, do := range map[string]func(*client.Client) error{
		"writes": func(c *client.Client) error { return c.Set(ctx, "map", value, 0).Err },
		"reads":  func(c *client.Client) error { _, err := c.Get(ctx, "map"); return err },
	} {
		t.Run(name, func(t *testing.T) {
			f, near := setUp(t, 3, 1, client.Options{})
			near.Set(ctx, "map", value, 0)
			f.editMap(func(m *cluster.Map) { m.Settings = cluster.DefaultSettings() })
			link := new(narrowLink)
			c, err := client.Dial(ctx, f.addrs, client.Options{Dial: link.dial})
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()

			var wg sync.WaitGroup
			var failed atomic.Int64
			began := time.Now()
			for range requests {
				wg.Go(func() {
					if do(c) != nil {
						failed.Add(1)
					}
				})
				// The rest follow once the first value is on its way. A busy machine may need longer than
				// suspect-after to make twenty replies, and a node that sends nothing for so long is silent.
				eventually(t, "a value is on the link", func() bool { return link.carried.Load() > 128<<10 })
			}
			wg.Wait()
			if carried := link.carried.Load() >> 20; carried > requests*3/2 || failed.Load() > 0 {
				t.Errorf("%d MiB took %v and put %d MiB on the link; %d failed", requests, time.Since(began), carried, failed.Load())
			}
		})
	}
}

const readsAtOnce = 20

// readAtOnce starts readsAtOnce reads of 1 MiB together, checks their values, and returns the MiB that crossed the link.
func readAtOnce(t *testing.T, link *narrowLink, settings cluster.Settings) (carried int64) {
	value := strings.Repeat("x", 1<<20)
	f, near := setUp(t, 3, 1, client.Options{})
	expect(t, near.Set(ctx, "map", value, 0), client.Committed, true, nil)
	f.editMap(func(m *cluster.Map) { m.Settings = settings })
	c, err := client.Dial(ctx, f.addrs, client.Options{Dial: link.dial, Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()

	var wg sync.WaitGroup
	for range readsAtOnce {
		wg.Go(func() {
			if item, err := c.Get(ctx, "map"); err != nil || string(item.Value) != value {
				t.Errorf("a read gave %d bytes, and %v", len(item.Value), err)
			}
		})
	}
	wg.Wait()
	return link.carried.Load() >> 20
}

// The first value takes over 3 s to cross the link. That is twice suspect-after, which in
// turn is far more than a busy machine needs to make the replies.
func TestLargeReadsThatStartAtOnceAreNotSentAgainWhileTheirRepliesArrive(t *testing.T) {
	settings := cluster.DefaultSettings()
	settings.SuspectAfter, settings.ElectionTimeout = 1500*time.Millisecond, 10*time.Second
	if carried := readAtOnce(t, &narrowLink{slowUntil: 1 << 20}, settings); carried > readsAtOnce {
		t.Errorf("%d MiB put %d MiB on the link", readsAtOnce, carried)
	}
}

// A node sends nothing until it has made the replies, and that can take longer than the default suspect-after.
// The reads may then go to other nodes too.
func TestLargeReadsThatStartAtOnceGetTheirValues(t *testing.T) {
	readAtOnce(t, new(narrowLink), cluster.DefaultSettings())
}

// The client gives up a connection by itself after 2 s at the soonest, and makes a new one.
func TestALargeValueKeepsNoRequestAtASilentNode(t *testing.T) {
	r := newRig(t, client.Options{})
	r.set(&r.deaf, r.addrs[0])
	conns := r.to(r.addrs[0])
	r.Start(new(client.Command).Set([]byte("map"), make([]byte, 1<<20), 0), func(client.Outcome) {})
	expect(t, <-r.incr(), client.Committed, true, nil)
	if isClosed(conns[len(conns)-1]) {
		t.Error("the write waited until its connection was given up")
	}
}
