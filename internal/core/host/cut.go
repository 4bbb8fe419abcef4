package host

import (
	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// EachDataReplica calls f for each replica but the placement group's, and has the next Flush do what follows from that.
func (h *Host) EachDataReplica(f func(cluster.GroupID, *replica.Replica)) {
	for _, g := range h.groups {
		if g.replica != nil && g.id != cluster.PlacementGroup {
			g.touched = true
			g.withReplica(func(r *replica.Replica) { f(g.id, r) })
		}
	}
}
