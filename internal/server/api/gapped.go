package api

import (
	"slices"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/sys/reactor"
)

// gappedWriters are the connections whose replies wait for the gap between packets; see [front.Pipeline.RepliesDue].
// One task wakes them all, so that the loops have one alarm and not hundreds.
type gappedWriters struct {
	mu    sync.Mutex
	conns []*conn
	task  *reactor.Task // it has an alarm, or is due to run, while there are any
}

// gapStep is the time between two looks at them.
const gapStep = time.Millisecond

// wakeAt has c's writer run at that uptime, in place of any time that was given before.
func (g *gappedWriters) wakeAt(c *conn, due time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.task == nil {
		server := c.server
		g.task = reactor.Shared().NewTask(reactor.Send, func() { g.wakeDue(server.uptime()) })
	}
	if len(g.conns) == 0 {
		g.task.WakeAt(time.Now().Add(gapStep))
	}
	if c.gapEnds == 0 {
		g.conns = append(g.conns, c)
	}
	c.gapEnds = due
}

func (g *gappedWriters) wakeDue(now time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.conns = slices.DeleteFunc(g.conns, func(c *conn) bool {
		if c.gapEnds > now {
			return false
		}
		c.gapEnds = 0
		c.writing.Wake()
		return true
	})
	if len(g.conns) > 0 {
		g.task.WakeAt(time.Now().Add(gapStep))
	}
}
