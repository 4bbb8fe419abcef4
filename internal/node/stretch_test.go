package node

import (
	"testing"
	"time"
)

func TestThePeriodOfWritesIsOnlyAsLongAsTheBudgetOfEntriesNeeds(t *testing.T) {
	s, now := stretcher{budget: 100_000}, time.Duration(0)
	for _, load := range []struct {
		groups int64 // that are written to in each intake
		want   time.Duration
	}{{64, 0}, {1024, 12 * time.Millisecond}, {100_000, longestStretch}, {500, 6 * time.Millisecond}, {64, 0}} {
		for window := range 10 {
			s.entries.Add(load.groups * int64(stretchWindow) / int64(max(s.length, 3*time.Millisecond)))
			now += stretchWindow
			period := s.period(now)
			if window >= 3 && period != load.want {
				t.Fatalf("with %d groups, the period in window %d is %v, want %v", load.groups, window, period, load.want)
			}
		}
	}
}
