package replica

import (
	"github.com/tallyhoe/verdict/internal/core/message"
)

// This file keeps the group's fence, which ends the proofs of sync marks.
// Package rejoin has the rule, at [rejoin.Proof].

// hearFence takes in the fence on a message, and discounts its sender's proof if that was judged by an earlier one.
func (r *Replica) hearFence(fence message.EntryID, sender *message.Doubt) {
	r.raiseFence(fence)
	sender.Proved = sender.Proved && fence == r.self.Fence()
}

// checkProofAgainst gives up the proof if a peer's clock is far ahead.
func (r *Replica) checkProofAgainst(wall int64) {
	if fence, ends := r.self.CheckClock(wall); ends {
		r.raiseFence(fence)
	}
}

func (r *Replica) raiseFence(fence message.EntryID) {
	if !r.self.RaiseFence(fence) {
		return
	}
	r.ballot.Disprove()
	if r.lead != nil {
		r.lead.gate.Disprove(r.log.last().Index + 1)
		r.adoptGatesFence()
	}
	r.self.SaveProof()
}

// adoptGatesFence must follow each change to the gate, before a barrier is sent.
func (r *Replica) adoptGatesFence() {
	if index := r.lead.gate.Fence(); index != 0 {
		r.raiseFence(message.EntryID{Term: r.state.Term, Index: index})
	}
}

// acksUnknownFence reports whether a reply acknowledges a fence that its sender has not heard of, as after a fetch.
// The leader's next append tells it.
func (r *Replica) acksUnknownFence(in *message.Raft) bool {
	held := message.EntryID{Term: r.state.Term, Index: in.Msg.GetIndex()}
	return isAck(in.Msg) && in.Fence != (message.EntryID{}) && r.lead.gate.HasFenceIn(in.Fence, held)
}
