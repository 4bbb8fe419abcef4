package grouptime

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/lab/mark"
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

// running returns a Clock that is an hour ahead of the wall clock, and a way to let time pass without a sleep.
func running() (c *Clock, pass func(time.Duration)) {
	w := &world.World{}
	w.ElectionTimeout, w.Now.Boot, w.Now.Wall = time.Second, 1, 1_800_000_000_000
	c = New(w)
	c.led = w.Now.Wall + time.Hour.Milliseconds()
	c.Follow(c.led)
	return c, func(d time.Duration) {
		w.Now.Elapsed += d
		w.Now.Running += d
		w.Now.Uptime = w.Now.Elapsed.Milliseconds()
	}
}

func TestLatestDoesNotCreepUpAtHalfSpeedUnderLoad(t *testing.T) {
	c, pass := running()
	for range 100_000 {
		pass(300 * time.Microsecond)
		c.slowDown([]int64{c.w.Now.Wall}, 1)
	}
	if got := c.Latest() - c.Estimate(); got > 1 {
		t.Errorf("%d ms ahead of the estimate without a sleep", got)
	}
}

func TestLatestTakesNoPauseForASleep(t *testing.T) {
	c, pass := running()
	c.w.Now.Elapsed += time.Minute // just after the time since boot was read
	c.Follow(c.Estimate())
	pass(time.Second)
	c.Follow(c.Estimate())
	if got := c.Latest() - c.Estimate(); got > 1 {
		t.Errorf("%d ms ahead of the estimate without a sleep", got)
	}
}

func TestLatestTakesNoPauseAtTheFirstReadingForASleep(t *testing.T) {
	bug := mark.OpenBug(t, "A131", "ahead of the estimate without a sleep")
	c, pass := running()
	now := c.Estimate()
	c = New(c.w)
	c.w.Now.Elapsed += time.Minute // just after the time since boot was read
	c.Follow(now + time.Minute.Milliseconds())
	pass(time.Second)
	c.Follow(c.Estimate())
	if got := c.Latest() - c.Estimate(); got > 1 {
		bug.Errorf("%d ms ahead of the estimate without a sleep", got)
	}
}
