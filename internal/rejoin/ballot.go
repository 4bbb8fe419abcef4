package rejoin

import (
	"maps"
	"slices"

	"github.com/tallyhoe/verdict/internal/cluster"
	"github.com/tallyhoe/verdict/internal/message"
)

// A Ballot holds back the votes for a candidate, its own included, until they
// are enough. The zero value is an empty ballot.
type Ballot struct {
	term    uint64
	votes   map[cluster.ReplicaID]message.Doubt
	opposed bool
}

// Cast records a voter's answer in term, which must be the candidate's.
func (b *Ballot) Cast(term uint64, voter cluster.ReplicaID, doubt message.Doubt, granted bool) {
	if term != b.term {
		*b = Ballot{term: term, votes: map[cluster.ReplicaID]message.Doubt{}}
	}
	if granted {
		b.votes[voter] = doubt
	} else {
		b.opposed = true
	}
}

// Won returns the voters whose votes Raft may now count in term, if any. A voter that
// refused may be the only one that remembers, so after a refusal no wait excuses it.
func (b *Ballot) Won(term uint64, members cluster.Members, waited bool) []cluster.ReplicaID {
	count := Tally(members, func(id cluster.ReplicaID) (message.Doubt, bool) {
		doubt, ok := b.votes[id]
		return doubt, ok
	})
	if term != b.term || !count.Enough(waited && !b.opposed) {
		return nil
	}
	return b.voters()
}

func (b *Ballot) voters() []cluster.ReplicaID { return slices.Sorted(maps.Keys(b.votes)) }
