package node

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/health"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/sys/cputime"
)

// Asking the kernel takes a file for each thread. So a node does it only
// after contentionInterval, and once it has used contentionWork of processor time or the monitor asks.
const (
	contentionInterval = 100 * time.Millisecond
	contentionWork     = 60 * time.Millisecond
)

// contention tells the monitor how much processor time the node is denied. It measures beside the loops.
type contention struct {
	looked, used time.Duration // when it last looked at the time used, and that time at the last lap

	lap                  world.Task // nil unless one is under way, which then owns the fields below
	meter                cputime.Contention
	ran, denied, scaling time.Duration
}

func (c *contention) check(n *Node, elapsed time.Duration, m *health.Monitor) {
	if c.lap != nil && c.lap.Done() {
		c.lap = nil
		m.NoteProcessorTime(c.ran, c.denied, c.scaling)
	}
	if c.lap != nil || elapsed-c.looked < contentionInterval {
		return
	}
	first := c.looked == 0 // that lap only starts the meter, so it must not be the one that the monitor asks for
	c.looked = elapsed
	if used := cputime.Used(); first || used-c.used >= contentionWork || m.WantsProcessorTime() {
		c.used = used
		c.lap = n.startTask(n.sender.task, func() { c.ran, c.denied, c.scaling = c.meter.Lap() })
	}
}
