package origin

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/tally"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// count tallies req's outcome.
func (f *finisher) count(req *request.Request, o outcome.Outcome, arrived time.Duration) {
	counts := &f.w.Tally
	switch {
	case f.withdrawn[req.Source]:
		return // no client is told
	case req.Kind == request.Write:
		counts.Writes.Count(outcome.Outcome{Status: o.Status, Reason: req.Reason(o)})
		counts.WriteLatency.Observe(f.w.Since(arrived))
	case req.Term == request.EndlessTerm:
		return // looking must not change what is seen
	default:
		counts.Fates.Count(o)
	}
	if arrived < f.view.elected && (o.Status == outcome.Committed || o.Status == outcome.NotApplied) {
		counts.Settling.Observe(f.w.Since(f.view.elected))
	}
}

// Measure adds the undecided proposals to sum.
func (t *Tracker) Measure(sum *tally.Sum) {
	for _, p := range t.writes.queue {
		for range p.writeIDs {
			sum.Pending++
			sum.Oldest = max(sum.Oldest, t.w.Since(p.arrived))
		}
	}
}
