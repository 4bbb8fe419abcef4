// Package grouptime keeps a group's clock, which decides when holds expire and
// when outcomes are forgotten.
//
// Group time is the latest wall time that a majority of the voters has reached,
// and it never falls. A minority of clocks can therefore neither drive it ahead
// nor hold it back. The leader works it out and stamps it into entries; everyone
// else only estimates it, and no answer depends on an estimate.
package grouptime

import (
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/cluster"
	"github.com/tallyhoe/verdict/internal/world"
)

// An Estimate follows a clock that is elsewhere, from readings that may have
// spent any time on the way. The zero value knows nothing.
type Estimate struct {
	offset time.Duration // the other clock, less our monotonic one
	taken  time.Duration // running time
}

// Observe takes in a reading. One that is behind the estimate was probably just
// delayed, so it is believed only if nothing better has come for patience.
func (e *Estimate) Observe(ms int64, now world.Now, patience time.Duration) {
	offset := time.Duration(ms)*time.Millisecond - now.Elapsed
	if ms != 0 && (offset >= e.offset || now.Running-e.taken >= patience) {
		*e = Estimate{offset, now.Running}
	}
}

// At returns the other clock's time in Unix milliseconds, or 0 if it is unknown.
func (e *Estimate) At(now world.Now) int64 {
	if e.offset == 0 {
		return 0
	}
	return (e.offset + now.Elapsed).Milliseconds()
}

// A Clock is one replica's knowledge of group time.
type Clock struct {
	w      *world.World
	group  Estimate
	voters map[cluster.ReplicaID]*voterClock
	led    int64 // the latest time that Lead has returned
}

type voterClock struct {
	Estimate
	heard time.Duration // monotonic time
}

// New returns a Clock that knows nothing yet.
func New(w *world.World) *Clock {
	return &Clock{w: w, voters: map[cluster.ReplicaID]*voterClock{}}
}

// Observe records another replica's wall clock.
func (c *Clock) Observe(id cluster.ReplicaID, wall int64) {
	v := c.voters[id]
	if v == nil {
		v = new(voterClock)
		c.voters[id] = v
	}
	v.Observe(wall, c.w.Now, c.w.ElectionTimeout)
	v.heard = c.w.Now.Elapsed
}

// Follow records the group time that the leader reports.
func (c *Clock) Follow(ms int64) { c.group.Observe(ms, c.w.Now, 5*c.w.ElectionTimeout) }

// Estimate returns group time as well as this replica can tell, or 0.
func (c *Clock) Estimate() int64 { return c.group.At(c.w.Now) }

// Lead returns the group time for leader self to stamp on an entry, given the
// latest that it has applied.
func (c *Clock) Lead(self cluster.ReplicaID, members cluster.Members, applied int64) int64 {
	now := c.w.Now
	walls := append(make([]int64, 0, 2*cluster.MaxReplicas), now.Wall)
	for m := range members.Voters() {
		if v := c.voters[m.Replica]; m.Replica != self && v != nil && now.Elapsed-v.heard < 2*c.w.ElectionTimeout {
			walls = append(walls, v.At(now))
		}
	}
	slices.Sort(walls)

	c.led = max(c.led, applied)
	if behind := len(walls) - members.Majority(); behind >= 0 {
		c.led = max(c.led, walls[behind])
	}
	if len(walls) < members.Size() {
		// With voters missing, one slow clock could stop time, and the holds
		// written meanwhile would expire early when it caught up. Coast instead.
		c.led = max(c.led, c.Estimate())
		c.Follow(c.led)
	} else {
		c.group.Observe(c.led, now, 0)
	}
	return c.led
}
