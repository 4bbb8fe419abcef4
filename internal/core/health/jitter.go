package health

import (
	"math"
	"time"
)

// A jitter is the longest recent gap between a neighbour's echoes.
//
// A stall that ends by itself is noise, and the next like it is waited out. The
// delays of a fault must not count, or each fault would slow the detection of the
// next. So a new record is provisional until it is clear that no fault has begun.
// And only a short gap, which costs little to wait out, is remembered for long.
type jitter struct {
	short, long record

	provisional   time.Duration // 0 if there is none
	provisionalAt time.Duration
	ignoreUntil   time.Duration
}

// A record is a gap that is forgotten by degrees.
type record struct{ gap, at time.Duration }

func (r record) value(now, halfLife time.Duration) time.Duration {
	return time.Duration(float64(r.gap) * math.Exp2(-float64(now-r.at)/float64(halfLife)))
}

func (j *jitter) value(now time.Duration) time.Duration {
	return max(j.short.value(now, shortGapHalfLife), j.long.value(now, longGapHalfLife), j.provisional)
}

func (j *jitter) observe(gap, now time.Duration) {
	if gap <= j.provisional || now < j.ignoreUntil || gap <= j.value(now) {
		return
	}
	if j.provisional == 0 {
		j.provisionalAt = now
	}
	j.provisional = gap
}

// review drops the provisional record during a fault, and otherwise keeps it once it is old enough.
func (j *jitter) review(now time.Duration, fault bool) {
	switch {
	case fault:
		j.provisional, j.ignoreUntil = 0, now+provisionalFor
	case j.provisional != 0 && now-j.provisionalAt >= provisionalFor:
		j.short, j.long = record{min(j.provisional, shortGap), now}, record{j.provisional, now}
		j.provisional = 0
	}
}
