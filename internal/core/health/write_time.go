package health

import (
	"slices"
	"time"
)

// syncWindow is the time over which a disk's quickest sync is taken.
const syncWindow = 100 * time.Millisecond

// A syncTime is what a disk needs for a sync when nothing else delays it.
type syncTime struct {
	value    time.Duration
	quickest time.Duration // in the window
	ends     time.Duration // the window
}

// NoteSync records how long this node's latest sync took. Call it in every turn.
func (m *Monitor) NoteSync(took time.Duration) {
	s := &m.sync
	s.quickest = min(s.quickest, took)
	if m.elapsed >= s.ends {
		*s = syncTime{value: s.quickest, quickest: took, ends: m.elapsed + syncWindow}
	}
}

// WriteTime returns what disks and links alone make a write take: a sync here, or a
// round trip and a sync at most neighbours. No queue of requests lengthens it.
func (m *Monitor) WriteTime() time.Duration {
	times := make([]time.Duration, 0, 16)
	for _, p := range m.peers {
		if !p.silent {
			times = append(times, p.least.value()+p.sync)
		}
	}
	if len(times) == 0 {
		return m.sync.value
	}
	slices.Sort(times)
	return max(m.sync.value, times[len(times)/2])
}
