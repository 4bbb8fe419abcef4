package fate

import (
	"github.com/tallyhoe/verdict/internal/outcome"
	"github.com/tallyhoe/verdict/internal/request"
	"github.com/tallyhoe/verdict/internal/tally"
)

// count tallies p's outcome.
func (ws *writes) count(p *proposal, o outcome.Outcome) {
	counts := &ws.w.Tally
	switch {
	case p.req.Kind == request.Write:
		counts.Writes.Count(o)
		counts.WriteLatency.Observe(ws.w.Since(p.arrived))
	case p.req.Term == request.EndlessTerm:
		return // looking must not change what is seen
	default:
		counts.Fates.Count(o)
	}
	if p.arrived < ws.view.elected && (o.Status == outcome.Committed || o.Status == outcome.NotApplied) {
		counts.Settling.Observe(ws.w.Since(ws.view.elected))
	}
}

// Measure adds the undecided proposals to sum.
func (t *Tracker) Measure(sum *tally.Sum) {
	for _, p := range t.writes.queue {
		if p.req != nil && p.req.Kind == request.Write {
			sum.Pending++
			sum.Oldest = max(sum.Oldest, t.w.Since(p.arrived))
		}
	}
}
