package grouptime

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

const (
	noon = 1_800_000_000_000
	hour = 3_600_000
)

var five = cluster.Founders([]cluster.NodeID{1, 2, 3, 4, 5})

// lead lets a second pass, has replica 1 hear clocks that are off by so much
// (its own first), and returns how far group time is from the true time.
func lead(c *Clock, offsets ...int64) int64 {
	now := &c.w.Now
	now.Running, now.Elapsed = now.Running+time.Second, now.Elapsed+time.Second
	truth := noon + now.Elapsed.Milliseconds()
	now.Wall = truth + offsets[0]
	for i, offset := range offsets[1:] {
		c.Observe(cluster.ReplicaID(i+2), truth+offset)
	}
	return c.Lead(1, five, 0) - truth
}

func TestAMinorityOfClocksCannotMoveGroupTime(t *testing.T) {
	c := New(&world.World{Settings: world.Settings{ElectionTimeout: 200 * time.Millisecond}})
	for _, step := range []struct {
		story   string
		offsets []int64
	}{
		{"all agree", []int64{0, 0, 0, 0, 0}},
		{"the leader and another jump ahead", []int64{hour, hour, 0, 0, 0}},
		{"they jump back, and two others ahead", []int64{0, 0, hour, hour, 0}},
		{"the leader and another fall behind", []int64{-hour, -hour, 0, 0, 0}},
		{"two that were right go down", []int64{-hour, -hour, 0}},
		{"the wrong ones jump ahead", []int64{hour, hour, 0}},
	} {
		if off := lead(c, step.offsets...); off != 0 {
			t.Fatalf("%s: group time is off by %d ms", step.story, off)
		}
	}
}

// A leader that wakes from a pause reads what its voters said before it.
func TestLateReadingsDoNotHoldGroupTimeBack(t *testing.T) {
	c := New(&world.World{Settings: world.Settings{ElectionTimeout: 200 * time.Millisecond}})
	lead(c, 0, 0, 0, 0, 0)
	if off := lead(c, 0, -900, -900, -900, -900); off != 0 {
		t.Fatalf("group time is off by %d ms, so a hold written now would end that much early", off)
	}
}

func TestGroupTimeWaitsForAMajorityThatIsSetBack(t *testing.T) {
	c := New(&world.World{Settings: world.Settings{ElectionTimeout: 200 * time.Millisecond}})
	lead(c, 0, 0, 0, 0, 0)
	var off int64
	for range 20 {
		off = lead(c, -3000, -3000, -3000, -3000, -3000)
	}
	if off != -3000 {
		t.Fatalf("group time is %d ms from the clocks", off+3000)
	}
}

func TestAFirstReadingThatIsBehindIsNotBelievedAtOnce(t *testing.T) {
	const timeout = 200 * time.Millisecond
	c := New(&world.World{Settings: world.Settings{ElectionTimeout: timeout}, Now: world.Now{Wall: noon}})
	c.Observe(2, noon-700)
	c.Observe(3, noon-700)
	if c.Known(1, five, 0) || !c.Known(1, five, timeout) {
		t.Error("readings that may be stale must be believed after a timeout, and not before")
	}
	c.Observe(2, noon-1)
	if c.Observe(3, noon-1); !c.Known(1, five, 0) {
		t.Error("readings that agree are not believed")
	}
}

func TestALeaderWhoseClockIsSetBackCannotVouchForAFirstReading(t *testing.T) {
	const timeout = 200 * time.Millisecond
	c := New(&world.World{Settings: world.Settings{ElectionTimeout: timeout}, Now: world.Now{Wall: noon - hour}})
	c.Observe(2, noon-hour)
	c.Observe(3, noon-700)
	c.Observe(4, noon)
	c.Observe(5, noon)
	if c.Known(1, five, 0) || !c.Known(1, five, timeout) {
		t.Error("a reading that may be stale must be believed after a timeout, and not before")
	}
}

func TestALeaderWithASlowClockWaitsForTheVoterThatWouldOutvoteIt(t *testing.T) {
	const timeout = 200 * time.Millisecond
	three := cluster.Founders([]cluster.NodeID{1, 2, 3})
	c := New(&world.World{Settings: world.Settings{ElectionTimeout: timeout}, Now: world.Now{Wall: noon - hour}})
	c.Observe(2, noon)
	if c.Known(1, three, 0) {
		t.Error("it believes its own clock against the only other that it has read")
	}
	c.Observe(3, noon)
	if !c.Known(1, three, timeout) || c.Lead(1, three, 0) != noon {
		t.Error("it does not follow the majority")
	}
}
