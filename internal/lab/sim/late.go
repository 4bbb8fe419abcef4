package sim

import (
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// This file gives plain writes their leases, as package api does, and checks that none enters a log late.

// A sender is the client of a plain write, as its node sees it.
type sender struct {
	origin  *process
	arrived time.Duration
	stays   time.Duration // it hangs up so long after that, unless this is 0
}

// Seen implements [lease.Client].
func (c *sender) Seen(_, now time.Duration) time.Duration {
	if c.stays != 0 && c.origin.n.s.now >= c.arrived+c.stays {
		return lease.Past
	}
	return now
}

// anyStay returns a value for sender.stays.
func (s *sim) anyStay() time.Duration { return pick(s.rand, 0, 0, 1+s.upTo(4*timeout)) }

// giveLease is for a call that has just reached p's socket.
func (c *call) giveLease(p *process) {
	now := p.world.Now.Process + p.n.s.now - p.started - p.world.Now.Elapsed
	if c.expires != 0 {
		c.Lease = lease.Lease{Sent: now + min(c.expires-p.n.s.now-lease.Bound, 0), Client: unseen{}}
	}
	if c.form == history.Plain && c.attempts() && c.Write.Kind() != command.Change {
		c.sender.origin, c.sender.arrived = p, p.n.s.now
		c.Lease = lease.Lease{Sent: now, Client: &c.sender}
	}
}

// A contactLog is a process's pulse, and the simulator's own record of when it was out of touch.
type contactLog struct {
	pulse lease.Pulse
	lags  []lag // one for each beat

	heard map[cluster.GroupID]time.Duration // a leader
	gaps  map[cluster.GroupID][]gap         // in that, of over lease.Bound
}

type gap struct{ from, to time.Duration }

// A lag is the longest of a process's least round trips.
type lag struct{ at, trip time.Duration }

// beat runs at the start of each turn.
func (p *process) beat() {
	d, now, s := &p.contactLog, &p.world.Now, p.n.s
	if len(d.lags) == 0 || s.now-d.lags[len(d.lags)-1].at >= lease.Beat {
		d.pulse.Beat(now.Process, p.world.Health.Silence())
		longest := timeout / 4
		for _, n := range s.nodes {
			longest = max(longest, p.world.Health.Lag(n.id))
		}
		d.lags = append(d.lags, lag{s.now, longest})
	}
	now.Contact = d.pulse.At(now.Process).Contact()
	for g, view := range p.views {
		if view.Leader == p.n.id {
			d.hear(cluster.GroupID(g), s.now)
		}
	}
}

// receiveForMonitor also adds any time that m shows the monotonic clock to have missed to the clock of leases.
func (p *process) receiveForMonitor(m *message.Message) {
	now, before := &p.world.Now, p.world.Health.Missed()
	p.world.Health.Receive(m, 0)
	if missed := p.world.Health.Missed() - before; missed > 0 {
		now.Process += missed
		p.contactLog.pulse.Beat(now.Process, missed)
		now.Contact = p.contactLog.pulse.Contact()
	}
}

// noteLeader sees each message that p takes in.
func (p *process) noteLeader(m *message.Message) {
	status, _ := m.Body.(*message.Status)
	if m.From == p.views[m.Group].Leader || status != nil && status.Leader == m.From {
		p.contactLog.hear(m.Group, p.n.s.now)
	}
}

func (d *contactLog) hear(g cluster.GroupID, now time.Duration) {
	if d.heard == nil {
		d.heard, d.gaps = map[cluster.GroupID]time.Duration{}, map[cluster.GroupID][]gap{}
	}
	if now-d.heard[g] > lease.Bound {
		d.gaps[g] = append(d.gaps[g], gap{d.heard[g], now})
	}
	d.heard[g] = now
}

// longestGap returns the longest time within a span for which the process heard no leader of g.
func (d *contactLog) longestGap(g cluster.GroupID, within gap) time.Duration {
	longest := within.to - max(within.from, d.heard[g])
	for _, gap := range d.gaps[g] {
		longest = max(longest, min(gap.to, within.to)-max(gap.from, within.from))
	}
	return longest
}

// bound returns the longest gap that a write may outlast within a span. The way through a relay counts as three round trips.
func (d *contactLog) bound(within gap) time.Duration {
	var trip time.Duration
	for _, l := range slices.Backward(d.lags) {
		if l.at <= within.to+2*lease.Beat {
			trip = max(trip, l.trip)
		}
		if l.at < within.from {
			break
		}
	}
	return lease.Bound + 2*min(3*trip, lease.LongestTrip)
}

// An appendTimes records when writes entered any leader's log, which may be long before they reach its disk.
type appendTimes struct {
	at      map[message.EntryID]time.Duration
	entries map[outcome.ID][]message.EntryID
}

func newAppendTimes() appendTimes {
	return appendTimes{map[message.EntryID]time.Duration{}, map[outcome.ID][]message.EntryID{}}
}

func (e appendTimes) noteLeader(r *replica.Report, now time.Duration) {
	for id := (message.EntryID{Term: r.Term, Index: r.Last}); id.Index > r.Commit && e.at[id] == 0; id.Index-- {
		e.at[id] = now
	}
}

func (e appendTimes) noteEntry(at message.EntryID, entry machine.Entry) {
	for id, w := range entry.Writes() {
		if w.Kind() != command.Void {
			e.entries[id] = append(e.entries[id], at)
		}
	}
}

// auditLeases checks that no copy of a plain write has entered a log after a long gap, or long after a hang-up.
func (s *sim) auditLeases() {
	for _, c := range s.calls {
		if c.sender.origin == nil {
			continue
		}
		e, d := s.groups[c.Group].appendTimes, &c.sender.origin.contactLog
		entries := e.entries[c.ID]
		if c.whole != nil {
			entries = slices.Concat(entries, e.entries[c.whole.ID])
		}
		for _, id := range entries {
			wait := gap{c.sender.arrived, e.at[id]}
			if wait.to-wait.from <= lease.Bound {
				continue
			}
			s.mark("write.renewed")
			if longest := d.longestGap(c.Group, wait); longest > d.bound(wait) {
				s.fail("late-write", "%v entered a log as %+v at %v, after %v without a leader", c, id, wait.to, longest)
			}
			if gone := wait.to - wait.from - c.sender.stays; c.sender.stays != 0 && gone > d.bound(wait) {
				s.fail("late-write", "%v entered a log as %+v at %v, %v after its client hung up", c, id, wait.to, gone)
			}
		}
	}
}
