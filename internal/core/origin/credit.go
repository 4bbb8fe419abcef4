package origin

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/flow"
)

// A credit bounds the work that an origin has at the leader. The rest waits at the origin, where it can
// still be cancelled for little. Questions and cancellations are free, since they end work.
// A write that its client's own credit has let through is counted, and waits for no second one.
type credit struct {
	earned      flow.Credit   // it outlasts a failover, as the load does
	witnessed   flow.Credit   // the whole group's, as the node's own replica has seen it
	grant       flow.Grant    // from the leader of the present term, with the round trip to that in its span
	outstanding int           // the cost of the undecided writes that have been forwarded
	served      int           // the cost of those that have committed in the present term
	round       time.Duration // that the last of those took
}

// mostInherited bounds what beginTerm gives, since a replica that catches up applies entries far faster than its group made them.
const mostInherited = 2 * flow.Trust

// beginTerm gives the origin at a new leader credit for the work that its replica has lately applied.
// Clients turn to it at once, and it has earned nothing as a follower.
func (c *credit) beginTerm(now time.Duration, leads bool) {
	c.grant, c.served = flow.Initial(), 0
	if leads {
		inherited := min(c.witnessed.Limit(now, c.grant), mostInherited)
		c.earned.Served(now, 0, max(inherited-c.earned.Limit(now, c.grant), 0), c.grant)
	}
}

// Witness says how much work the node's own replica has applied since the last call.
func (t *Tracker) Witness(cost int) {
	if cost > 0 {
		t.writes.credit.witnessed.Served(t.w.Now.Running, 0, cost, flow.Initial())
	}
}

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

func (c *credit) spent(now time.Duration) bool {
	return c.outstanding >= c.earned.Limit(now, c.grant)
}
