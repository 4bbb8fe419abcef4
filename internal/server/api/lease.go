package api

import (
	"github.com/tallyhoe/verdict/internal/model/lease"
)

// newLease returns the lease for the command that is being executed. It may release the mutex for a while.
func (c *conn) newLease() lease.Lease {
	c.wrotePlainly = true
	if c.blockEnded {
		c.awaitSignOfClient()
	}
	if c.blockedUntil != 0 && isClosed(c.inputOver) { // it may have its turn only because a hang-up has ended a block
		return lease.Lease{Sent: lease.Past, Client: c.arrivals}
	}
	if c.arrivals.MayWait() {
		c.flush()
		c.mu.Unlock()
		defer c.mu.lockFor(c.reading)
	}
	return c.arrivals.Lease()
}

// awaitSignOfClient waits for the client's machine to take the reply to a block, or to answer it with a reset.
// Until then, a hang-up may be hidden behind input. A client that leaves replies unread hides none, since its close is a reset.
func (c *conn) awaitSignOfClient() {
	replies, end := c.out.appended, c.server.uptime()+lease.LongestTrip
	c.blockEnded = false
	c.await(func() bool {
		taken := c.out.sent-int64(c.undelivered()) >= replies
		c.noteHangUp()
		return taken || isClosed(c.inputOver) || c.now >= end
	})
}
