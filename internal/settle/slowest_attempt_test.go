package settle

import (
	"testing"
	"time"
)

func TestTheSlowestAttemptEndsAtItsVerdict(t *testing.T) {
	const ms = time.Millisecond
	r := Request[byte]{Started: 1000 * ms}
	if got := r.SlowestAttempt(1001 * ms); got != (Attempt{}) {
		t.Errorf("a write that was never sent has the attempt %v", got)
	}
	r.timer.begin(10 * ms)
	r.noteVerdict(1020 * ms)
	r.timer.begin(50 * ms)
	r.timer.begin(70 * ms) // a copy
	r.noteVerdict(1090 * ms)
	r.timer.begin(100 * ms)
	open := r
	if got, want := r.SlowestAttempt(1110*ms), (Attempt{50 * ms, 90 * ms}); got != want {
		t.Errorf("got %v, want %v", got, want)
	}
	if got, want := open.SlowestAttempt(1500*ms), (Attempt{100 * ms, 500 * ms}); got != want {
		t.Errorf("without a verdict: got %v, want %v", got, want)
	}
}
