package readindex

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// maxOpenRounds bounds a Poll. Forgetting the oldest round loses nothing, since
// a later one serves its reads too.
const maxOpenRounds = 64

// A Poll is a leader's rounds in one term. A round is confirmed when a majority
// of voters has said, after it began, that it is still in that term: then no
// later leader had committed anything. The zero value has no rounds.
type Poll struct {
	open  []Round // oldest first
	acked map[cluster.ReplicaID]uint64
}

// A Round is a round's number and an index that covers all that was committed when it began.
type Round struct{ Number, Index uint64 }

// Open records a round that is about to be sent.
func (p *Poll) Open(r Round) {
	if len(p.open) == maxOpenRounds {
		p.open = slices.Delete(p.open, 0, 1)
	}
	p.open = append(p.open, r)
}

// Ack records that voter has answered the given round, and with it all earlier ones.
func (p *Poll) Ack(voter cluster.ReplicaID, round uint64) {
	if p.acked == nil {
		p.acked = map[cluster.ReplicaID]uint64{}
	}
	p.acked[voter] = max(p.acked[voter], round)
}

// Confirmed removes and returns the oldest open round, if that is confirmed.
func (p *Poll) Confirmed(members cluster.Members) (Round, bool) {
	if len(p.open) == 0 {
		return Round{}, false
	}
	r := p.open[0]
	if members.Count(func(m cluster.Member) bool { return p.acked[m.Replica] >= r.Number }) < members.Majority() {
		return Round{}, false
	}
	p.open = slices.Delete(p.open, 0, 1)
	return r, true
}

// Forget drops the answers of a replica that has been removed.
func (p *Poll) Forget(id cluster.ReplicaID) { delete(p.acked, id) }
