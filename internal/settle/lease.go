package settle

import (
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// A Lease limits when a write may enter the log. Each attempt tells its node when the lease
// ends, so no copy outlives it, wherever that copy waits and whatever becomes of its sender.
type Lease interface {
	// Left returns for how long the lease lasts unless it is renewed. It is called as the Driver's methods are.
	Left() time.Duration
}

// renew brings r.Expires up to date, and reports whether r may still be sent.
func (r *Request[T]) renew(now Time) bool {
	if r.Lease != nil && !r.Withdrawn {
		r.Expires = now + r.Lease.Left()
		r.Withdrawn = r.Expires <= now
	}
	return !r.Withdrawn
}

// endIfLate finishes r if its lease has ended and no attempt is open, and reports whether it did.
func (g *Group[T]) endIfLate(now Time, r *Request[T]) bool {
	if r.renew(now) || r.state != unopened {
		return false
	}
	r.refusal, r.Shed = outcome.NoLeader, true
	g.giveUp(now, r)
	return true
}

// Reached returns when the client was last known not to be cut off from the group, given when it last heard each node.
// A leader's word is not enough, since it may be in a minority. An election is no cut, and nothing has waited for a group that has no requests.
func (g *Group[T]) Reached(now Time, heard func(cluster.NodeID) Time) Time {
	if g.pending.len == 0 {
		return now
	}
	times := make([]Time, 0, 8)
	for _, p := range g.route.peers {
		switch {
		case p.fallback:
		case p.Silent:
			times = append(times, 0)
		default:
			times = append(times, heard(p.node))
		}
	}
	if len(times) == 0 {
		return g.progress
	}
	slices.Sort(times)
	return max(g.progress, times[(len(times)-1)/2])
}
