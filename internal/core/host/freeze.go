package host

import (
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
