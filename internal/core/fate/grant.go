package fate

import (
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/flow"
)

// A granter names the origins' credit, from how long their proposals stay in a ledger.
type granter struct {
	w        *world.World
	governor *flow.Governor

	outstanding int // the cost of the unanswered proposals
	senders     int // the streams that have any

	// An origin can only go by a write's size. These are what was lately served, by that and by the work that it took.
	bySize, byWork flow.Credit
}

// grant returns the origins' grant. Its allowance is for work, so it shrinks while writes take more than their size suggests.
func (g *granter) grant() flow.Grant {
	now, grant, recent := g.w.Now.Running, g.governor.Grant(), recentWork()
	grant.Allowance = max(grant.Allowance*g.bySize.Limit(now, recent)/g.byWork.Limit(now, recent), 1)
	return grant
}

func recentWork() flow.Grant { return flow.Grant{Allowance: 1, Span: flow.Initial().Span} }

func (g *granter) take(s *stream, cost int) {
	if s.open == 0 {
		g.senders++
	}
	s.open++
	g.outstanding += cost
}

// serve takes off a batch that has been applied.
func (g *granter) serve(b *Batch) {
	var served flow.Sample
	cost := 0
	for i := range b.claims {
		cost += b.claims[i].cost
	}
	g.bySize.Served(g.w.Now.Running, 0, cost, recentWork())
	g.byWork.Served(g.w.Now.Running, 0, max(cost, flow.StepsCost(b.Steps)), recentWork())
	served.Add(cost, g.w.Since(b.taken), true)
	g.governor.SetElectionTimeout(g.w.ElectionTimeout)
	g.governor.Observe(g.w.Now.Running, served, g.outstanding, g.senders)

	g.outstanding -= cost
	for i := range b.claims {
		s := b.claims[i].stream
		s.open--
		if s.open == 0 {
			g.senders--
		}
	}
}

// Queued reports whether writes have lately stayed much longer than disks and links explain.
func (l *Ledger) Queued() bool {
	timeout := l.w.ElectionTimeout
	return l.w.Since(l.used) < 5*timeout && l.granter.governor.Stay() > 2*l.w.Health.WriteTime()+timeout/8
}

// newGranter gives a group its share of what a node takes on trust.
func newGranter(w *world.World) granter {
	own := flow.Grant{Allowance: flow.Trust}.PerGroup(w.Groups, len(w.Nodes))
	return granter{w: w, governor: flow.NewGovernor(own.Allowance)}
}
