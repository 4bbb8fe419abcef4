package origin

import (
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// This file keeps a write out of the log once its lease has ended. The leader does that, by the deadline
// in the write's forward. An origin only renews deadlines, and refuses the late writes that it has never sent.

// A renewer gives an origin's proposals their deadlines, and renews those. Its times are by the clock of leases.
type renewer struct {
	w      *world.World
	view   *view
	stream uint64
	held   *proposals // only read
	leases *leaseClock

	looked, asked time.Duration
}

// Beat must be called at least every [lease.Beat]. It reports whether Flush may have something to do.
func (t *Tracker) Beat() bool {
	ws, now := &t.writes, t.w.Now.Process
	if !ws.leases.awaiting || now-ws.renewer.looked < lease.Beat*3/4 {
		return false
	}
	ws.renewer.looked = now
	leads := t.view.Leader == t.w.Self && t.local.Leader == t.w.Self // old news may name an earlier start of this node
	if leads || t.idle() && !t.inUse() {
		ws.leases.confirm(!t.idle())
	}
	refused := ws.refuseLate()
	spans := ws.renewer.spans(ws.term)
	if spans != nil || ws.leases.wantsSign() || ws.leases.hasSkipped() {
		ws.renewer.renew(spans)
	}
	return refused || ws.undated
}

// noteContact takes what m shows of the way to the leader. Only service counts, so a long election is a gap. It must follow all else that is done with m.
func (t *Tracker) noteContact(m *message.Message) {
	sign := false
	switch body := m.Body.(type) {
	case *message.Renewed:
		if body.Stream == t.writes.stream && body.Term == t.view.Term {
			t.writes.checkLane()
			sign = t.writes.leases.hear(body)
		}
	case *message.Answers:
		sign = m.From == t.view.Leader && body.Stream == t.writes.stream
	case *message.ReadReply:
		t.noteRead()
	}
	if sign {
		t.writes.leases.confirm(!t.idle())
	}
}

// noteRead is noteContact for a read that has been served. Its answer may have come from another replica, so it says nothing for writes.
func (t *Tracker) noteRead() {
	if t.writes.idle() {
		t.writes.leases.confirm(!t.idle())
	}
}

// checkLane is called when the leader has answered a renewal. That passes by the data lane, and says nothing of what was sent there.
func (ws *writes) checkLane() {
	route := ws.view.route()
	hop, lane := firstHop(route), ws.w.Backlog(route, message.Data)
	ws.leases.noteSilence(lane.Silent)
	if hop == ws.hop && lane.Lost != ws.lost && ws.next > ws.first {
		ws.w.Mark("write.lost-with-its-connection")
		ws.rewind()
	}
	ws.hop, ws.lost = hop, lane.Lost
}

// refusable reports whether p has a lease, and no attempt of a write in it can exist.
func (p *proposal) refusable() bool {
	named := func(req *request.Request) bool { return !req.ID.IsZero() }
	return p.req.Lease.Held() && !named(p.req) && !slices.ContainsFunc(p.req.Parts, named)
}

// refuseUnnamed ends a refusable proposal.
func (ws *writes) refuseUnnamed(p *proposal) {
	ws.w.Mark("write.late")
	ws.decide(p, outcome.Refusal(outcome.NoLeader), nil, false)
}

// noteIfLate marks a write that is refused after its lease has ended.
func (c *leaseClock) noteIfLate(req *request.Request, o outcome.Outcome) {
	refused := o.Status == outcome.NotApplied && (o.Reason == outcome.NoLeader || o.Reason == outcome.Cancelled)
	req.Late = refused && req.Lease.Held() && c.deadline(req.Lease) < c.w.Now.Process
}

// refuseLate ends the refusable proposals that are late, and reports whether there were any.
func (ws *writes) refuseLate() (refused bool) {
	for i := range ws.queue {
		p := &ws.queue[i]
		if p.req != nil && p.refusable() && ws.leases.deadline(p.req.Lease) < ws.w.Now.Process {
			ws.refuseUnnamed(p)
			refused = true
		}
	}
	ws.dropDecided()
	return refused
}

// deadline returns the deadline for p's forward, which is 0 if it has no lease. If it is not known, p must wait.
func (r *renewer) deadline(p *proposal) (_ time.Duration, known bool) {
	if !p.req.Lease.Held() {
		return 0, true
	}
	if r.leases.wantsReading() {
		r.askClock()
	}
	return r.leases.forLeader(r.leases.deadline(p.req.Lease))
}

// askClock asks for a reading of the leader's clock, unless that has just been done.
func (r *renewer) askClock() {
	if r.w.Now.Process-r.asked >= lease.Beat/2 {
		r.renew(nil)
	}
}

// spans returns the deadlines of the forwarded proposals that have waited for a beat, if term is still the present one.
func (r *renewer) spans(term uint64) (spans []message.Span) {
	if term != r.view.Term {
		return nil
	}
	joins := false
	for i, p := range r.held.queue {
		joins = joins && p.req != nil // one that has been given up must not be renewed with its neighbours
		if p.req == nil || !p.everSent || !p.req.Lease.Held() {
			continue
		}
		deadline, known := r.leases.forLeader(r.leases.deadline(p.req.Lease))
		if !known || r.w.Since(p.arrived) < lease.Beat {
			break
		}
		serial, last := r.held.first+uint64(i), len(spans)-1
		if joins && spans[last].Deadline == deadline {
			spans[last].Last = serial
		} else {
			spans, joins = append(spans, message.Span{First: serial, Last: serial, Deadline: deadline}), true
		}
	}
	return spans
}

// renew sends the leader new deadlines, if there are any, and asks for its clock.
func (r *renewer) renew(spans []message.Span) {
	if v := r.view; v.Leader != 0 {
		r.asked = r.w.Now.Process
		r.w.Send(v.group, v.route(), &message.Renewal{Stream: r.stream, Term: v.Term, Stamp: r.w.Now.Process, Spans: spans})
	}
}
