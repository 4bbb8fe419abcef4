package host

import (
	"cmp"

	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// Freeze ends this node's part in a group that is being salvaged. Its replica, if it has one, takes
// and sends no more messages, and stays as it is, to be copied. No other replica is created.
func (h *Host) Freeze(id cluster.GroupID) {
	g := h.touch(id)
	g.frozen = true
	if r := g.replica; r != nil {
		g.replica, g.kept = nil, r
		g.closeReplica()
		r.Freeze()
	}
}

// held returns the node's replica, whether or not that runs, or nil.
func (g *group) held() *replica.Replica { return cmp.Or(g.replica, g.kept) }
