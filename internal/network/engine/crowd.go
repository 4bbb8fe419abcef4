package engine

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/flow"
	"github.com/tallyhoe/verdict/internal/settle"
)

// hearCrowd takes the number of a node's tagged connections.
func (rc *receiver) hearCrowd(conns int64) {
	c := rc.client
	rc.node.crowd.Store(conns)
	if rc.node.isExpress() {
		return
	}
	// A node tells of its crowd with replies, so the word of one that has had no request is old. The largest stands for all.
	for _, n := range c.directory.Load().nodes {
		conns = max(conns, n.crowd.Load())
	}
	c.crowd.Store(conns)
}

// turn returns the client's [flow.Turn]. Every wait after which it would ask or dial again is longer by that.
func (c *Client) turn() time.Duration {
	return flow.Turn(int(c.crowd.Load()) / max(c.opts.Connections, 1))
}

// takeTurn is [settle.Config.TakeTurn].
func (c *Client) takeTurn(now settle.Time) bool {
	turn, last := c.turn(), c.turnTaken.Load()
	return turn == 0 || now-settle.Time(last) >= turn && c.turnTaken.CompareAndSwap(last, int64(now))
}
