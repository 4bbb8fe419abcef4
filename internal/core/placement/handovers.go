package placement

import (
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// handoverInterval is the least time between two leaderships given to one node.
const handoverInterval = 200 * time.Millisecond

// Handovers spreads a [Balancer]'s transfers over time. A node that has been away
// or slow gets its groups back one at a time, so if the load makes it slow again, few suffer.
// The zero value is an empty queue.
type Handovers struct {
	queue []Step
	last  time.Duration // when Next last returned any
}

// Add queues the transfers, in place of any earlier plan.
func (h *Handovers) Add(transfers []Step) { h.queue = transfers }

// Waiting reports whether any transfer is queued.
func (h *Handovers) Waiting() bool { return len(h.queue) > 0 }

// Next returns the transfers that are due at time now: at most one to each node.
// It drops those to a node that is no longer fit to lead.
func (h *Handovers) Next(v View, now time.Duration) (due []Step) {
	if now-h.last < handoverInterval {
		return nil
	}
	served := map[cluster.NodeID]bool{}
	h.queue = slices.DeleteFunc(h.queue, func(s Step) bool {
		switch {
		case !v.Group(s.Group).couldLead(v, s.Node):
			return true
		case served[s.Node]:
			return false
		}
		served[s.Node], due, h.last = true, append(due, s), now
		return true
	})
	return due
}
