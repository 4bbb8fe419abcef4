package api

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/network/socket"
)

// signEvery is how often a reader looks for an acknowledgement, since that raises no signal.
const signEvery = 2 * time.Millisecond

// newLease returns the lease for the command that is being executed. It may release the mutex for a while.
func (c *conn) newLease() lease.Lease {
	c.wrotePlainly = true
	if !c.dated && c.arrivals.MayWait() {
		c.flush()
		c.mu.Unlock()
		defer c.mu.lockFor(c.reading)
	}
	c.dateInput()
	return c.arrivals.Lease(c.sent)
}

// leftDuringWait reports whether the client has hung up while the reader waited. It is asked just before a plain write begins.
func (c *conn) leftDuringWait() bool {
	if c.mayHaveLeft {
		c.left = !c.awaitSignOfClient()
		c.mayHaveLeft = false
	}
	return c.left || c.blockedUntil != 0 && isClosed(c.inputOver) // it may have its turn only because that has ended a block
}

// awaitSignOfClient waits for the client's machine to take the replies so far, and reports false if that answers with a reset.
// Until then, a hang-up may be hidden behind input. A client that leaves replies unread hides none, since its close is a reset.
func (c *conn) awaitSignOfClient() (there bool) {
	replies, end := c.out.appended, c.now+lease.LongestTrip
	c.poll(func() bool {
		tcp, ok := c.rawSock.(*socket.Conn)
		taken := !ok || !tcp.PeerHasRoom() || c.out.sent-int64(tcp.Undelivered()) >= replies
		there = !c.broken && socket.Inspect(c.rawSock).Peer() != socket.Gone
		return taken || !there || c.now >= end
	})
	return there
}
