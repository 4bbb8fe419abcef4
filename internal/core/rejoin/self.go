package rejoin

import (
	"errors"
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// Self is a replica's own part in rejoining: how far its present start may be believed. The leader's part is its [Gate].
//
// Invariant: the doubt does not end while the log falls short of witnessed.
type Self struct {
	w     *world.World
	group cluster.GroupID
	id    cluster.ReplicaID

	nonce     uint64 // names this start
	doubt     message.Doubt
	witnessed message.EntryID // the latest barrier heard of while in doubt
	proof     Proof           // the replica's part of its node's sync mark
	clocks    clocks
	stalled   time.Duration // see [Self.Stalled]
}

// NewSelf returns the doubt about a replica that starts from saved.
func NewSelf(w *world.World, saved disk.Saved) Self {
	s := Self{w: w, group: saved.Group, id: saved.State.Replica, nonce: w.Nonce(), clocks: clocks{disputed: world.Never}}
	s.doubt = message.Doubt{Nonce: s.nonce, Blank: saved.State.Blank, OldCopy: saved.State.Stale}
	if saved.Proof.Replica != s.id || saved.State.Blank {
		saved.Proof = disk.Proof{}
	}
	s.proof = NewProof(s.id, saved.Proof)
	s.clocks.origin, s.clocks.withheld = saved.Proof.Withheld, saved.Proof.Withheld != 0
	s.SaveProof()
	return s
}

// Nonce names the present start, also once it is trusted.
func (s *Self) Nonce() uint64 { return s.nonce }

// Trusted reports whether the replica has rejoined.
func (s *Self) Trusted() bool { return s.doubt.Trusted() }

// Doubt returns the doubt, without regard to the sync mark.
func (s *Self) Doubt() message.Doubt { return s.doubt }

// StatedDoubt returns the doubt as peers are told it now.
func (s *Self) StatedDoubt() message.Doubt { return s.WithProof(s.doubt) }

// WithProof adds to doubt what the sync mark says now.
func (s *Self) WithProof(doubt message.Doubt) message.Doubt {
	doubt.Proved = s.Proved()
	if doubt.Proved {
		doubt.ProvedTo = s.proof.trusted
	}
	return doubt
}

// MayBeCurrent reports whether the replica is in doubt, but may hold all that it has acknowledged.
func (s *Self) MayBeCurrent() bool { return s.doubt.Restarted() && !s.doubt.Blank }

// Witnessed returns the latest barrier that the replica has heard of while in doubt.
func (s *Self) Witnessed() message.EntryID { return s.witnessed }

// Witness takes note of the barrier that a leader names. The replica's replies
// say so, and the leader may then go on without waiting for it to catch up.
func (s *Self) Witness(barrier message.EntryID) {
	if !s.doubt.Trusted() && barrier.After(s.witnessed) {
		s.witnessed = barrier
	}
}

// Admit ends the doubt, if nonce names the present start and the log, which ends at last, is long enough.
// A blank replica stays in doubt, and is told to store that it is blank no longer. It then calls [Self.Filled].
func (s *Self) Admit(nonce uint64, last message.EntryID) (store bool) {
	if s.doubt.Trusted() || nonce != s.nonce || s.witnessed.After(last) {
		return false
	}
	if !s.doubt.Blank {
		s.doubt = message.Doubt{}
	}
	return s.doubt.Blank
}

// Filled says that the disk no longer calls the replica blank.
func (s *Self) Filled() { s.doubt.Blank, s.doubt.OldCopy = false, false }

// MarkOldCopy makes the replica count as blank, because its disk is proved to be an old copy.
func (s *Self) MarkOldCopy() { s.doubt.Blank, s.doubt.OldCopy, s.doubt.Vouched = true, true, false }

// GiveUpTrust does what a restart and an operator's word would do. The log must be durable, as after a restart.
func (s *Self) GiveUpTrust() {
	s.w.Mark("rejoin.trust-given-up")
	s.nonce, s.witnessed = s.w.Nonce(), message.EntryID{}
	s.doubt = message.Doubt{Nonce: s.nonce, Vouched: true, StayedUp: true}
}

// Vouch takes an operator's word that the disk from which the named start began
// was current. The replica stays in doubt, because it may have witnessed a barrier
// that it lacks, but a bare majority of such replicas may elect and rejoin.
func (s *Self) Vouch(nonce uint64) error {
	switch {
	case s.doubt.Trusted():
	case nonce != s.nonce:
		return errors.New("the node has restarted since the plan was made; make a new one")
	case s.doubt.Blank:
		return errors.New("the replica started from an empty, damaged or old disk")
	default:
		s.w.Mark("rejoin.vouched")
		s.MarkCurrent()
	}
	return nil
}

// MarkCurrent says that the disk from which this start began is known to be current.
func (s *Self) MarkCurrent() { s.doubt.Vouched = true }

// Proved reports whether the sync mark speaks for this start.
func (s *Self) Proved() bool { return s.MayBeCurrent() && s.proof.Holds() && !s.clocks.withheld }

// Fences returns the latest fences that the replica has heard of.
func (s *Self) Fences() message.Fences { return s.proof.fences }

// RaiseFences is [Proof.Raise]. If a fence has risen, call SaveProof before anything is sent.
func (s *Self) RaiseFences(fences message.Fences) bool { return s.proof.Raise(fences) }

// RenewProof lets the sync mark speak for a replica that is trusted.
func (s *Self) RenewProof(last message.EntryID) {
	if s.doubt.Trusted() {
		s.withhold(false)
	}
	if s.doubt.Trusted() && s.proof.Renew(last) {
		s.SaveProof()
	}
}

// SaveProof writes the proof to the sync mark.
func (s *Self) SaveProof() {
	saved := s.proof.Saved()
	if s.clocks.withheld { // the clock may have been set by the next start
		saved.Withheld = s.clocks.origin
	}
	s.w.Disk.SetProof(s.group, saved)
}
