package placement

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// Handovers spreads a [Balancer]'s transfers over time. A node that has been away
// or slow gets one group in 64 back in each of the controller's rounds, so if the load makes it slow again, few suffer.
// The zero value is an empty queue.
type Handovers struct {
	queue []Step
}

// Add queues the transfers, in place of any earlier plan.
func (h *Handovers) Add(transfers []Step) { h.queue = transfers }

// Waiting reports whether any transfer is queued.
func (h *Handovers) Waiting() bool { return len(h.queue) > 0 }

// Next returns the transfers for one round: to each node at most one, or one for each 64 groups.
// It drops those to a node that is no longer fit to lead.
func (h *Handovers) Next(v View) (due []Step) {
	served, most := map[cluster.NodeID]int{}, max(1, len(v.groups)/64)
	h.queue = slices.DeleteFunc(h.queue, func(s Step) bool {
		switch {
		case !v.Group(s.Group).couldLead(v, s.Node):
			return true
		case served[s.Node] == most:
			return false
		}
		served[s.Node], due = served[s.Node]+1, append(due, s)
		return true
	})
	return due
}
