package host

import (
	"cmp"
	"errors"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file keeps a group's generations apart; see [cluster.Generation], and proof/generations for the model.
//
// A node learns of a generation from a map, from a message's header or from a recovery. All three
// tell only of what the placement group has committed.

// halted is a node's replica of a group while that may not run.
//
// Invariant: at most one field is set, and then the group has no running replica, and creates none.
type halted struct {
	retiring      *replica.Replica // is of an earlier generation, and stays until its state is safe in a file
	bootstrapping bool             // one is being written to disk
	waiting       *replica.Replica // has been bootstrapped, and runs once its generation is published
	stopped       machine.Misfit   // why it has stopped
}

// held returns the node's replica, whether or not that runs, or nil.
func (g *group) held() *replica.Replica {
	return cmp.Or(g.replica, g.halted.retiring, g.halted.waiting, g.kept)
}

func (g *group) report() (report replica.Report) {
	if r := g.held(); r != nil {
		report = r.Report()
		report.Halted = r != g.replica
	}
	return report
}

// admit takes in m's generation, and reports whether m may be acted on. A sender that is out of date is told.
func (g *group) admit(m *message.Message) bool {
	if m.Generation < g.generation {
		g.w.Mark("generation.old-message")
		g.redirect(m)
		return false
	}
	g.learn(m.Generation)
	return true
}

func (g *group) learn(generation cluster.Generation) {
	if generation <= g.generation {
		return
	}
	if g.frozen || g.halted.stopped != "" {
		g.generation = generation // the replica is kept as it is
		return
	}
	r := g.held()
	if r == nil {
		g.generation = generation
		if !g.halted.bootstrapping {
			g.writeTombstone(cluster.ReplicaID(generation))
		}
		return
	}
	g.hold(r, generation)
	r.SaveGeneration(generation)
}

// hold makes r the node's replica in generation, and lets it run if it may.
func (g *group) hold(r *replica.Replica, generation cluster.Generation) {
	switch {
	case g.halted.retiring != nil:
	case generation.Ended(r.ID()):
		g.beginRetiring(r) // first, so that whatever it still sends has its own generation
	case generation.Unfinished() || g.frozen:
		g.forgetReplica()
		g.halted = halted{waiting: r}
	default:
		g.replica, g.halted = r, halted{}
	}
	g.generation, g.touched = generation, true
	g.updateResponder()
}

func (g *group) beginRetiring(r *replica.Replica) {
	g.w.Mark("replica.superseded")
	g.w.Log.Warn("a recovery has ended this replica's history, so it is retired", "group", g.id, "replica", r.ID())
	g.forgetReplica()
	g.halted = halted{retiring: r}
	r.Halt()
}

// retireIfSuperseded retires a replica whose group was recovered without it by a release that had no generations.
func (g *group) retireIfSuperseded() {
	if g.replica != nil && g.generation == 0 && g.replica.Superseded(g.tracker.View().Members) {
		g.beginRetiring(g.replica)
	}
}

// askAboutRecovery asks one node after another what it knows of the group, while a
// restarted replica waits for a leader. Members are not asked: they answer its standing.
// In a large cluster it asks the hubs, and no faster than a node asks them for members.
func (g *group) askAboutRecovery() {
	if g.replica.Trusted() || g.told.leader != 0 || len(g.w.Nodes) == 0 {
		return
	}
	node := g.w.Nodes[(int(g.w.Self)+g.ticks)%len(g.w.Nodes)]
	if g.w.Large() {
		node = g.hub(g.ticks / maxAskTicks)
	}
	_, member := g.tracker.View().Members.On(node)
	if !member && node != g.w.Self {
		g.w.Send(g.id, message.Direct(node), &message.Probe{})
	}
}

// Learn takes in a generation of g that the placement group has committed.
func (h *Host) Learn(g cluster.GroupID, generation cluster.Generation) { h.touch(g).learn(generation) }

// Retiring appends to dst the groups whose replicas wait for [Host.Release].
func (h *Host) Retiring(dst []cluster.GroupID) []cluster.GroupID {
	for _, g := range h.groups {
		if g.halted.retiring != nil {
			dst = append(dst, g.id)
		}
	}
	return dst
}

// CopyHalted returns all that g's retiring replica holds, or nil if there is no such replica.
func (h *Host) CopyHalted(g cluster.GroupID) *replica.HaltedCopy {
	if r := h.group(g).halted.retiring; r != nil {
		return r.CopyHalted()
	}
	return nil
}

// Release destroys the group's retiring replica. Its remains must be durable.
func (h *Host) Release(id cluster.GroupID) {
	g := h.touch(id)
	if g.halted.retiring == nil {
		return
	}
	g.halted.retiring.Close()
	g.halted = halted{}
	g.writeTombstone(cluster.ReplicaID(g.generation))
	if member, ok := g.tracker.View().Members.On(h.w.Self); ok { // the disk is a copy from before the recovery
		g.create(member.Replica)
	}
}

// CheckVacant returns an error unless the group is in generation, and the node has no replica of it and has bootstrapped none.
func (h *Host) CheckVacant(id cluster.GroupID, generation cluster.Generation) error {
	switch g := h.group(id); {
	case g.generation != generation || !generation.Unfinished():
		return errors.New("another recovery of the group has taken over")
	case g.frozen:
		return errors.New("a salvage has begun")
	case g.halted.stopped != "":
		return errors.New("its replica has stopped")
	case h.w.Replaced:
		return errors.New("the node has been replaced")
	case g.held() != nil || g.halted.bootstrapping || g.latest > cluster.ReplicaID(generation):
		return errors.New("it has, or is still writing, a replica that the plan did not see")
	}
	return nil
}

// Reserve lets the caller write one new replica of an unfinished generation to disk. It must then call [Host.Bootstrap].
func (h *Host) Reserve(id cluster.GroupID, generation cluster.Generation, bootstrapped cluster.ReplicaID) error {
	err := h.CheckVacant(id, generation)
	if g := h.group(id); err == nil {
		g.halted.bootstrapping, g.latest = true, bootstrapped
	}
	return err
}

// Bootstrap takes over the replica that was reserved. state is nil if it could not be written.
func (h *Host) Bootstrap(saved disk.Saved, state *kv.State) {
	g := h.touch(saved.Group)
	g.halted = halted{}
	if state == nil {
		return
	}
	g.w.Mark("replica.recovered")
	r := replica.NewBootstrapped(h.w, saved, state)
	g.hold(r, g.generation)
	r.SaveGeneration(g.generation)
}
