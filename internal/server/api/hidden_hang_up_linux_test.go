package api

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/network/arrival"
)

// hangUpUnseen has a client send writes to a stalled group until its own machine takes no more, and close.
func hangUpUnseen(t *testing.T) *rig {
	t.Parallel()
	r := start(t, func(s *Server) { s.Budget.PerConn = 64 << 10 })
	r.stall("a", true)
	c := r.dial()
	c.flood(times(20_000, "SET a "+strings.Repeat("v", 1000))...)
	eventually(t, "the reader has waited long", func() (long bool) {
		r.eachConn(func(c *conn) {
			c.mu.Lock()
			defer c.mu.Unlock()
			long = c.MayHaveLeft
		})
		return long
	})
	c.Close()
	return r
}

func TestNoUnreadWriteIsBegunAfterAHangUpThatAStallHasHidden(t *testing.T) {
	r := hangUpUnseen(t)
	begun, leased := r.calls(), 0
	r.with(func() {
		r.override = func(w *request.Request) {
			w.Outcome = outcome.Refusal(outcome.Cancelled)
			if w.Lease.Sent != lease.Past {
				leased++
			}
		}
	})
	r.stall("a", false)
	eventually(t, "the connection is forgotten", func() bool { return r.Budget.Conns.Load() == 0 })
	if n := r.get(&leased); n > begun {
		t.Errorf("%d writes had begun before the hang-up, and %d got a lease", begun, n)
	}
}

// waitingLease returns that of a write which the backend holds.
func (r *rig) waitingLease() (l lease.Lease) {
	r.with(func() {
		for _, lane := range r.lanes {
			for _, w := range lane {
				l = w.Lease
			}
		}
	})
	return l
}

func TestAHiddenHangUpEndsTheLeasesOfWritesThatHaveBegun(t *testing.T) {
	l := hangUpUnseen(t).waitingLease()
	eventually(t, "the lease has ended", func() bool { return l.Client.Seen(l.Sent, arrival.Now()) == lease.Past })
}

func TestAHiddenHangUpEndsALeaseWithinItsBound(t *testing.T) {
	l, closed := hangUpUnseen(t).waitingLease(), arrival.Now()
	time.Sleep(lease.Bound)
	if l.Client.Seen(l.Sent, arrival.Now()) > closed {
		t.Error("the lease of a client that has hung up is still renewed")
	}
}
