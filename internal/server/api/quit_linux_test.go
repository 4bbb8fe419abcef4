package api

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/network/arrival"
)

func TestAWriteWaitsInAQueueWhileItsClientIsConnected(t *testing.T) {
	if !outlastsAQueue(t, "PING", "PONG") {
		t.Error("the lease of a connected client has ended")
	}
}

func TestAWriteBeforeQuitWaitsInAQueueWhileItsClientIsConnected(t *testing.T) {
	if !outlastsAQueue(t, "QUIT", "OK") {
		t.Error("the lease of a connected client has ended")
	}
}

// outlastsAQueue sends a plain write and the next command, and reports whether the
// write still has its lease after a long wait for a group that is in good order.
func outlastsAQueue(t *testing.T, next, reply string) bool {
	t.Parallel()
	r := start(t)
	r.stall("a", true)
	c := r.dial()
	c.send("INCR a", next)
	r.waitSubmitted(1)
	if next == "QUIT" {
		eventually(t, "QUIT is read", func() (read bool) {
			r.eachConn(func(c *conn) {
				c.mu.Lock()
				defer c.mu.Unlock()
				read = c.quit
			})
			return read
		})
	}
	time.Sleep(2 * lease.Bound)
	now := arrival.Now()
	deadline := r.waitingLease().Deadline(now, lease.Contact{Confirmed: now, Lapsed: lease.Past})
	r.stall("a", false)
	c.want("1", reply) // this backend ignores leases
	return deadline > now
}
