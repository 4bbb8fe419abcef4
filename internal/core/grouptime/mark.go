package grouptime

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/room"
)

const (
	// The mark stays markLag periods of service behind group time. A period is
	// an election timeout, and no less than leastMarkPeriod.
	markLag         = 5
	leastMarkPeriod = 200 * time.Millisecond
)

// A Marker moves a leader's mark, below which the outcomes of brief IDs are forgotten. The mark
// makes no answer wrong. But if it passed a write that is undecided, that would end as unknown.
//
//  1. It moves only while a member wants the room, and by steps, so that no more is forgotten than need be.
//  2. It passes a date only after markLag periods in which this leader has served. An origin
//     that is not cut off has its answer by then, or has said that it still waits.
//  3. It does not pass a write that an origin waits for.
type Marker struct {
	mark    int64
	times   [markLag + 1]int64 // group time at the ends of the last periods, the earliest first
	sampled time.Duration
}

// sample notes group time, once in each period.
func (m *Marker) sample(now, period time.Duration, groupTime int64) {
	if now-m.sampled >= period {
		copy(m.times[:], m.times[1:])
		m.times[markLag], m.sampled = groupTime, now
	}
}

// step moves the mark a quarter of the way from where it is to the present, but not past limit.
func (m *Marker) step(applied, limit int64) {
	from := max(m.mark, applied)
	m.mark = max(from, min(from+(m.times[markLag]-from)/4, m.times[0], limit))
}

// Mark returns the mark to stamp on an entry.
func (m *Marker) Mark() int64 { return m.mark }

// Tick is for a leader that has applied an entry of its term. short is what its group lacks.
func (m *Marker) Tick(h *FloorHold, state *kv.State, short room.Shortage) {
	if h.stuck() {
		return
	}
	m.sample(h.w.Now.Running, max(h.w.ElectionTimeout, leastMarkPeriod), state.Time())
	if !short.Has(room.OldBrief) {
		return
	}
	limit := state.Time()
	for _, u := range h.undecided {
		if u.oldestBrief >= max(state.Mark(), 1) && h.w.Since(u.heard) < undecidedTimeouts*h.w.ElectionTimeout {
			h.w.Mark("mark.held")
			limit = min(limit, u.oldestBrief)
		}
	}
	m.step(state.Mark(), limit)
}
