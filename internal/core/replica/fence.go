package replica

import (
	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file keeps the replica's part of its node's sync mark, and the group's fence.
// Package rejoin has the rule, at [rejoin.Proof].

// proved reports whether the sync mark speaks for this start.
func (r *Replica) proved() bool { return r.mayBeCurrent() && r.proof.Holds() }

// statedDoubt returns the doubt as peers are told it now.
func (r *Replica) statedDoubt() message.Doubt {
	doubt := r.doubt
	doubt.Proved = r.proved()
	return doubt
}

// hearFence takes in the fence on a message, and strikes its sender's proof if that was judged by an earlier one.
func (r *Replica) hearFence(fence message.EntryID, sender *message.Doubt) {
	r.raiseFence(fence)
	sender.Proved = sender.Proved && fence == r.proof.Fence()
}

// maxClockLag is how far a peer's wall clock may be ahead of a start with a proof, in milliseconds.
const maxClockLag = 5000

// checkProofAgainst gives up the proof if a peer's clock is far ahead. The machine may have been resumed
// from a snapshot of its memory, old mark and all. If its clock has been set since, the mark itself has noticed.
func (r *Replica) checkProofAgainst(wall int64) {
	if r.proved() && wall-r.w.Now.Wall > maxClockLag {
		r.w.Log.Warn("a peer's clock is far ahead, so the sync mark does not count", "group", r.group)
		fence := r.proof.Trusted()
		fence.Index++
		r.raiseFence(fence)
	}
}

func (r *Replica) raiseFence(fence message.EntryID) {
	if !r.proof.Raise(fence) {
		return
	}
	r.ballot.Disprove()
	if r.lead != nil {
		r.lead.gate.Disprove(r.log.last().Index + 1)
		r.adoptGatesFence()
	}
	r.saveProof()
}

// adoptGatesFence must follow each change to the gate, before a barrier is sent.
func (r *Replica) adoptGatesFence() {
	if index := r.lead.gate.Fence(); index != 0 {
		r.raiseFence(message.EntryID{Term: r.state.Term, Index: index})
	}
}

// renewProof lets the sync mark speak for a replica that is trusted. Below that level, a peer may keep no fence.
func (r *Replica) renewProof() {
	if r.doubt.Trusted() && r.w.Level >= cluster.SyncMarkLevel && r.proof.Renew(r.log.last()) {
		r.saveProof()
	}
}

func (r *Replica) saveProof() {
	r.w.Disk.SetProof(r.group, disk.Proof{Replica: r.id, Fence: disk.Position(r.proof.Fence()), Trusted: disk.Position(r.proof.Trusted())})
}

// acksUnknownFence reports whether a reply acknowledges a fence that its sender has not heard of, as after a fetch.
// The leader's next append tells it.
func (r *Replica) acksUnknownFence(in *message.Raft) bool {
	held := message.EntryID{Term: r.state.Term, Index: in.Msg.GetIndex()}
	return isAck(in.Msg) && in.Fence != (message.EntryID{}) && r.lead.gate.HasFenceIn(in.Fence, held)
}
