package relay

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// refuseIfDown refuses the requests at the front of the line if its group is down, and reports whether it did. No batch is out,
// so none of them has an open attempt, and none passes another. The table's lock is held, and if so it releases that.
func (l *line) refuseIfDown() bool {
	b := &l.batch
	if isFetch(l.queue[0]) || !b.up.Down(b.group) { // a committed write's reply is worth its wait
		return false
	}
	n := slices.IndexFunc(l.queue, isFetch)
	if n < 0 {
		n = len(l.queue)
	}
	b.reqs, l.served = append(b.reqs[:0], l.queue[:n]...), false
	l.table.mu.Unlock()
	for _, r := range b.reqs {
		b.refuse(r)
	}
	l.done(n)
	return true
}

func (b *Batch) refuse(r *request.Request) {
	switch {
	case r.Kind == request.Read:
		b.finishRead(r, false)
		return
	case r.Kind == request.Fate && b.up.CutOff(b.group): // as a node without a majority says
		r.Outcome = outcome.Outcome{Status: outcome.Unknown, Reason: outcome.CutOff}
	case r.Kind == request.Write && (r.ID.IsZero() || r.FailFast):
		r.Outcome = outcome.Refusal(outcome.NoLeader)
	default:
		r.Outcome, r.Rejected = outcome.Refusal(outcome.NoLeader), unsent(outcome.NoLeader)
	}
	b.finish(r)
}
