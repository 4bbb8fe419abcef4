package grouptime

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// longestFloorHold is the service that writes get, after an outage, in which to learn their
// outcomes. It allows for a backlog and for a client's backoff, and adds little to the outcome table.
const longestFloorHold = 10 * time.Second

// shortFloorHold is what they get while the floor lags by under half the retention period. Only IDs
// that were old already are at stake then. A run of outages may leave little service between them,
// and the floor would fall far behind if it waited for the longest hold.
const shortFloorHold = 2 * time.Second

// smallTable is the number of outcomes up to which a backlog may hold the floor for any time.
const smallTable = 1 << 18

// smallTableWhenFull is the same at the memory limit, which a group may pass by so many outcomes.
const smallTableWhenFull = 1 << 15

// A FloorHold keeps the ID floor from passing over an outage before the writes that have waited
// through it are decided. A floor that lags makes no answer wrong. Every replica keeps one, so
// that further elections neither end the hold nor begin it again.
//
//  1. The floor is held for twice as long as the group has lately not served, up to a limit. Only service counts towards that.
//  2. A replica that has just started assumes the longest outage. One whole hold of unbroken service ends any.
//  3. If outages keep coming, the floor moves to where it was due one whole hold earlier. That bounds the table.
//     A restart is one more outage, so the count towards that is kept on disk.
//  4. A new group has no floor to hold. Its first is the one that was due when it began to wait for a leader.
//     That wait is kept on disk too.
//  5. It does not pass a write that an origin says is undecided. One origin must not fill the group's memory,
//     so unless the table is small, that ends at the memory limit, or once the floor lags by a retention period.
type FloorHold struct {
	w *world.World

	left  time.Duration // of service, until the floor is free
	calm  time.Duration // of service, since the last outage
	saved disk.FloorHold

	founded time.Duration // the monotonic time since which this replica, or one that it has heard, has known the group

	looked    world.Now     // at the last call of Watch
	commit    uint64        // the commit index then
	committed time.Duration // when the log was last seen not to be stuck

	undecided map[cluster.NodeID]undecided // by origin; mostly nil
}

// undecidedTimeouts is for how many election timeouts an origin's word counts.
const undecidedTimeouts = 4

type undecided struct {
	oldest      int64 // the date of the write's ID
	oldestBrief int64 // see marker
	heard       time.Duration
}

func newFloorHold(w *world.World, saved disk.FloorHold) FloorHold {
	return FloorHold{left: -world.Never, w: w, saved: saved, founded: w.Now.Elapsed - saved.Waited, looked: w.Now, committed: w.Now.Running}
}

// Progress is what a replica sees of its group's service.
type Progress struct {
	Commit, Last uint64 // indexes in its log
	Led          bool   // it has rejoined, has a leader, and has applied an entry of that leader's term
}

// Watch accounts for the time since its last call.
func (h *FloorHold) Watch(p Progress, state *kv.State) {
	now := h.w.Now
	var served time.Duration
	if p.Commit != h.commit || p.Commit == p.Last {
		h.commit, h.committed = p.Commit, now.Running
	}
	if p.Led && !h.stuck() {
		served = now.Running - h.looked.Running
	}
	lost := max(now.Elapsed-h.looked.Elapsed-served, 0)
	h.looked, h.left, h.saved.Served = now, min(h.left+2*lost-served, h.fitHold(longestFloorHold)), h.saved.Served+served
	h.calm += served
	if lost > served { // a pause of this process is an outage too
		h.calm = 0
	}

	switch {
	case h.left <= 0 || h.calm >= h.wholeHold(state):
		h.left, h.saved = 0, disk.FloorHold{}
	case h.saved.Served >= h.wholeHold(state):
		h.saved = disk.FloorHold{Limit: h.saved.Next, Next: state.Time() - h.w.Retention.Milliseconds()}
	}
}

// stuck reports whether the log has had entries for a whole election timeout, and committed none.
func (h *FloorHold) stuck() bool { return h.w.Since(h.committed) >= h.w.ElectionTimeout }

// wholeHold returns the service after which rule 3 moves the floor.
func (h *FloorHold) wholeHold(state *kv.State) time.Duration {
	retention := h.w.Retention.Milliseconds()
	lag := state.Time() - retention - state.Floor()
	if lag < retention/2 {
		return h.fitHold(shortFloorHold)
	}
	return h.fitHold(longestFloorHold)
}

// fitHold makes a hold at least ten election timeouts, and at most the retention period.
func (h *FloorHold) fitHold(hold time.Duration) time.Duration {
	return min(max(hold, 10*h.w.ElectionTimeout), h.w.Retention)
}

// floorAt returns the floor to stamp on an entry at the given group time, and whether it is held.
func (h *FloorHold) floorAt(now int64, state *kv.State) (floor int64, held bool) {
	floor = now - h.w.Retention.Milliseconds()
	if h.left > 0 {
		floor, held = min(floor, h.saved.Limit), true
	}
	if oldest := h.oldestUndecided(now, state); oldest < floor {
		h.w.Mark("floor.held-for-backlog")
		return oldest, true
	}
	return floor, held
}

// NoteUndecided takes an origin's word on its oldest undecided writes.
func (h *FloorHold) NoteUndecided(origin cluster.NodeID, u *message.Undecided) {
	if h.undecided == nil {
		h.undecided = map[cluster.NodeID]undecided{}
	}
	h.undecided[origin] = undecided{u.Oldest, u.OldestBrief, h.w.Now.Running}
}

// HoldMayEnd reports whether the table is, or soon could be, so large that rule 5 may cease to hold the floor at any moment.
// An origin had then better cancel its old writes, which gives them a verdict, than let them expire.
func HoldMayEnd(state *kv.State) bool { return state.Stats().Outcomes >= smallTableWhenFull/2 }

// oldestUndecided returns the highest floor that rule 5 allows at the given group time.
func (h *FloorHold) oldestUndecided(now int64, state *kv.State) int64 {
	oldest := now
	for origin, u := range h.undecided {
		switch {
		case h.w.Since(u.heard) >= undecidedTimeouts*h.w.ElectionTimeout:
			delete(h.undecided, origin)
		case u.oldest < max(state.Floor(), 1) || h.w.Short.Refusing() != 0 && state.Stats().Outcomes >= smallTableWhenFull:
		case u.oldest >= now-2*h.w.Retention.Milliseconds() || state.Stats().Outcomes < smallTable:
			oldest = min(oldest, u.oldest)
		}
	}
	return oldest
}
