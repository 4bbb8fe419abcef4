package api

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/network/arrival"
	"github.com/tallyhoe/verdict/internal/network/socket"
)

// signEvery is how often a reader looks for an acknowledgement, since that raises no signal.
const signEvery = 2 * time.Millisecond

// Lease implements [front.Driver]. It may release the mutex for a while.
func (c *conn) Lease() lease.Lease {
	if !c.dated && c.arrivals.MayWait() {
		c.flush()
		c.mu.Unlock()
		defer c.mu.lockFor(c.reading)
	}
	c.dateInput()
	return c.arrivals.Lease(c.sent)
}

// AwaitSign implements [front.Driver].
// Until the replies are taken, a hang-up may be hidden behind input. A client that leaves replies unread hides none, since its close is a reset.
func (c *conn) AwaitSign() (there bool) {
	replies, _ := c.Out.Progress()
	end := c.Now + lease.LongestTrip
	c.Poll(func() bool {
		tcp, ok := c.rawSock.(*socket.Conn)
		_, sent := c.Out.Progress()
		taken := !ok || !tcp.PeerHasRoom() || sent-int64(tcp.Undelivered()) >= replies
		there = !c.Broken && socket.Inspect(c.rawSock).Peer() != socket.Gone
		return taken || !there || c.Now >= end
	})
	return there
}

// Present implements [front.Driver].
func (c *conn) Present() (l lease.Lease, there bool) {
	return c.arrivals.Lease(arrival.Now()), !c.Broken && !c.InputIsOver() && socket.Inspect(c.rawSock).Peer() <= socket.Open
}

// Unseen implements [front.Driver].
func (c *conn) Unseen() time.Duration { return c.arrivals.Unseen() }

// InputIsOver implements [front.Driver].
func (c *conn) InputIsOver() bool { return isClosed(c.inputOver) }
