package tally

import (
	"math/bits"
	"time"
)

const (
	// Bounds is the number of a histogram's buckets that have an upper bound.
	Bounds = 17

	firstBound = 100 * time.Microsecond
)

// Bound returns the longest duration that bucket i takes. Each is twice the last.
func Bound(i int) time.Duration { return firstBound << i }

// A Histogram counts durations. Its last bucket takes those above every bound.
type Histogram struct {
	Counts  [Bounds + 1]uint64
	Seconds float64 // their sum, which in nanoseconds would overflow within days
}

// Observe counts d, which must not be negative.
func (h *Histogram) Observe(d time.Duration) { h.ObserveMany(d, 1) }

// ObserveMany counts d n times.
func (h *Histogram) ObserveMany(d time.Duration, n int) {
	h.Counts[min(bits.Len64(uint64((d-1)/firstBound)), Bounds)] += uint64(n)
	h.Seconds += float64(d) * 1e-9 * float64(n)
}

func (h *Histogram) add(other *Histogram) {
	for i, n := range other.Counts {
		h.Counts[i] += n
	}
	h.Seconds += other.Seconds
}
