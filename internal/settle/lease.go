package settle

import (
	"time"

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

// Reached returns when the client was last known not to be cut off from the group. Only service shows that: nodes
// that answer may be a minority, or may name a leader that is in one. Nothing has waited for a group that has no requests.
func (g *Group[T]) Reached(now Time) Time {
	if g.pending.len == 0 {
		return now
	}
	return g.progress
}
