package grouptime

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A Keeper is all that one replica knows of time: the date, the stopwatch by which keys expire, and how far the ID floor may move.
type Keeper struct {
	Clock     *Clock
	Stopwatch *Stopwatch
	Floor     FloorHold

	w *world.World
}

// NewKeeper returns the Keeper of a replica that has just started. Load its stopwatch once that holds the log.
func NewKeeper(w *world.World, saved disk.FloorHold) Keeper {
	return Keeper{Clock: New(w), Stopwatch: NewStopwatch(&w.Now), Floor: newFloorHold(w, saved), w: w}
}

// Hear takes in the readings on a member's message.
func (k *Keeper) Hear(from cluster.ReplicaID, wall int64, stopwatch message.Stopwatch) {
	k.Clock.Observe(from, wall)
	k.Stopwatch.Hear(stopwatch)
}

// HearStanding is Hear for a member that has no leader.
func (k *Keeper) HearStanding(s *message.Standing) {
	k.Hear(s.From, s.Wall, s.Stopwatch)
	k.Floor.founded = min(k.Floor.founded, k.w.Now.Elapsed-s.NewFor)
}

// Stamp returns the times for the next entry of self, which leads term.
func (k *Keeper) Stamp(self cluster.ReplicaID, term uint64, members cluster.Members, p Progress, state *kv.State) kv.Stamp {
	s := kv.Stamp{Time: k.Clock.Lead(self, members, state.Time())}
	s.Excess = k.Clock.Excess(self, members, state.Rules().Excess)
	k.Floor.Watch(p, state) // the process may have just woken
	if k.Stopwatch.HasStamp() {
		s.Floor, s.FloorHeld = k.Floor.floorAt(s.Time, state)
	} else {
		s.Floor, s.FloorHeld = s.Time-k.w.Retention.Milliseconds()-k.NewFor().Milliseconds(), true
	}
	s.Stopwatch = k.Stopwatch.Stamp(term, s.Time)
	return s
}

// Save puts into state what the disk is to keep.
func (k *Keeper) Save(state *disk.State) {
	state.Stopwatch, state.FloorHold = k.Stopwatch.Save(), k.Floor.saved
	state.FloorHold.Waited = k.NewFor()
}

// WaitUnsaved reports whether a founder would forget much of its wait for a first leader, were it to restart from state.
func (k *Keeper) WaitUnsaved(state *disk.State) bool {
	return !state.Blank && k.NewFor()-state.FloorHold.Waited >= k.w.Retention/4
}

// NewFor returns for how long the group is known to have waited for its first stamp, or 0 if it has had one.
func (k *Keeper) NewFor() time.Duration {
	if k.Stopwatch.HasStamp() {
		return 0
	}
	return k.w.Now.Elapsed - k.Floor.founded
}
