package api

import (
	"github.com/tallyhoe/verdict/internal/model/lease"
)

// newLease returns the lease for the command that is being executed. It may release the mutex for a while.
func (c *conn) newLease() lease.Lease {
	c.wrotePlainly = true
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
