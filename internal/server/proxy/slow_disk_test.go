package proxy

import (
	"context"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/network/arrival"
)

// pipes is a listener for tests under synctest.
type pipes struct {
	accepted chan net.Conn
	closed   chan struct{}
	once     sync.Once
}

func (p *pipes) dial(context.Context, string) (net.Conn, error) {
	client, server := net.Pipe()
	select {
	case p.accepted <- server:
		return client, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p *pipes) Accept() (net.Conn, error) {
	select {
	case c := <-p.accepted:
		return c, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p *pipes) Close() error { p.once.Do(func() { close(p.closed) }); return nil }
func (*pipes) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1} }

type staying struct{}

func (staying) Seen(_, now time.Duration) time.Duration { return now }

// The large write has all of the proxy's credit for longer than a lease.
func TestASlowDiskEndsNoLeaseBehindALargeWriteAtAProxy(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4)) // with fewer, the node's core rests with a mutex held, and time stands still
	later := time.Now().AddDate(1, 0, 0)            // the clock of leases began with this process, and must be ahead of the boot clock
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(later))
		t.Cleanup(func() { time.Sleep(2 * time.Minute) }) // for goroutines that end at their next tick
		node := new(moodyNode)
		node.takes = func(r *request.Request) bool {
			if r.Kind != request.Write {
				return false
			}
			late := r.Lease.Held() && r.Lease.Deadline(arrival.Now(), lease.Contact{Confirmed: arrival.Now()}) < arrival.Now()
			time.AfterFunc(2*lease.Bound, func() {
				node.mu.Lock()
				defer node.mu.Unlock()
				r.Outcome = outcome.Refusal(outcome.Cancelled)
				if !late {
					node.write(r)
				}
				r.Owner.Finished(r)
			})
			return true
		}
		l := &pipes{accepted: make(chan net.Conn), closed: make(chan struct{})}
		e, watch, counts := dialNode(t, node, l, l.dial), arrival.NewWatch(), new(counts)
		watch.Start(t.Context())
		leases := watchLeases(t.Context(), watch, e)
		neverSuspected := func(cluster.GroupID) time.Duration { return 0 } // a probe for an outage would stand in for the leases' own
		outages := watchOutages(t.Context(), e, time.Minute, neverSuspected, counts, slog.New(slog.DiscardHandler))
		b := newBackend(upstream{e, leases, outages}, time.Minute, counts)
		time.Sleep(2 * lease.Bound)

		finished := make(owner, 2)
		var reqs []*request.Request
		for _, size := range []int{1 << 20, 3} {
			w, err := syntax.Named([]byte("set")).Write(nil, [][]byte{[]byte("set"), []byte("seat"), make([]byte, size)})
			if err != nil {
				t.Fatal(err)
			}
			reqs = append(reqs, &request.Request{Kind: request.Write, Write: w, Owner: finished, Lease: lease.Lease{Sent: arrival.Now(), Client: staying{}}})
		}
		began := time.Now()
		b.Submit(reqs)
		for range reqs {
			if r := <-finished; r.Outcome.Status != outcome.Committed {
				t.Errorf("a write of %d bytes got %v", len(r.Write), r.Outcome)
			}
		}
		if took := time.Since(began); took < 4*lease.Bound {
			t.Errorf("both took %v, so the small write has not waited for the large one", took)
		}
	})
}
