package replica

import (
	"errors"

	"github.com/tallyhoe/verdict/internal/core/message"
)

// This file is a restarted replica's own part in rejoining. The leader's is its gate.

// witness takes note of the barrier that a leader names. The replica's replies
// say so, and the leader may then go on without waiting for it to catch up.
func (r *Replica) witness(barrier message.EntryID) {
	if !r.doubt.Trusted() && barrier.After(r.witnessed) && r.incarnationsDurable() {
		r.witnessed = barrier
	}
}

// trust ends the doubt about this replica, if nonce names its present start. An
// admission that comes too soon is repeated.
func (r *Replica) trust(nonce uint64) {
	if r.doubt.Trusted() || nonce != r.nonce || r.witnessed.After(r.log.last()) {
		return
	}
	switch {
	case !r.doubt.Blank:
		r.doubt = message.Doubt{}
	case r.state.Blank:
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
	_, writing := r.writes.oldest()
	return r.doubt.Trusted() && !writing && r.field != nil && (saidAllCold || r.allCold())
}

func (r *Replica) allCold() bool {
	return r.field != nil && r.field.AllCold(r.standing(), r.electorate())
}

// giveUpTrust does what a restart and an operator's word would do. The log must be durable, as after a restart.
func (r *Replica) giveUpTrust() {
	r.w.Mark("rejoin.trust-given-up")
	r.nonce, r.witnessed = r.w.Nonce(), message.EntryID{}
	r.doubt = message.Doubt{Nonce: r.nonce, Vouched: true, StayedUp: true}
}

// Vouch takes an operator's word that the disk from which the named start began
// was current. The replica stays in doubt, because it may have witnessed a barrier
// that it lacks, but a bare majority of such replicas may elect and rejoin.
func (r *Replica) Vouch(nonce uint64) error {
	switch {
	case r.doubt.Trusted():
	case nonce != r.nonce:
		return errors.New("the node has restarted since the plan was made; make a new one")
	case r.doubt.Blank:
		return errors.New("the replica started from an empty, damaged or old disk")
	default:
		r.w.Mark("rejoin.vouched")
		r.doubt.Vouched = true
	}
	return nil
}
