package settle

import "time"

// park holds r back for at least atLeast. The wait doubles each time, up to an
// election timeout, and is jittered so that refused writes do not return
// together. A new leader ends it early.
func (g *Group[T]) park(now Time, r *Request[T], atLeast time.Duration) {
	const maxDoublings = 16
	g.recall(r)
	wait := max(atLeast, min(2*resolution<<r.parked, g.cfg.ElectionTimeout))
	r.parked = min(r.parked+1, maxDoublings)
	r.until = now + wait + time.Duration(g.rand.Int64N(int64(wait)))
	g.wakeBy(r.until)
	g.alarm = min(g.alarm, r.until)
}

// A budget limits retries after "overloaded" to a tenth of the writes that
// commit, beyond an allowance for bursts, so that a client cannot multiply the
// load on a group that is already refusing it. Retries after a change of leader
// are free: each replaces an attempt that the new leader never saw.
type budget int

const (
	retryCost  budget = 10 // commits
	fullBudget        = 1000 * retryCost
)

func (b *budget) earn() {
	if *b < fullBudget {
		*b++
	}
}

// excuse allows a retry for each of n requests that a failover held back. They
// reach the new leader all at once, and may fill its queue for a moment without
// the group being overloaded at all.
func (b *budget) excuse(n int) { *b = max(*b, budget(n)*retryCost) }

func (b *budget) spend() bool {
	if *b < retryCost {
		return false
	}
	*b -= retryCost
	return true
}
