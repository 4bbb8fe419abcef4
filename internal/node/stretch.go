package node

import (
	"math"
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// entriesPerProcessor is how many entries a second take about a fifth of a processor, however little they hold.
	entriesPerProcessor = 7000

	// unstretchedGroups is the number of groups up to which the pacer's own intakes are long enough.
	unstretchedGroups = 64

	stretchWindow = 100 * time.Millisecond // several of the longest period

	shortestStretch = 6 * time.Millisecond
	longestStretch  = 24 * time.Millisecond
)

// A stretcher has a node with many groups take writes less often, once rounds of Raft would take much of its processors.
// Each group makes one entry of a period's writes, so only a longer period gives more of them to an entry. Reads pass
// meanwhile, since their rounds cost by the node. The periods double, so nodes that choose differently still keep in step.
type stretcher struct {
	entries atomic.Int64 // since the window began

	budget float64 // of entries a second
	began  time.Duration
	length time.Duration // zero while the pacer's own will do
}

// entryBudget returns the budget of a node in a cluster of so many groups.
func entryBudget(groups int) float64 {
	if groups <= unstretchedGroups {
		return math.Inf(1)
	}
	return entriesPerProcessor * float64(runtime.GOMAXPROCS(0))
}

// period returns the period of writes that the budget calls for, or 0.
func (s *stretcher) period(now time.Duration) time.Duration {
	if window := now - s.began; window >= stretchWindow {
		s.began = now
		switch rate := float64(s.entries.Swap(0)) / window.Seconds(); {
		case rate > s.budget:
			s.length = min(max(2*s.length, shortestStretch), longestStretch)
		case rate > s.budget*0.55: // half the period could make twice as many
		case s.length > shortestStretch:
			s.length /= 2
		default:
			s.length = 0
		}
	}
	return s.length
}
