package node

import (
	"slices"
	"sync/atomic"
)

const (
	// A shard is hot once it has hotFrom of the node's commands, and until it has less than hotUntil.
	hotFrom, hotUntil = 0.87, 0.8

	// leastHot is the commands that it needs in a paceWindow.
	leastHot = 100
)

// A skew tells whether nearly all of a node's commands are for one shard, as when one show opens.
type skew struct {
	taken    [maxShards]atomic.Int64 // since the window began
	commands [maxShards]float64      // in a window, of late
	hot      bool
}

// note may be called by any goroutine.
func (s *skew) note(shard, commands int) {
	if commands > 0 {
		s.taken[shard].Add(int64(commands))
	}
}

// update ends so many windows, which get the given weight. It returns the commands of all shards in a window, of late.
func (s *skew) update(windows, weight float64) (all float64) {
	for i := range s.commands {
		s.commands[i] += weight * (float64(s.taken[i].Swap(0))/windows - s.commands[i])
		all += s.commands[i]
	}
	needed := hotFrom
	if s.hot {
		needed = hotUntil
	}
	s.hot = slices.Max(s.commands[:]) >= max(needed*all, leastHot)
	return all
}
