package settle

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/flow"
)

// A client with a few calls in flight over many groups finds each Group out of the cache, and that costs more than all else
// in a call. But while a group is well, a new request's first step is always the same, and nearly all succeed at that step.
// So the driver may take it by itself, and tell the Group only of a request that does not succeed soon. The Group then adopts
// the request, and is as it would be had it sent the request itself. See journal/530-calls-that-skip-their-group.md.

// MostDirect is how many requests a client may have out by shortcuts, counting each read in a bundle.
const MostDirect = 1024

// A Way is where a group's new requests go, and the term that fences its writes. The zero Way is none.
type Way struct {
	Node cluster.NodeID
	Term uint64
}

// A Shortcut lets a driver send requests without their Group. It is not safe for concurrent use.
//
// The driver must have the Group adopt those that are out, and close the Shortcut:
//   - before any news of leaders, replicas or health, and before anything else about one of them;
//   - once [Group.Way] has changed;
//   - when one has been out for [AdoptAfter].
type Shortcut struct {
	Way
	outbox   *Outbox
	served   flow.Credit // see [share]
	progress Time
}

// AdoptAfter returns a time before which a Group would do nothing about a request that is out, if it has such a timeout.
func AdoptAfter(electionTimeout, timeout time.Duration) time.Duration {
	return min(electionTimeout/2, timeout/2)
}

// Way returns the way for a Shortcut, if there may be one. That takes a home, since the reads at a leader must be timed: see heat.go.
func (g *Group[T]) Way() Way {
	home := g.route.home()
	if home == nil || !g.route.led() || g.recovering() || g.pending.calls > g.cfg.MaxPending-MostDirect {
		return Way{}
	}
	for i := range g.route.peers {
		if p := &g.route.peers[i]; !p.Silent && (p.failed || p.leaderless || p.orphans > 0) {
			return Way{} // only requests that the Group sees can clear those
		}
	}
	return Way{home.node, g.route.term}
}

// OpenShortcut takes a way that [Group.Way] has just returned.
func (g *Group[T]) OpenShortcut(now Time, w Way) Shortcut {
	a := g.account(w.Node)
	if a != g.share.at {
		g.share.lendAllowance(now, a)
		g.share.moveTo(now, a)
	}
	g.post(now, a, posting{})
	return Shortcut{Way: w, outbox: a.outbox}
}

// CloseShortcut takes in what s has served.
func (g *Group[T]) CloseShortcut(now Time, s *Shortcut) {
	if s.progress > g.progress {
		g.progress, g.busy, g.round = s.progress, max(g.busy, s.progress), s.outbox.state(now).Round
	}
	usual := flow.Grant{Span: usualSpan}
	g.share.served.Served(now, 0, s.served.Limit(now, usual), usual)
	*s = Shortcut{}
}

// MayTakeShortcut reports whether r is a read or a new write, with nothing of its own that its Group must heed at once.
func (r *Request[T]) MayTakeShortcut() bool {
	ordinary := r.Kind == Read && !r.Spread && !r.Probe || r.Kind == Write && r.Fresh && r.Term == 0 && r.Lease == nil
	return ordinary && r.Deadline == 0
}

// Enter counts a new request as outstanding, if it need not wait. The driver must then send it.
func (s *Shortcut) Enter(now Time, cost int) bool { return s.outbox.enterAtOnce(now, cost) }

// Served ends a request that has succeeded, after it had been out for took. It returns the Outbox if a turn has come in it.
func (s *Shortcut) Served(now Time, took time.Duration, cost int) *Outbox {
	s.progress = now
	s.served.Served(now, 0, cost, flow.Grant{Span: usualSpan})
	if s.outbox.post(now, posting{change: -cost, served: cost, took: took}) {
		return s.outbox
	}
	return nil
}

// Adopt takes r, which must come from NewRequest, and was sent by way of s at the given time. The ticket is for its answer, and for Abandon.
func (g *Group[T]) Adopt(now, sent Time, s *Shortcut, r *Request[T]) Ticket {
	g.admit(sent, r)
	if g.route.peer(s.Node) == nil {
		g.route.include(s.Node)
	}
	g.account(s.Node).posted += r.Cost // as [Shortcut.Enter] has
	t := g.place(sent, r, g.route.peer(s.Node))
	r.hosted = s.Node != g.route.leader
	if r.Kind == Write {
		r.state, r.fence, r.tried, r.Since = fenced, s.Term, sent, g.knownTerm()
	}
	r.noteAttempt(t)
	g.wakeBy(max(now, min(g.nextTick(sent), sent+g.stallTime(), r.Deadline)))
	return t
}

// enterAtOnce is enter for a new request that will be offered again if it may not go.
func (o *Outbox) enterAtOnce(now Time, cost int) (goes bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.waiting > 0 || !o.window.admits(now, o.outstanding, cost) {
		return false
	}
	o.noteOffered(now, cost)
	o.count(cost)
	return true
}
