package node

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// A gatherer lets a shard take writes only once in each period, while reads pass at once. So clients can be read
// often, which reads gain by, and each group still makes few entries. Periods go by the wall clock, as the pace does,
// so that all nodes propose together and share their syncs. See journal 191.
//
// Writes for other nodes' groups pass earlier in the period, and wait at their leader for its own.
// Otherwise a group would make an entry for each node that forwards to it. See journal 319.
//
// Questions and withdrawals wait with the writes, since they must keep their order.
type gatherer struct {
	leads func(cluster.GroupID) bool // this node does
	shift time.Duration              // of the periods

	held     []*request.Request
	forwards []message.Message

	proposing, forwarding gate
}

// A gate is open for the first turn of each period.
type gate struct {
	open bool
	ends time.Time // the period in which it was last open
}

func (g *gate) advance(round time.Time, period, shift time.Duration) {
	var ends time.Time
	if period > 0 {
		ends = round.Add(period - (time.Duration(round.UnixNano())+shift)%period)
	}
	g.open, g.ends = period == 0 || !ends.Equal(g.ends), ends
}

// begin starts a turn, in a round that began at the given time. If the period is 0, all is due.
func (g *gatherer) begin(round time.Time, period time.Duration) {
	g.proposing.advance(round, period, g.shift)
	g.forwarding.advance(round, period, g.shift+min(period/2, shortestStretch))
}

// holds reports whether anything waits.
func (g *gatherer) holds() bool { return len(g.held)+len(g.forwards) > 0 }

// next returns when a gate next opens.
func (g *gatherer) next() time.Time {
	if g.forwarding.ends.Before(g.proposing.ends) {
		return g.forwarding.ends
	}
	return g.proposing.ends
}

// pass returns the requests that are due. It reuses the memory of those that have come.
func (g *gatherer) pass(come []*request.Request) []*request.Request {
	if g.proposing.open && g.forwarding.open && len(g.held) == 0 {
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
	if !g.proposing.open && !g.forwarding.open {
		return passing
	}
	kept := g.held[:0]
	for _, req := range g.held {
		if g.proposing.open == g.forwarding.open || g.leads(req.Group) == g.proposing.open {
			passing = append(passing, req)
		} else {
			kept = append(kept, req)
		}
	}
	clear(g.held[len(kept):])
	g.held = kept
	return passing
}

// passMessages is pass for the data lane. No forward waits if the caller is in a hurry, or a message must not overtake it.
func (g *gatherer) passMessages(come []message.Message, hurry bool) []message.Message {
	due := g.proposing.open || hurry
	if due && len(g.forwards) == 0 {
		return come
	}
	passing := come[:0]
	for _, m := range come {
		switch body := m.Body.(type) {
		case *message.Forward:
			g.forwards = append(g.forwards, m)
			due = due || body.Due != 0 || !g.leads(m.Group)
		case *message.Question:
			g.forwards, due = append(g.forwards, m), true
		default:
			passing = append(passing, m)
		}
	}
	clear(come[len(passing):])
	if due {
		passing = append(passing, g.forwards...)
		g.forwards = emptied(g.forwards)
	}
	return passing
}
