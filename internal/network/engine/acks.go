package engine

import (
	"runtime"
	"syscall"
	"time"

	rawsocket "github.com/tallyhoe/verdict/internal/network/socket"
	"github.com/tallyhoe/verdict/internal/settle"
)

// This file asks the kernel whether a silent connection still reaches the node's machine. That costs the node nothing, and a busy one still acknowledges.

// showsAcks reports whether the kernel tells what the node's machine acknowledges. A forwarded port speaks only for itself.
func (c *conn) showsAcks() bool {
	_, visible := rawsocket.Unwrap(c.socket.Conn).(syscall.Conn)
	return visible && runtime.GOOS == "linux" && c.node.client.relay.Load() == nil
}

// isAcknowledged reports whether the node's machine is seen to have taken all that c has sent.
func (c *conn) isAcknowledged() bool {
	return c.showsAcks() && rawsocket.Unacknowledged(c.socket.Conn) == 0
}

// isKeptUp reports whether the node's machine is seen to have acknowledged something within d, or TCP has had to repeat nothing.
func (c *conn) isKeptUp(d time.Duration) bool {
	in := c.tcp()
	return c.showsAcks() && (in.SinceAck < d || in.Unanswered <= 1)
}

func (c *conn) tcp() rawsocket.Input {
	return rawsocket.Inspect(rawsocket.Unwrap(c.socket.Conn)).Input()
}

// longestAckDelay is a little more than Linux waits for a reply that could carry an acknowledgement.
const longestAckDelay = 50 * time.Millisecond

// An ackWatch is the monitor's record of what the kernel has said about a connection.
type ackWatch struct {
	looked, next settle.Time
	awaited      bool // an acknowledgement was, at the last look
	overdue      bool
}

// look takes the kernel's word. An acknowledgement is overdue if none has come between two looks that both found one awaited.
func (w *ackWatch) look(now settle.Time, in rawsocket.Input) {
	awaited := in.Unanswered > 0
	w.overdue = w.awaited && awaited && in.SinceAck >= now-w.looked
	w.awaited, w.looked, w.next = awaited, now, now+longestAckDelay+2*in.Trip
}

// isUnreached reports whether c owes a reply, and what it has sent is seen not to arrive. Only the monitor calls it.
func (c *conn) isUnreached(now settle.Time) bool {
	if !c.isOpen.Load() || !c.silentSince(now-longestAckDelay) {
		c.acks = ackWatch{}
	} else if now >= c.acks.next && c.showsAcks() {
		c.acks.look(now, c.tcp())
	}
	return c.acks.overdue
}

// isUnreached reports that of the connection that has last brought a reply.
func (n *node) isUnreached(now settle.Time) bool {
	c := n.latest.Load()
	return c != nil && c.isUnreached(now)
}
