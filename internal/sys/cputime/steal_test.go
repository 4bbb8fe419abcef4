package cputime

import "testing"

func TestStealIsRememberedWhileAMachineIsIdle(t *testing.T) {
	var s Steal
	run := func(seconds int, stolen, used float64) float64 {
		for range seconds {
			s.note(s.stolen+stolen, s.wanted+stolen+used)
		}
		return s.share
	}
	if got := run(10, 4, 2); got < 0.6 || got > 2.0/3 {
		t.Errorf("the host takes two thirds, and the share is %.2f", got)
	}
	if got := run(30, 0, 0.1); got < 0.5 {
		t.Errorf("after half a minute without work, the share is %.2f", got)
	}
	if got := run(15, 0, 4); got > 0.05 {
		t.Errorf("after work that was not held up, the share is %.2f", got)
	}
}
