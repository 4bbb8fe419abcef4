package health

import (
	"math"
	"time"
)

// A jitter is the most by which a link's round trip has lately exceeded its mean.
//
// A stall that ends by itself is noise, and the next like it is waited out. The
// delays of a fault must not count, or each fault would slow the detection of the
// next. So a new record is provisional until it is clear that no fault has begun.
type jitter struct {
	peak   time.Duration // as of peakAt
	peakAt time.Duration

	provisional   time.Duration // 0 if there is none
	provisionalAt time.Duration
	ignoreUntil   time.Duration
}

func (j *jitter) value(now time.Duration) time.Duration {
	decay := math.Exp2(-float64(now-j.peakAt) / float64(jitterHalfLife))
	return max(time.Duration(float64(j.peak)*decay), j.provisional)
}

func (j *jitter) observe(excess, now time.Duration) {
	if now < j.ignoreUntil || excess <= j.value(now) {
		return
	}
	if j.provisional == 0 {
		j.provisionalAt = now
	}
	j.provisional = excess
}

// review drops the provisional record during a fault, and otherwise keeps it once it is old enough.
func (j *jitter) review(now time.Duration, fault bool) {
	switch {
	case fault:
		j.provisional, j.ignoreUntil = 0, now+provisionalFor
	case j.provisional != 0 && now-j.provisionalAt >= provisionalFor:
		j.peak, j.peakAt, j.provisional = j.provisional, now, 0
	}
}
