package load

import (
	"sync"
	"time"
)

// A timeline is a Tally for each interval of a sale, one of which starts just as
// the warm-up ends.
type timeline struct {
	step   time.Duration
	origin moment // of the first interval
	warmup int    // intervals

	mu        sync.Mutex
	intervals []*Tally
}

func (l *timeline) open(opens, begins moment) {
	l.warmup = int((begins - opens + l.step - 1) / l.step)
	l.origin = begins - time.Duration(l.warmup)*l.step
}

func (l *timeline) index(at moment) int { return int((at - l.origin) / l.step) }

func (l *timeline) interval(i int) *Tally {
	for len(l.intervals) <= i {
		l.intervals = append(l.intervals, new(Tally))
	}
	return l.intervals[i]
}

func (l *timeline) add(interval int, t *Tally) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.interval(interval).addWithGroups(t)
}

// glance returns the sum of the intervals between two moments, and the counts of all.
func (l *timeline) glance(from, to moment) (recent *Tally, total Counts) {
	l.mu.Lock()
	defer l.mu.Unlock()
	recent = new(Tally)
	for i, t := range l.intervals {
		total.add(&t.Counts)
		if l.index(from) <= i && i < l.index(to) {
			recent.add(t)
		}
	}
	return recent, total
}

// measured returns the intervals of the measured time.
func (l *timeline) measured(length time.Duration) []*Tally {
	tallies := make([]*Tally, (length+l.step-1)/l.step)
	for i := range tallies {
		tallies[i] = l.interval(l.warmup + i)
	}
	return tallies
}
