package node

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/request"
)

// A gatherer lets a shard take writes only once in each period, while reads pass at once. So clients can be read
// often, which reads gain by, and each group still makes few entries. Periods go by the wall clock, as the pace does,
// so that all nodes propose together and share their syncs. See journal 191.
//
// Questions and withdrawals wait with the writes, since they must keep their order.
type gatherer struct {
	held  []*request.Request
	shift time.Duration // of the periods
	ends  time.Time     // the period in which writes last passed
}

// pass returns the requests that are due in a round that began at the given time. It reuses the memory of those that
// have come. If the period is 0, all are due.
func (g *gatherer) pass(come []*request.Request, round time.Time, period time.Duration) []*request.Request {
	var ends time.Time
	if period > 0 {
		ends = round.Add(period - (time.Duration(round.UnixNano())+g.shift)%period)
	}
	due := period == 0 || !ends.Equal(g.ends)
	g.ends = ends
	if due && len(g.held) == 0 {
		return come
	}
	passing := come[:0]
	for _, req := range come {
		if req.Kind == request.Read {
			passing = append(passing, req)
		} else {
			g.held = append(g.held, req)
		}
	}
	clear(come[len(passing):])
	if due {
		passing = append(passing, g.held...)
		g.held = emptied(g.held)
	}
	return passing
}
