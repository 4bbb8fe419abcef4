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
	Caught    int      `json:"caught"`           // writes that were due, and unanswered, at the fault
	Committed int      `json:"caught_committed"` // of those
	Across    int      `json:"across"`           // writes that were open at an election of their group
	Held      Verdicts `json:"held"`             // those that a node had then, from the election
	After     Verdicts `json:"after"`            // those that were sent after it, from sending
	Settled   Millis   `json:"settled_ms"`       // the longest that any of them took from falling due until it committed
	Unsettled int      `json:"unsettled"`        // those that did not commit
	Answered  Millis   `json:"answered_ms"`      // the last answer to one of their callers, from that election
	SendDelay Millis   `json:"send_delay_ms"`    // the longest for which the generator itself kept one of those; it counts in Settled and Answered
}

// Verdicts describes how long some writes waited for theirs.
type Verdicts struct {
	Writes  int    `json:"writes"`
	Late    int    `json:"late"` // they had none by the limit
	Slowest Millis `json:"slowest_ms"`
}

func (v *Verdicts) add(waited, limit time.Duration) {
	v.Writes++
	v.Slowest = max(v.Slowest, MillisOf(waited))
	if waited > limit {
		v.Late++
	}
}

func (v Verdicts) String() string {
	return fmt.Sprintf("%d of %d late, the last at %v", v.Late, v.Writes, v.Slowest)
}

// Late counts the late verdicts of both kinds.
func (f *Failover) Late() int { return f.Held.Late + f.After.Late }

// JudgeFailover times each write that an election found open. The first such election counts, and the write's slowest attempt.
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
		f.Across++
		if w.Held.From >= elected {
			f.After.add(between(w.Held.From, w.Held.Until), limit)
		} else if w.Held.Until > elected {
			f.Held.add(between(elected, w.Held.Until), limit)
		}
		if w.Committed {
			f.Settled = max(f.Settled, MillisOf(w.Took))
		} else {
			f.Unsettled++
		}
		f.Answered = max(f.Answered, MillisOf(between(elected, w.Took)))
		f.SendDelay = max(f.SendDelay, MillisOf(w.SendDelay))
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
	return fmt.Sprintf("held: %v; sent after: %v; settled by %v, and %d of %d not; answered by %v (the generator was %v behind); %d%% of %d caught commit",
		f.Held, f.After, f.Settled, f.Unsettled, f.Across, f.Answered, f.SendDelay, 100*f.Committed/max(1, f.Caught), f.Caught)
}
