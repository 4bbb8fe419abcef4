package rejoin

import (
	"maps"
	"slices"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A Ballot holds back the votes for a candidate, its own included, until they
// are enough. The zero value is an empty ballot.
//
// The larger quorum allows for one lost disk at a time, but a paused candidate
// could gather votes from before one loss and after the next. So short of a
// trusted majority there is a recount: after the last vote has come, the voters
// must say that they still remember theirs. Then all did at one instant.
type Ballot struct {
	term    uint64
	votes   map[cluster.ReplicaID]vote
	round   uint64 // of the recount; each vote begins another
	opposed bool
}

type vote struct {
	doubt      message.Doubt
	reaffirmed uint64 // in this round
	witness    bool   // it then witnessed the term's first entry
	stale      bool   // the voter is proved to have forgotten, though it did not say so
}

// counted returns the doubt with which the vote counts.
func (v vote) counted() message.Doubt {
	if v.stale && !v.doubt.Trusted() && !v.doubt.Blank {
		return message.Doubt{Nonce: v.doubt.Nonce, Blank: true, OldCopy: true}
	}
	return v.doubt
}

// Cast records a voter's answer in term, which must be the candidate's.
func (b *Ballot) Cast(term uint64, voter cluster.ReplicaID, doubt message.Doubt, granted bool) {
	if term != b.term {
		*b = Ballot{term: term, votes: map[cluster.ReplicaID]vote{}}
	}
	if granted {
		b.votes[voter] = vote{doubt: doubt}
		b.round++
	} else {
		b.opposed = true
	}
}

// Has reports whether voter's vote is among those of the latest term.
func (b *Ballot) Has(voter cluster.ReplicaID) bool {
	_, ok := b.votes[voter]
	return ok
}

// Discard drops voter's vote, which came from a process that has since been replaced.
func (b *Ballot) Discard(voter cluster.ReplicaID) { delete(b.votes, voter) }

// CountAsBlank makes the vote that voter has cast in doubt count as that of a blank replica.
func (b *Ballot) CountAsBlank(voter cluster.ReplicaID) {
	if v, ok := b.votes[voter]; ok {
		v.stale = true
		b.votes[voter] = v
	}
}

// Disprove strikes the proofs that fall short of fences.
func (b *Ballot) Disprove(fences message.Fences) {
	for _, id := range b.voters() {
		v := b.votes[id]
		v.doubt.Disprove(fences.Of(id))
		b.votes[id] = v
	}
}

// Fences returns the fences that the voters must know before they witness the term's first entry.
func (b *Ballot) Fences(members cluster.Members) (f message.Fences) {
	at := message.EntryID{Term: b.term}
	if b.fencesAll(members) {
		return message.Fences{All: at}
	}
	for _, id := range b.unproved() {
		f.Own = append(f.Own, message.OwnFence{Replica: id, At: at})
	}
	return f
}

// fencesAll reports whether a voter may have forgotten fences that the winner cannot tell it.
func (b *Ballot) fencesAll(members cluster.Members) bool {
	return len(b.unproved()) > 0 && !Tally(members, b.cast(0)).knowsFences()
}

// unproved returns the voters that have started without a [Proof].
func (b *Ballot) unproved() []cluster.ReplicaID {
	return slices.DeleteFunc(b.voters(), func(id cluster.ReplicaID) bool { return !b.votes[id].counted().Unproved() })
}

// Recount returns the question for each voter, if nothing else stands in the way of winning term.
func (b *Ballot) Recount(term uint64, members cluster.Members, wait Wait) (questions []message.Recount) {
	if term == b.term && !b.warm(members) && b.enough(members, 0, wait) {
		for _, id := range b.voters() {
			questions = append(questions, message.Recount{To: id, Term: term, Round: b.round, Doubt: b.votes[id].doubt.WithoutProof()})
		}
	}
	return questions
}

// Reaffirm records that a voter has said yes to a recount.
func (b *Ballot) Reaffirm(yes *message.Reaffirm) {
	if v, ok := b.votes[yes.To]; ok && yes.Term == b.term && yes.Round == b.round {
		v.reaffirmed, v.witness = yes.Round, yes.Witness
		b.votes[yes.To] = v
	}
}

// Won returns the voters whose votes Raft may now count in term, if any.
func (b *Ballot) Won(term uint64, members cluster.Members, wait Wait) []cluster.ReplicaID {
	if term == b.term && (b.warm(members) || b.enough(members, b.round, wait)) {
		return b.voters()
	}
	return nil
}

// cast says who has voted, and with what doubt. Unless round is 0, only the votes that were reaffirmed in it count.
func (b *Ballot) cast(round uint64) func(cluster.ReplicaID) (message.Doubt, bool) {
	return func(id cluster.ReplicaID) (message.Doubt, bool) {
		v, ok := b.votes[id]
		return v.counted(), ok && v.reaffirmed >= round
	}
}

func (b *Ballot) warm(members cluster.Members) bool { return Tally(members, b.cast(0)).Warm() }

// Unanimous reports whether every voter has reaffirmed its vote in the last recount.
func (b *Ballot) Unanimous(members cluster.Members) bool {
	return Tally(members, b.cast(b.round)).All()
}

// A voter that refused may be the only one that remembers, so after a refusal no wait excuses it.
func (b *Ballot) enough(members cluster.Members, round uint64, wait Wait) bool {
	wait.Over = wait.Over && !b.opposed
	return wait.Enough(members, b.cast(round))
}

func (b *Ballot) voters() []cluster.ReplicaID { return slices.Sorted(maps.Keys(b.votes)) }
