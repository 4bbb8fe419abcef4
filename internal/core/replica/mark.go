package replica

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/room"
)

const (
	// The mark stays markLag periods of service behind group time. A period is
	// an election timeout, and no less than leastMarkPeriod.
	markLag         = 5
	leastMarkPeriod = 200 * time.Millisecond
)

// A marker moves a leader's mark, below which the outcomes of brief IDs are forgotten. The mark
// makes no answer wrong. But if it passed a write that is undecided, that would end as unknown.
//
//  1. It moves only while a member wants the room, and by steps, so that no more is forgotten than need be.
//  2. It passes a date only after markLag periods in which this leader has served. An origin
//     that is not cut off has its answer by then, or has said that it still waits.
//  3. It does not pass a write that an origin waits for.
type marker struct {
	mark    int64
	times   [markLag + 1]int64 // group time at the ends of the last periods, the earliest first
	sampled time.Duration
}

// sample notes group time, once in each period.
func (m *marker) sample(now, period time.Duration, groupTime int64) {
	if now-m.sampled >= period {
		copy(m.times[:], m.times[1:])
		m.times[markLag], m.sampled = groupTime, now
	}
}

// step moves the mark a quarter of the way from where it is to the present, but not past limit.
func (m *marker) step(applied, limit int64) {
	from := max(m.mark, applied)
	m.mark = max(from, min(from+(m.times[markLag]-from)/4, m.times[0], limit))
}

func (r *Replica) tickMark() {
	if !r.established() || r.w.Since(r.floor.committed) >= r.w.ElectionTimeout {
		return
	}
	m, state := &r.lead.marker, r.sm.KV
	m.sample(r.w.Now.Running, max(r.w.ElectionTimeout, leastMarkPeriod), state.Time())
	if !r.shortage().Has(room.OldBrief) {
		return
	}
	limit := state.Time()
	for _, u := range r.floor.undecided {
		if u.oldestBrief >= max(state.Mark(), 1) && r.w.Since(u.heard) < undecidedTimeouts*r.w.ElectionTimeout {
			r.w.Mark("mark.held")
			limit = min(limit, u.oldestBrief)
		}
	}
	m.step(state.Mark(), limit)
}
