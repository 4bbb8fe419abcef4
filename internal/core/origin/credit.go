package origin

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/flow"
)

// A credit bounds the work that an origin has at the leader. The rest waits at the origin, where it can
// still be cancelled for little. Questions and cancellations are free, since they end work.
// A write that its client's own credit has let through is counted, and waits for no second one: see [credit.waives].
type credit struct {
	earned      flow.Credit   // it outlasts a failover, as the load does
	grant       flow.Grant    // from the leader of the present term, with the round trip to that in its span
	outstanding int           // the cost of the undecided writes that have been forwarded
	resends     int           // the part of that which is from writes that may be tried in any term, and have their clients' credit
	served      int           // the cost of those that have committed in the present term
	round       time.Duration // that the last of those took
}

func (c *credit) beginTerm() { c.grant, c.served = flow.Initial(), 0 }

func (c *credit) serve(now, took time.Duration, cost int) {
	c.earned.Served(now, took, cost, c.grant)
	c.served, c.round = c.served+cost, took
}

// hear takes the leader's grant, if that is one. The leader cannot see how long the way to it is.
func (c *credit) hear(g flow.Grant, way time.Duration) {
	if g.Allowance > 0 && g.Span > 0 {
		c.grant = flow.Grant{Allowance: g.Allowance, Span: g.Span + way}
	}
}

// waives reports whether p goes on its client's credit alone. Only so much of what may outlast an election does,
// since a backlog that is on a narrow link already can no longer be cancelled in time.
func (c *credit) waives(p *proposal) bool {
	return p.req.Credited && (p.once() || c.resends < flow.Trust)
}

func (c *credit) spent(now time.Duration) bool {
	return c.outstanding >= c.earned.Limit(now, c.grant)
}
