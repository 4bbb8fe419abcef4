package grouptime

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/world"
)

// The wall clocks are an hour behind group time, which therefore runs at half speed. Then the leader's machine sleeps.
func TestLatestKeepsASleepWhileTimeRunsAtHalfSpeed(t *testing.T) {
	const wall, hour, sleep = 1_800_000_000_000, 3_600_000, 60_000
	w := &world.World{}
	w.ElectionTimeout, w.Now.Boot, w.Now.Wall = time.Second, 1, wall
	c := New(w)
	c.led = wall + hour
	c.Follow(c.led)
	lead := func() (lacking int64) {
		w.Now.Elapsed += time.Second
		w.Now.Running += time.Second
		w.Now.Uptime += 1000
		c.slowDown([]int64{wall}, 1)
		return c.Latest() - c.Estimate()
	}
	for range 20 {
		if got := lead(); got != 0 {
			t.Fatalf("%d ms ahead of the estimate without a sleep", got)
		}
	}
	w.Now.Uptime += sleep
	if got := lead(); got != sleep {
		t.Errorf("%d ms ahead of the estimate after a sleep of %d", got, sleep)
	}
}
