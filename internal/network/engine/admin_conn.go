package engine

import "context"

// An AdminConn sends a series of verbs to one node, on one connection. A new one for each takes several
// round trips to open, and more until its window fits a large reply. The zero value is not connected.
type AdminConn struct{ socket *socket }

// Call is [Admin]. It connects to addr only if it is not connected, and closes after any error.
func (c *AdminConn) Call(ctx context.Context, addr string, o Options, verb string, arg []byte) (reply []byte, err error) {
	if c.socket == nil {
		c.socket, err = openForVerbs(ctx, addr, new(o.withNames()))
	}
	if err == nil {
		reply, err = c.socket.call(ctx, addr, adminWords(verb, arg))
	}
	if err != nil {
		c.Close()
	}
	return reply, err
}

// Close closes the connection, if there is one.
func (c *AdminConn) Close() {
	if c.socket != nil {
		c.socket.Close()
		c.socket = nil
	}
}
