package fate

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/grouptime"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// A view is what an origin has heard of a group: who leads it, how to get there,
// and whether it is alive at all. It is hearsay, and a wrong view costs time only:
// its members may be out of date, but were once committed.
type view struct {
	w     *world.World
	group cluster.GroupID

	// Term is the latest that is known to have had a leader; a candidate's does
	// not count. Leader is 0 once that leader seems gone.
	cluster.Group
	elected time.Duration // when we heard of Term
	way

	time      grouptime.Estimate
	floor     int64
	floorTerm uint64        // the latest in which a floor was heard of
	dated     time.Duration // when group time was last heard of
	excess    int64         // by how many milliseconds the estimate was ahead of that reading

	bound kv.FloorBound // the one that reaches furthest
}

// learn takes in an account of the group from the map.
func (v *view) learn(g cluster.Group) {
	if g.Members.Epoch > v.Members.Epoch {
		v.Members = g.Members
	}
	if g.Term > v.Term && g.Leader != 0 {
		v.Term, v.Leader, v.via = g.Term, g.Leader, 0
		v.elected, v.detourUntil = v.w.Now.Running, 0
	}
}

// hear takes in a node's status, which may be this node's own, or have come through relays.
func (v *view) hear(back message.Route, s *message.Status) {
	from := back.To
	own := from == v.w.Self
	v.learn(cluster.Group{Members: s.Members, Term: s.Term, Leader: s.Leader})
	switch {
	case s.Leader != 0 && s.Term == v.Term:
		v.Leader = s.Leader
	case s.Leader == 0 && from == v.Leader:
		v.Leader = 0
	}

	v.time.Observe(s.Time, v.w.Now, 5*v.w.ElectionTimeout)
	if s.Time != 0 && s.Live && s.Leader != 0 && s.Term == v.Term && (s.Reply || own) {
		v.dated, v.excess = v.w.Now.Running, v.time.At(v.w.Now)-s.Time
	}
	if s.Floor != 0 {
		v.floor, v.floorTerm = max(v.floor, s.Floor), max(v.floorTerm, s.Term)
	}
	if s.RetainedUntil > v.bound.Until {
		v.bound = kv.FloorBound{Period: s.Retention, Until: s.RetainedUntil}
	}
	if s.Reply && back.Then == 0 {
		v.replied[from] = v.w.Now.Running
	}
	if back.Via != 0 {
		v.hearRelayed(back, s)
		return
	}
	if s.Live && (s.Reply || own) {
		v.alive = v.w.Now.Running
	}
	if s.Live && s.Reply || own && s.Leader == from {
		v.reached = v.w.Now.Running
	}
	if s.Reply && v.Leader != 0 && s.Leader == v.Leader && s.Term == v.Term {
		v.chooseRoute(from, s)
	}
}

// mint returns a new request ID dated by group time, if that is known, and the
// floor too: a new term may be a recovery's, which puts the floor in the future.
func (v *view) mint() (outcome.ID, bool) {
	now, age := v.time.At(v.w.Now), v.w.Since(v.dated)
	maxAge := v.maxTimeAge(now)
	// While group time runs at half speed, an estimate that has had no readings gets far ahead of it.
	tooHigh := v.excess > outcome.MaxLead.Milliseconds()/2
	if age >= maxAge/2 || tooHigh {
		v.refresh() // a node without a replica hears nothing unasked
	}
	date := max(now, v.floor+1)
	if now == 0 || tooHigh || age >= maxAge || v.floorTerm < v.Term || date > now+(outcome.MaxLead-v.w.ElectionTimeout).Milliseconds() {
		return outcome.ID{}, false
	}
	return outcome.NewID(date, v.w.Rand.Uint64(), v.w.Rand.Uint64()), true
}

// maxTimeAge returns for how long a reading of group time may date IDs. One that is
// behind this node's own clock may have been long on the way, so it is soon read again.
func (v *view) maxTimeAge(groupTime int64) time.Duration {
	if v.w.Now.Wall-groupTime > v.w.ElectionTimeout.Milliseconds() {
		return v.w.ElectionTimeout
	}
	return 4 * v.w.ElectionTimeout
}

// aboveFloor reports whether id is clearly young enough to be told not-applied.
func (v *view) aboveFloor(id outcome.ID) bool {
	now := v.time.At(v.w.Now)
	latest := now + (v.w.ElectionTimeout / 2).Milliseconds() // the estimate may be behind
	return now != 0 && id.Time() > max(v.floor, v.bound.At(latest))
}
