package server

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tallyhoe/verdict/internal/model/room"
	"github.com/tallyhoe/verdict/internal/node"
	"github.com/tallyhoe/verdict/internal/sys/heap"
	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// NoMemoryLimit is the [Config.MemoryLimit] of a node that is to have none.
const NoMemoryLimit = -1

// A lower value than these is a unit left out.
const (
	minMemoryLimit   = 1 << 20 // the size of one value
	minProcessMemory = 64 << 20
)

func (c Config) checkMemory() error {
	switch {
	case c.MemoryLimit > 0 && c.MemoryLimit < minMemoryLimit:
		return fmt.Errorf("--memory-limit must be at least 1MiB, not %d bytes; give a unit, as in 8GiB", c.MemoryLimit)
	case c.FeedSize != 0 && c.FeedSize < minMemoryLimit:
		return fmt.Errorf("--feed-size must be at least 1MiB, not %d bytes; give a unit, as in 256MiB", c.FeedSize)
	case c.ProcessMemory != 0 && c.ProcessMemory < minProcessMemory:
		return fmt.Errorf("--process-memory must be at least 64MiB, not %d bytes; give a unit, as in 16GiB", c.ProcessMemory)
	}
	return nil
}

// memoryInterval is how often a node looks for a change in its memory.
const memoryInterval = 2 * time.Second

// An allowance is what a node may use of its memory.
type allowance struct {
	plan room.Plan
	feed int64
	data int64 // 0 for no limit
}

// allowance divides the memory that was found.
func (c Config) allowance(found int64) allowance {
	found = max(found, minProcessMemory)
	process := min(cmp.Or(c.ProcessMemory, found), found)
	usualFeed := min(node.DefaultFeedSize, process/64)
	a := allowance{plan: room.Plan(process), feed: min(cmp.Or(c.FeedSize, usualFeed), process/4)}
	forData := a.plan.Limit() - max(a.feed-usualFeed, 0)
	a.data = max(cmp.Or(c.MemoryLimit, max(forData, minMemoryLimit)), 0)
	return a
}

func (me *identity) allow(a allowance) {
	me.allowed.Store(&a)
	if a.data == 0 || a.data > int64(a.plan)/4*3 {
		me.log.Warn("with this --memory-limit the process can run out of memory",
			"process_memory", inBytes(int64(a.plan)), "default_limit", inBytes(a.plan.Limit()))
	}
}

func (me *identity) allowance() allowance { return *cmp.Or(me.allowed.Load(), new(allowance)) }

func inBytes(bytes int64) string { return humanize.IBytes(uint64(bytes)) }

// memoryLimits is [node.Config.Limits].
func (me *identity) memoryLimits() (data int64, plan room.Plan) {
	a := me.allowance()
	return a.data, a.plan
}

// followMemory keeps the limits on data and on the heap in step with the memory, as when a pod is resized.
// What the start has set aside for connections and the feed stays as it is.
func (me *identity) followMemory(ctx context.Context, find func() int64) {
	for ctx.Err() == nil {
		old := me.allowance()
		unchanged, changed := context.WithCancel(ctx)
		go func() {
			defer changed()
			for sleep.For(ctx, memoryInterval) {
				if now := me.cfg.allowance(find()); now.plan != old.plan {
					me.log.Info("the process's memory has changed", "process_memory", inBytes(int64(now.plan)), "memory_limit", inBytes(now.data))
					me.allow(now)
					return
				}
			}
		}()
		heap.Limit(unchanged, old.plan.Heap())
		<-unchanged.Done()
	}
}
