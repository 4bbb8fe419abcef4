package logging

import (
	"math/bits"
	"sync"
	"time"
)

const (
	repeatWindow = time.Minute
	maxSources   = 4096 // in one window; all further ones count as one
)

// Repeats thins out the events that others can cause at will. The zero value is ready, and safe for concurrent use.
type Repeats struct {
	mu     sync.Mutex
	began  time.Time
	counts map[string]uint
}

// Count notes an event, and returns how many its source has had in this minute. The 1st, 2nd, 4th, 8th… are due to be logged.
func (r *Repeats) Count(now time.Time, source string) (times uint, due bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now.Sub(r.began) >= repeatWindow {
		r.began, r.counts = now, map[string]uint{}
	}
	if r.counts[source] == 0 && len(r.counts) >= maxSources {
		source = ""
	}
	r.counts[source]++
	times = r.counts[source]
	return times, bits.OnesCount(times) == 1
}
