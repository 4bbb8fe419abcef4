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

func TestAHiddenHangUpEndsTheLeasesOfWritesThatHaveBegun(t *testing.T) {
	l := hangUpUnseen(t).waitingLease()
	eventually(t, "the lease has ended", func() bool { return l.Client.Seen(l.Sent, arrival.Now()) == lease.Past })
}

// readerSleeps reports whether c's reader waits, and is not reading ahead. The caller holds c's mutex, which keeps that so.
// Only a reader that sleeps takes its signal.
func readerSleeps(c *conn) bool {
	select {
	case c.wakeReader <- struct{}{}:
	default:
	}
	return len(c.wakeReader) == 0
}

// A hang-up behind input that still flows comes to light with the end of that input.
func TestAHangUpBehindFlowingInputEndsALeaseOnceThatIsRead(t *testing.T) {
	r := hangUpUnseen(t)
	l := r.waitingLease()
	eventually(t, "the input has ended", func() bool {
		over := true
		r.eachConn(func(c *conn) {
			c.mu.Lock()
			defer c.mu.Unlock()
			over = c.InputIsOver() && readerSleeps(c)
		})
		return over
	})
	ended := arrival.Now()
	time.Sleep(lease.Bound)
	if l.Client.Seen(l.Sent, arrival.Now()) > ended {
		t.Error("the lease of a client that has hung up is still renewed")
	}
}
