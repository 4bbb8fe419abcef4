package host

import (
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file stops a replica whose log does not fit, and leaves the node's other groups running.
// Its files are kept, since they may be the only copy of a write.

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

// OtherHistory is the reason for a stop that must outlast the process. Any other may be a bug that the next release has mended.
const OtherHistory = "its history differs from its group's"

// SetAside stops g's replica for its history, as an earlier run has. Call it before the first Flush.
func (h *Host) SetAside(id cluster.GroupID) {
	g := h.touch(id)
	g.withReplica(func(*replica.Replica) { g.setAside() })
	if g.held() == nil && g.halted.stopped == "" { // its files are away, and a new replica would inherit the stop
		g.stop(OtherHistory)
	}
}

// setAside stops a replica whose state is sound, and can therefore be saved.
func (g *group) setAside() {
	g.replica.Freeze()
	g.replica, g.unsaved = nil, g.replica
	g.stop(OtherHistory)
}

func (g *group) saveStopped() (more bool) {
	if why := g.halted.stopped; why != "" && why != OtherHistory && g.w.Disk.WantsSnapshot(g.id) {
		g.w.Disk.Shelve(g.id)
	}
	if g.unsaved == nil {
		return false
	}
	more, done := g.unsaved.SaveFrozen()
	if done {
		g.closeUnsaved()
	}
	return more
}

func (g *group) closeUnsaved() {
	if g.unsaved != nil {
		g.unsaved.Close()
		g.unsaved = nil
	}
}

// withReplica calls f with the replica, if one runs.
func (g *group) withReplica(f func(*replica.Replica)) {
	defer g.contain()
	if g.replica != nil {
		f(g.replica)
	}
}

// Stopped adds to reasons the groups whose replicas have stopped.
func (h *Host) Stopped(reasons map[cluster.GroupID]string) {
	for _, g := range h.groups {
		if g.halted.stopped != "" {
			reasons[g.id] = string(g.halted.stopped)
		}
	}
}
