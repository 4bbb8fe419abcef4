package origin

import (
	"cmp"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/lease"
)

// readingLife is for how long a reading of a leader's clock is used.
const readingLife = 10 * time.Second

// A leaseClock turns leases into deadlines for one group's leader. For that it
// keeps the origin's contact with the leader, and a reading of the leader's clock.
//
// Invariant: the leader of term has never had a clock behind this node's plus offset, less
// the drift since read. A reading is older than its arrival, so old news only makes a deadline earlier.
// If this node's clock has stood still, a new reading would make the deadlines of old writes later. So none is used unchecked.
type leaseClock struct {
	w    *world.World
	view *view

	contact  lease.Contact
	awaiting bool          // a sign from the leader; otherwise its silence is no gap
	stalled  time.Duration // since when the data lane has carried nothing, or 0
	distance distance
	unjudged lease.Gap // the longest in the contact, while the distance was not known

	term         uint64
	offset, read time.Duration
	lastTrip     time.Duration // of a renewal
	readTrip     time.Duration // of the one that came at read
	unanswered   time.Duration // the leader, by its majority, as of read

	// These are by the health monitor's clock of leases.
	leader    cluster.NodeID
	witness   lease.Witness // that leader's clock
	missed    time.Duration // as of read
	unchecked time.Duration // when a reading came that did not rule out a pause
}

// expect must be called for each request, since a write may be waiting behind it in its connection.
func (c *leaseClock) expect() {
	if !c.awaiting {
		c.awaiting, c.contact.Confirmed = true, c.w.Now.Contact.Confirmed
	}
}

// confirm records a sign from the leader. A stuck lane is a cut, whatever passes by it. So is the leader's loss of its majority.
func (c *leaseClock) confirm(awaitsMore bool) {
	worked := c.w.Now.Contact.Confirmed
	if c.view.Leader != 0 && c.term == c.view.Term {
		worked = min(worked, c.w.Now.Process-c.unanswered)
	}
	if c.stalled != 0 {
		worked = min(worked, c.stalled)
	}
	if c.awaiting && !c.w.Health.Stuck(cmp.Or(c.view.via, c.view.Leader)) {
		gap := lease.Gap{From: c.contact.Confirmed, To: c.w.Now.Process}
		if !c.knowsDistance() && gap.Length() > max(lease.Bound, c.unjudged.Length()) {
			c.unjudged = gap
		}
		c.contact.Confirm(worked, c.w.Now.Process, lease.Bound+c.allowance())
		c.awaiting = awaitsMore
	}
}

// noteSilence takes the least time for which the data lane has carried nothing, if it has stalled.
func (c *leaseClock) noteSilence(d time.Duration) {
	if d == 0 {
		c.stalled = 0
	} else if c.stalled == 0 {
		c.stalled = c.w.Now.Process - d
		c.contact.Confirmed = min(c.contact.Confirmed, c.stalled)
	}
}

// judgeGap ends the leases that have waited through a gap which distance turns out not to explain.
func (c *leaseClock) judgeGap() {
	if !c.knowsDistance() {
		return
	}
	if longest := lease.Bound + c.allowance(); c.unjudged.Length() > longest {
		c.w.Mark("lease.gap-was-no-distance")
		c.contact.Lapsed = max(c.contact.Lapsed, c.unjudged.To-longest)
	}
	c.unjudged = lease.Gap{}
}

// hear takes in a reading of the present leader's clock, unless it may be so old that it would use up a lease.
func (c *leaseClock) hear(r *message.Renewed) (timely bool) {
	now := c.w.Now.Process
	c.lastTrip = now - r.Stamp
	c.distance.add(c.view.Leader, r.Stamp, now)
	c.judgeGap()
	if !c.timely(c.lastTrip) {
		if r.Clock-now > c.offset+c.readTrip+lease.Beat/2 { // however old it is, it shows that the leader's clock has been moved on
			c.read = now - readingLife
		}
		return false
	}
	c.check(r)
	offset := r.Clock - now
	if c.hasReading() {
		offset = max(offset, c.leastOffset())
	}
	c.term, c.offset, c.read, c.readTrip = c.view.Term, offset, now, c.lastTrip
	c.missed, c.unanswered = c.w.Health.Missed(), r.Unanswered
	return true
}

// check ends all leases if r shows that this node has missed time. Unless r rules that out, it waits for a neighbour's clock.
func (c *leaseClock) check(r *message.Renewed) {
	now := c.w.Now.Elapsed + c.w.Health.Missed()
	if known := c.w.Health.Witness(c.view.Leader); known.Recent(now) || c.leader != c.view.Leader {
		c.leader, c.witness = c.view.Leader, known
	}
	telling := c.witness.Recent(now)
	if c.witness.Compare(r.Elapsed, now-c.lastTrip, now) > 0 {
		c.w.Mark("lease.clock-stood-still")
		c.contact.Lapsed, c.witness, telling = c.w.Now.Process, lease.Witness{}, false
		c.witness.Compare(r.Elapsed, now-c.lastTrip, now)
	}
	if !telling {
		c.unchecked = now
		c.w.Wishes.Comparison = now
	}
}

func (c *leaseClock) hasReading() bool {
	return c.term == c.view.Term && c.w.Now.Process-c.read < readingLife && !c.hasSkipped() && c.timely(c.readTrip)
}

// timely reports whether a reading that took so long leaves some of a lease. That may end when the way gets shorter.
func (c *leaseClock) timely(trip time.Duration) bool {
	excess := trip - lease.Bound*3/4
	return excess <= 0 || excess <= c.allowance()
}

// hasSkipped reports whether this node's clock has been moved on since the last reading.
func (c *leaseClock) hasSkipped() bool { return c.missed != c.w.Health.Missed() }

func (c *leaseClock) leastOffset() time.Duration {
	return c.offset - (c.w.Now.Process-c.read)/lease.Drift
}

// wantsReading reports whether to ask for one. The last may have been long on its way.
func (c *leaseClock) wantsReading() bool {
	return c.view.Leader != c.w.Self && (!c.hasReading() || c.inDoubt() || c.w.Now.Process-c.read > readingLife/2 || c.lastTrip > lease.Beat+c.allowance())
}

// wantsSign reports whether the leader must be asked for one, lest a quiet spell be taken for a gap.
func (c *leaseClock) wantsSign() bool { return c.w.Now.Process-c.contact.Confirmed >= 2*lease.Beat }

// allowance is what distance adds to a lease: one round trip to read the leader's clock, and one to use the reading.
func (c *leaseClock) allowance() time.Duration {
	trip := c.trip(c.view.Leader)
	if c.view.via != 0 {
		trip += 2 * c.trip(c.view.via)
	}
	return 2 * min(trip, lease.LongestTrip)
}

// outlasts reports whether more has passed since t than a fault may delay a write.
func (c *leaseClock) outlasts(t time.Duration) bool {
	age := c.w.Now.Process - t
	return age > lease.Bound && age > lease.Bound+c.allowance()
}

// knowsDistance reports whether the allowance is one that no single cut can have caused.
func (c *leaseClock) knowsDistance() bool {
	leader := c.view.Leader
	return leader == c.w.Self || c.distance.known(leader) || c.view.via == 0 && c.w.Health.Timed(leader)
}

// inDoubt reports whether a lease may seem to last only because a cut has passed for distance. No deadline is then given out.
// A first round trip of under a beat holds no cut, so a near leader's first write waits for no second.
func (c *leaseClock) inDoubt() bool {
	return c.unjudged != lease.Gap{} || !c.knowsDistance() && c.trip(c.view.Leader) > lease.Beat
}

// trip returns the least round trip to node. Only neighbours' are timed by pings.
// Another is no longer than renewals take, or than the election timeout allows.
func (c *leaseClock) trip(node cluster.NodeID) time.Duration {
	if node == 0 || node == c.w.Self {
		return 0
	}
	most := c.w.ElectionTimeout / 4
	if least, timed := c.distance.least(c.view.Leader); timed && !c.w.Health.Timed(node) {
		most = min(most, least)
	}
	return min(cmp.Or(c.w.Health.Lag(node), most), most)
}

// deadline returns the end of l, by this node's clock.
func (c *leaseClock) deadline(l lease.Lease) time.Duration {
	return l.Deadline(c.w.Now.Process, c.contact.And(c.w.Now.Contact)) + c.allowance()
}

// forLeader converts a deadline to the leader's clock, if it can. The result is not 0.
func (c *leaseClock) forLeader(deadline time.Duration) (_ time.Duration, ok bool) {
	switch {
	case deadline < c.w.Now.Process:
		return message.Passed, true
	case c.view.Leader == c.w.Self:
		return deadline, true
	}
	return max(deadline+c.leastOffset(), message.Passed), c.hasReading() && !c.inDoubt() && c.w.Health.ComparedSince(c.unchecked)
}
