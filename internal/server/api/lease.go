package api

import (
	"github.com/tallyhoe/verdict/internal/model/lease"
)

// newLease returns the lease for the command that is being executed. It may release the mutex for a while.
func (c *conn) newLease() lease.Lease {
	if c.arrivals.MayWait() {
		c.flush()
		c.mu.Unlock()
		defer c.mu.lockFor(c.reading)
	}
	return c.arrivals.Lease()
}
