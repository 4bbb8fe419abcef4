package proxy

import (
	"testing"
	"time"
)

func TestNoBatchBeginsWithoutTimeForARoundAndItsCancellation(t *testing.T) {
	const timeout, round, came = 2500 * time.Millisecond, 300 * time.Millisecond, time.Minute
	up := upstream{timeout: timeout}
	for now := came; now < came+2*timeout; now += 50 * time.Millisecond {
		up.rounds.note(now-round, now)
		left := up.deadline(came, now) - now
		if left > 0 && (left < 2*round || now+left > came+timeout*9/8) || left <= 0 && now < came+timeout/2 {
			t.Errorf("a batch that begins after %v has %v left", now-came, left)
		}
	}
}
