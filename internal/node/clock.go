package node

import (
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/sys/cputime"
	"github.com/tallyhoe/verdict/internal/sys/uptime"
)

// A clock keeps the running time that a node's shards share.
type clock struct {
	started time.Time
	boot    uint64 // see [world.Now]

	mu               sync.Mutex
	elapsed, running time.Duration
	work             workClock
	uptime           uptime.Cache
	slew             uptime.Slew
}

// read returns the time, and the clocks of [world.Now] that need no other node. It is called at least once a tick, so a much longer
// gap is time in which the node was not running, unless the process worked meanwhile. Work counts for one election
// timeout at most: a turn's messages bear the time of its start, and other nodes must have time to answer them.
func (c *clock) read(settings *world.Settings) (time.Time, world.Now) {
	c.mu.Lock()
	defer c.mu.Unlock()
	t, tick := time.Now(), settings.Tick()
	elapsed := t.Sub(c.started)
	slewed := c.slew.Gained(t) // first, so that the two clocks are read together
	worked := min(c.work.lap(elapsed, tick), settings.ElectionTimeout)
	c.running += min(elapsed-c.elapsed, max(2*tick, worked))
	c.elapsed = elapsed
	return t, world.Now{Running: c.running, Elapsed: elapsed, Wall: t.UnixMilli(), Uptime: c.uptime.Millis(t), Slewed: slewed}
}

// steady returns [world.Now.Steady].
func (c *clock) steady() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	t := time.Now()
	now := world.Now{Elapsed: t.Sub(c.started), Slewed: c.slew.Gained(t), Uptime: c.uptime.Millis(t), Boot: c.boot}
	return now.Steady()
}

// A workClock tells how much processor time the process uses.
type workClock struct{ readAt, used time.Duration }

// lap returns what has been used since it last returned any. Asking
// the system is costly, so that is zero until an interval has passed.
func (c *workClock) lap(now, interval time.Duration) time.Duration {
	if now-c.readAt < interval {
		return 0
	}
	before := c.used
	c.readAt, c.used = now, cputime.Used()
	return c.used - before
}
