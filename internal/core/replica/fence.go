package replica

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file keeps the group's fences, which end the proofs of sync marks.
// Package rejoin has the rule, at [rejoin.Proof].

// hearFences takes in the fences on a message, and discounts its sender's proof if this replica knows a later one for it.
func (r *Replica) hearFences(fences message.Fences, from cluster.ReplicaID, sender *message.Doubt) {
	r.raiseFences(fences)
	sender.Disprove(r.self.Fences().Of(from))
}

// checkClock withholds the proof if the peers' clocks are far ahead, and reports whether to take this peer's message.
func (r *Replica) checkClock(peer cluster.ReplicaID, doubt message.Doubt, wall int64) bool {
	fences, heard := r.self.CheckClock(peer, doubt, wall)
	r.raiseFences(fences)
	return heard
}

func (r *Replica) raiseFences(fences message.Fences) {
	if !r.self.RaiseFences(fences) {
		return
	}
	r.ballot.Disprove(r.self.Fences())
	if r.lead != nil {
		r.lead.gate.Disprove(r.self.Fences(), r.log.last().Index+1)
		r.adoptGatesFences()
	}
	r.self.SaveProof()
}

// adoptGatesFences must follow each change to the gate, before a barrier is sent.
func (r *Replica) adoptGatesFences() { r.raiseFences(r.lead.gate.Fences(r.state.Term)) }

// foldFences makes one fence of all, once that ends no member's proof. Messages are then shorter.
func (r *Replica) foldFences() {
	l, latest := r.lead, r.self.Fences().Latest()
	fallsShort := func(m cluster.Member) bool {
		match := l.peers.of(m.Replica).match
		return !l.peers.healthy(m.Replica) || match < l.first || latest.After(message.EntryID{Term: r.state.Term, Index: match})
	}
	if latest != r.self.Fences().All && !slices.ContainsFunc(r.sm.Members.List, fallsShort) {
		r.w.Mark("rejoin.fences-folded")
		r.raiseFences(message.Fences{All: latest})
	}
}

// acksUnknownFence reports whether a reply acknowledges a fence that its sender has not heard of, as after a fetch.
// The leader's next append tells it.
func (l *leadership) acksUnknownFence(in *message.Raft) bool {
	held := message.EntryID{Term: l.state.Term, Index: in.Msg.GetIndex()}
	return isAck(in.Msg) && l.gate.HasFenceIn(in.Fences, held)
}
