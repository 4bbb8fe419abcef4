package host

import (
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file stops a replica whose log does not fit, and leaves the node's other groups running.
// Nothing more is written for its group, so its files stay as they are: they may be the only copy of a write.

// contain, if deferred, stops the replica at a [machine.Misfit].
func (g *group) contain() {
	switch cause := recover().(type) {
	case nil:
	case machine.Misfit:
		g.stop(cause)
	default:
		panic(cause)
	}
}

func (g *group) stop(why machine.Misfit) {
	g.w.Mark("replica.stopped")
	g.w.Log.Error("a replica has stopped, and keeps its files; see 'verdict status'", "group", g.id, "why", why)
	g.closeReplica()
	g.halted, g.needs, g.touched = halted{stopped: why}, needs{}, true
}

// withReplica calls f with the replica, if one runs.
func (g *group) withReplica(f func(*replica.Replica)) {
	defer g.contain()
	if g.replica != nil {
		f(g.replica)
	}
}

// Stopped adds to reasons the groups whose replicas have stopped until the next start.
func (h *Host) Stopped(reasons map[cluster.GroupID]string) {
	for _, g := range h.groups {
		if g.halted.stopped != "" {
			reasons[g.id] = string(g.halted.stopped)
		}
	}
}
