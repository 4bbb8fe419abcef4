package node

import (
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/sys/reactor"
)

const (
	// entriesPerProcessor is how many entries a second take about a fifth of a processor, however little they hold.
	entriesPerProcessor = 7000

	// unstretchedGroups is the number of groups up to which the pacer's own intakes are long enough.
	unstretchedGroups = 64

	stretchWindow = 100 * time.Millisecond // several of the longest intake

	shortestStretch = 6 * time.Millisecond
	longestStretch  = 24 * time.Millisecond
)

// A stretcher has a node with many groups read from its clients less often, once rounds of Raft would take much of
// its processors. Each group makes one entry of an intake's writes, so only a longer intake gives more of them to an entry.
// The periods double, so the intakes of nodes that choose differently still keep in step.
type stretcher struct {
	entries atomic.Int64 // since the window began

	budget float64 // of entries a second
	began  time.Duration
	intake time.Duration // zero while the pacer's own will do
}

// entryBudget returns the budget of a node in a cluster of so many groups.
func entryBudget(groups int) float64 {
	if groups <= unstretchedGroups {
		return math.Inf(1)
	}
	return entriesPerProcessor * float64(runtime.GOMAXPROCS(0))
}

// pace returns the pace that the budget calls for, if any.
func (s *stretcher) pace(now time.Duration) (_ reactor.Pace, stretched bool) {
	if window := now - s.began; window >= stretchWindow {
		s.began = now
		switch rate := float64(s.entries.Swap(0)) / window.Seconds(); {
		case rate > s.budget:
			s.intake = min(max(2*s.intake, shortestStretch), longestStretch)
		case rate > s.budget*0.55: // half the intake could make twice as many
		case s.intake > shortestStretch:
			s.intake /= 2
		default:
			s.intake = 0
		}
	}
	return reactor.Pace{Round: 500 * time.Microsecond, Intake: s.intake}, s.intake > 0
}
