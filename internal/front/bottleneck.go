package front

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/flow"
)

// This file finds out whether the way to a node is a bottleneck: its link is full, or its host keeps it from its sockets.
// The node's own queue is then short, so it goes by what its clients say. See journal/312-a-hot-group-leaves-a-narrow-link.md.

const (
	// complaintPeriod is long enough for each client with a backlog to say so, however its words are delayed.
	complaintPeriod = 2 * flow.BacklogInterval

	// A round is spent mostly on the way if it takes so many times as long as requests stay at the node, and so much more.
	staysInRound, leastWay = 3, 50 * time.Millisecond
)

// complaints counts the connections whose clients have a backlog, and spend their rounds on the way.
type complaints struct {
	period        int64
	count, before int // in that period, and in the last
}

func (c *complaints) advance(now time.Duration) {
	period := 1 + int64(now/complaintPeriod)
	switch {
	case period == c.period+1:
		*c = complaints{period: period, before: c.count}
	case period > c.period:
		*c = complaints{period: period}
	}
}

// HearBacklog takes a client's word that its calls are piling up, while answers take so long.
func (p *Pipeline) HearBacklog(round time.Duration) {
	g := &p.env.Gate
	g.mu.Lock()
	defer g.mu.Unlock()
	g.complaints.advance(p.Now)
	if round >= staysInRound*g.governor.Stay()+leastWay && p.intake.complained != g.complaints.period {
		p.intake.complained = g.complaints.period
		g.complaints.count++
	}
}

// Bottleneck reports whether most of the node's clients have lately said so. A few may have a slow way of their own.
func (e *Shared) Bottleneck() bool {
	g := &e.Gate
	g.mu.Lock()
	defer g.mu.Unlock()
	g.complaints.advance(e.Clock())
	n := int64(max(g.complaints.count, g.complaints.before))
	return n >= fewClients && 2*n > g.clients.Load()
}
