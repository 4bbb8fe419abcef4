package engine

import "sync/atomic"

// A node that is full leaves a connection's writes unread, and with them all that follows. So what is to end those
// writes goes on a connection of its own, which is opened when it is needed and closed when it is idle.
// See journal/bugs/sale-2-unknown-behind-many-scripts.md.

// newExpress returns a second record of n, for that connection. Its health says nothing about n's, and no monitor looks at it.
func (n *node) newExpress() *node {
	return &node{client: n.client, id: n.id, name: n.name, addr: n.addr, conns: make([]atomic.Pointer[conn], 1), locator: newLocator()}
}

// sendExpress sends a command that may be repeated or lost. While the connection
// is being opened, which may be slow or fail, a copy goes the ordinary way.
func (n *node) sendExpress(x exchange, encode func([]byte) []byte) {
	c := n.express.conn(0)
	if open := c.isOpen.Load(); !c.send(x, encode) || !open {
		n.send(x, encode)
	}
}

// keepsIdle reports whether n's connections stay open while they are not used.
func (n *node) keepsIdle() bool { return !n.isExpress() && n.client.needs(n.id) }

func (n *node) isExpress() bool { return n.express == nil }
