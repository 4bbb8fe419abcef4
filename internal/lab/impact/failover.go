package impact

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/load"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// Elections holds, for each group, the times at which it elected a leader, in order.
type Elections map[cluster.GroupID][]time.Time

// A Failover is what became of every write that was offered, sent or not, around a fault.
type Failover struct {
	Caught    int    `json:"caught"`           // writes that were due, and unanswered, at the fault
	Committed int    `json:"caught_committed"` // of those
	Across    int    `json:"across"`           // writes that were open at an election of their group
	Late      int    `json:"late"`             // of those: they were sent, and had no verdict by the limit
	Slowest   Millis `json:"slowest_ms"`       // such a verdict, from the first such election, or from sending if that was later
	Answered  Millis `json:"answered_ms"`      // the last answer to one of their callers, from that election
	SendDelay Millis `json:"send_delay_ms"`    // the longest for which the generator itself kept one of those; it counts in Answered
}

// JudgeFailover times each write from the first election that found it open.
func JudgeFailover(writes []load.Write, fault time.Time, elections Elections, limit time.Duration) *Failover {
	f := new(Failover)
	for _, w := range writes {
		openAt := func(t time.Time) bool { return w.Due.Before(t) && t.Sub(w.Due) < w.Took }
		if openAt(fault) {
			f.Caught++
			if w.Committed {
				f.Committed++
			}
		}
		i := slices.IndexFunc(elections[w.Group], openAt)
		if i < 0 {
			continue
		}
		elected := elections[w.Group][i].Sub(w.Due)
		waited := between(max(elected, w.Held.From), w.Held.Until)
		f.Across++
		f.Slowest = max(f.Slowest, MillisOf(waited))
		f.Answered = max(f.Answered, MillisOf(between(elected, w.Took)))
		f.SendDelay = max(f.SendDelay, MillisOf(w.SendDelay))
		if waited > limit {
			f.Late++
		}
	}
	return f
}

func between(from, until time.Duration) time.Duration {
	if until == load.Never {
		return load.Never
	}
	return until - from
}

func (f *Failover) String() string {
	return fmt.Sprintf("%d of %d late, the last at %v, answered by %v (the generator was %v behind); %d%% of %d caught commit",
		f.Late, f.Across, f.Slowest, f.Answered, f.SendDelay, 100*f.Committed/max(1, f.Caught), f.Caught)
}
