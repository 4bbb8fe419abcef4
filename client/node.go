package client

import (
	"context"
	"math/rand/v2"
	"sync/atomic"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/settle"
)

// A node is a server that the client may connect to.
type node struct {
	client     *Client
	id         cluster.NodeID
	name, addr string
	conns      []atomic.Pointer[conn]
	heard      atomic.Int64 // when any of them last brought anything
}

func (c *Client) heard(id cluster.NodeID) settle.Time {
	if n := c.directory.Load().byID[id]; n != nil {
		return settle.Time(n.heard.Load())
	}
	return 0
}

// conn returns the node's i-th connection, and starts one if there is none.
func (n *node) conn(i int) *conn {
	for {
		if c := n.conns[i].Load(); c != nil {
			return c
		}
		c := &conn{node: n, place: &n.conns[i], opened: make(chan struct{}), flushing: true}
		if c.place.CompareAndSwap(nil, c) {
			go c.run()
			return c
		}
	}
}

// send queues a command, and reports whether there was room for it.
func (n *node) send(x exchange, encode func([]byte) []byte) bool {
	if len(n.conns) == 1 || x.kind == locate {
		return n.conn(0).send(x, encode)
	}
	return n.conn(rand.IntN(len(n.conns))).send(x, encode)
}

// connect opens all of n's connections, a few at a time to spare its listen queue.
func (n *node) connect(ctx context.Context) error {
	const window = 32
	var opening []*conn
	for i := 0; i < len(n.conns) || len(opening) > 0; opening = opening[1:] {
		for ; i < len(n.conns) && len(opening) < window; i++ {
			opening = append(opening, n.conn(i))
		}
		select {
		case <-opening[0].opened:
			if err := opening[0].openErr; err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
