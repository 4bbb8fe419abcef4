package arrival

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/network/socket"
)

// TCP shows a close as a half-close, until a reply draws a reset. A client that ends its input right behind
// its commands may well be reading, so it keeps its leases while it takes replies. Any other end of the input
// is a hang-up, and ends all leases at once. See journal/430-late-writes-by-evidence.md.

// longestAlert is the size of the record that ends TLS. A command's is longer.
const longestAlert = 31

// leastWait is how long a client must have gone without a reply to have given up. It is a beat, which is more than Linux delays an acknowledgement.
func leastWait() time.Duration { return lease.Bound / 8 }

// closedAfterWaiting reports whether an end of the input, which has arrived, broke a silence in both directions.
func (c *Conn) closedAfterWaiting(now time.Duration) bool {
	in := c.kernel.Input()
	if c.Encrypted && c.kernel.Unread() == 0 {
		in.SinceData = max(in.SinceData, now-time.Duration(c.lastRecord.Load()))
	}
	return min(in.SinceData, in.SinceSent)-in.SinceAck >= leastWait()+in.LeastTrip
}

// lookBehindInput is called after a read of n bytes, before they are added to the burst. If the input has ended,
// and has waited here or in the client's machine, nothing tells how long ago its client left.
func (c *Conn) lookBehindInput(n int, now time.Duration) {
	if c.Encrypted && n > longestAlert {
		c.lastRecord.Store(int64(now))
	}
	begins, slow := c.burst.bytes == 0, c.awaitedRest(now) > lease.Bound
	if !begins && !slow {
		return
	}
	sock, polled := c.Conn.(*socket.Conn)
	worthAsking := slow || now-c.burst.date > precision || !c.isLocal() && (!polled || sock.MayHaveEnded())
	if !worthAsking || c.kernel.Peer() <= socket.Open {
		return
	}
	in := c.kernel.Input()
	// With TLS the kernel has timed the alert. If that has waited at all, so may have the command that is read with it.
	if c.Encrypted && (n <= longestAlert || in.SinceData > 0) {
		in.SinceData = max(in.SinceData, now-c.lastRead)
	}
	in.SinceData = max(in.SinceData, now-c.burst.date-precision) // the kernel times only the latest segment
	if c.isLocal() {
		in.SinceSent = c.sinceReply(now)
	}
	if slow || min(in.SinceData, in.SinceSent) >= leastWait() {
		c.hungUp.Store(true)
	}
}

// noteEnd is called when a read has met the end of the input. A Unix socket has no times, so the reader's own wait shows the silence before that.
func (c *Conn) noteEnd(now time.Duration) {
	if c.isLocal() && c.awaited != 0 && min(now-c.awaited, c.sinceReply(now)) >= leastWait() {
		c.hungUp.Store(true)
	}
	c.ended.Store(true)
}

func (c *Conn) sinceReply(now time.Duration) time.Duration {
	c.presence.mu.Lock()
	defer c.presence.mu.Unlock()
	return now - c.presence.replied
}

// AwaitRest says that what has been read ends within a command.
func (c *Conn) AwaitRest() {
	if c.midway.Load() == 0 && !c.isLocal() {
		c.midway.Store(int64(Now()))
	}
}

// GotRest says that the command is whole, or that the reader waits for something else.
func (c *Conn) GotRest() { c.midway.Store(0) }

// awaitedRest returns for how long a command has been arriving. A client's machine
// goes on sending after a close, so the reader's being at the end of such input shows nothing.
func (c *Conn) awaitedRest(now time.Duration) time.Duration {
	if since := time.Duration(c.midway.Load()); since != 0 {
		return now - since
	}
	return 0
}

// trickles reports whether it is the link that holds up a command: its bytes keep coming, and the reader keeps up with them.
func (c *Conn) trickles(now time.Duration) bool {
	if c.awaitedRest(now) <= lease.Beat || c.kernel.Unread() >= windowFull {
		return false
	}
	in := c.kernel.Input()
	return in.SinceData <= lease.Beat+in.LeastTrip
}
