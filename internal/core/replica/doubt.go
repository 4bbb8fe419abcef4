package replica

import (
	"github.com/tallyhoe/verdict/internal/core/message"
)

// This file connects a replica's [rejoin.Self] to its log, its disk and its elections.

// witness is [rejoin.Self.Witness], once a restart would keep the incarnations that came with the barrier.
func (r *Replica) witness(barrier message.EntryID) {
	if !r.self.Trusted() && r.incarnationsDurable() {
		r.self.Witness(barrier)
	}
}

// trust ends the doubt about this replica, if nonce names its present start. An
// admission that comes too soon is repeated.
func (r *Replica) trust(nonce uint64) {
	doubted := !r.self.Trusted()
	store := r.self.Admit(nonce, r.log.last())
	if r.self.Trusted() {
		r.interrupted = nil
	}
	if doubted && r.self.Trusted() && r.leader.id != 0 && r.lead == nil && !r.sm.Members.IsVoter(r.id) {
		r.sendRaft(r.heartbeatReply()) // until the leader hears of it, it refuses to promote this learner
	}
	if store && r.state.Blank {
		// The disk must say so first, or a restart would make a blank of a voter that others count on.
		r.state.Blank, r.state.Stale = false, false
		r.persist(nil)
		r.writes.writes[len(r.writes.writes)-1].rejoins = true
		r.w.Log.Info("replica has caught up from nothing", "group", r.group, "replica", r.id)
	}
}

// shouldGiveUpTrust reports whether this replica's next vote should be cast in doubt. With every voter
// present and no trusted majority, its trust is of no use. And only a voter in doubt can be a witness.
// The candidate's word for that will do, since a wrong one only makes this replica rejoin.
func (r *Replica) shouldGiveUpTrust(saidAllCold bool) bool {
	return r.self.Trusted() && r.election != nil && (saidAllCold || r.allCold())
}

func (r *Replica) allCold() bool {
	return r.election != nil && r.election.AllCold(r.standing(), r.electorate())
}

// Vouch is [rejoin.Self.Vouch].
func (r *Replica) Vouch(nonce uint64) error { return r.self.Vouch(nonce) }
