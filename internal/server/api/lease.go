package api

import (
	"net"

	"github.com/tallyhoe/verdict/internal/model/lease"
)

// source returns what the connection's commands are read from.
func (c *conn) source() net.Conn {
	if c.sock == c.rawSock {
		return c.arrivals
	}
	return c.sock // TLS, which reads from that
}

// newLease returns the lease for the command that is being executed. It may release the mutex for a while.
func (c *conn) newLease() lease.Lease {
	if c.arrivals.MayWait() {
		c.flush()
		c.mu.Unlock()
		defer c.mu.Lock()
	}
	return c.arrivals.Lease()
}
