package server

import (
	"cmp"
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/tallyhoe/verdict/internal/model/room"
	"github.com/tallyhoe/verdict/internal/node"
	"github.com/tallyhoe/verdict/internal/sys/capacity"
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

// withMemory returns c with the memory that the process has, and with a limit that is 0 for none.
func (c Config) withMemory() Config {
	found := max(capacity.Own(), minProcessMemory)
	c.ProcessMemory = min(cmp.Or(c.ProcessMemory, found), found)
	usualFeed := min(node.DefaultFeedSize, c.ProcessMemory/64)
	c.FeedSize = min(cmp.Or(c.FeedSize, usualFeed), c.ProcessMemory/4)
	forData := c.plan().Limit() - max(c.FeedSize-usualFeed, 0)
	c.MemoryLimit = max(cmp.Or(c.MemoryLimit, max(forData, minMemoryLimit)), 0)

	size := func(bytes int64) string { return humanize.IBytes(uint64(bytes)) }
	if c.MemoryLimit == 0 || c.MemoryLimit > c.ProcessMemory/4*3 {
		c.Logger.Warn("with this --memory-limit the process can run out of memory",
			"process_memory", size(c.ProcessMemory), "default_limit", size(c.plan().Limit()))
	}
	return c
}

func (c Config) plan() room.Plan { return room.Plan(c.ProcessMemory) }
