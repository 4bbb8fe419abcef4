package uptime

import (
	"testing"
	"time"
)

func TestOnlyWhatTheClockGainsIsSlew(t *testing.T) {
	var s Slew
	var lead time.Duration
	run := func(steps int, each time.Duration) {
		for i := range steps {
			lead += each
			s.note(lead + time.Duration(i%2)*slewStep/8)
		}
	}
	for _, c := range []struct{ each, want time.Duration }{
		{0, 0},
		{80 * time.Microsecond, 800 * time.Millisecond},
		{-80 * time.Microsecond, 800 * time.Millisecond},
		{10 * time.Microsecond, 900 * time.Millisecond},
	} {
		if run(10_000, c.each); (s.gained - c.want).Abs() > 3*slewStep {
			t.Errorf("after steps of %v it has gained %v, want %v", c.each, s.gained, c.want)
		}
	}
}
