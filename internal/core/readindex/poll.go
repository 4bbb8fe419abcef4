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
//
// A voter says so itself, or else its node says that nothing has changed since it last did. See [NodeChecks].
type Poll struct {
	open   []Round // oldest first
	voters []voter
	news   bool // the nodes' answers have done something since the last TakeNews
	retry  bool // a node has changed, so its voter can only answer a further round
}

// A Round is a round's number and an index that covers all that was committed when it began.
type Round struct {
	Number, Index uint64
	NodeCheck     uint64 // the first that is sent after it began; 0 if it has asked for none
}

type voter struct {
	replica cluster.ReplicaID
	acked   uint64 // the latest round

	node    cluster.NodeID
	edition uint64 // of that node's responders, in which the voter has said yes; or 0
}

// Open records a round that is about to be sent.
func (p *Poll) Open(r Round) {
	if len(p.open) == maxOpenRounds {
		p.open = slices.Delete(p.open, 0, 1)
	}
	p.open = append(p.open, r)
}

func (p *Poll) find(id cluster.ReplicaID) *voter {
	for i := range p.voters {
		if p.voters[i].replica == id {
			return &p.voters[i]
		}
	}
	return nil
}

// Ack records that a voter has answered the given round, and with it all earlier ones.
// If edition is not 0, the answer was made from that edition of node's responders.
func (p *Poll) Ack(id cluster.ReplicaID, round uint64, node cluster.NodeID, edition uint64) {
	v := p.find(id)
	if v == nil {
		p.voters = append(p.voters, voter{replica: id})
		v = &p.voters[len(p.voters)-1]
	}
	if round >= v.acked {
		v.acked, v.node, v.edition = round, node, edition
	}
}

// NodeSpeaksFor reports whether a voter's node can answer in its place.
func (p *Poll) NodeSpeaksFor(id cluster.ReplicaID) bool {
	v := p.find(id)
	return v != nil && v.edition != 0
}

// ForgetEditions has every voter asked by itself again. Call it when a check would no longer be what they have said yes to.
func (p *Poll) ForgetEditions() {
	for i := range p.voters {
		p.voters[i].edition = 0
	}
}

// AwaitsNodes reports whether the latest round is open, and has asked for a node check.
func (p *Poll) AwaitsNodes() bool { return len(p.open) > 0 && p.open[len(p.open)-1].NodeCheck != 0 }

// HearNodes takes the nodes' answers for those of their voters. It reports whether, since the
// last [Poll.TakeNews], they have confirmed a round or called for another.
func (p *Poll) HearNodes(checks *NodeChecks, members *cluster.Members) (news bool) {
	if !p.news && p.takeAnswers(checks) {
		p.news = p.retry || p.oldestConfirmed(*members)
	}
	return p.news
}

func (p *Poll) takeAnswers(checks *NodeChecks) (changed bool) {
	checks.mu.Lock()
	defer checks.mu.Unlock()
	for i := range p.voters {
		v := &p.voters[i]
		if v.edition == 0 {
			continue
		}
		answer := checks.peer(v.node)
		for _, r := range p.open {
			switch {
			case r.NodeCheck == 0 || answer.number < r.NodeCheck || r.Number <= v.acked:
			case answer.edition == v.edition:
				v.acked, changed = r.Number, true
			default:
				v.edition, p.retry, changed = 0, true, true
			}
		}
	}
	return changed
}

// TakeNews takes the latest answers too, and reports whether the open rounds may never be confirmed.
func (p *Poll) TakeNews(checks *NodeChecks) (retry bool) {
	p.takeAnswers(checks)
	retry, p.retry, p.news = p.retry, false, false
	return retry
}

func (p *Poll) oldestConfirmed(members cluster.Members) bool {
	if len(p.open) == 0 {
		return false
	}
	answered := func(m cluster.Member) bool {
		v := p.find(m.Replica)
		return v != nil && v.acked >= p.open[0].Number
	}
	return members.Count(answered) >= members.Majority()
}

// Confirmed removes and returns the oldest open round, if that is confirmed.
func (p *Poll) Confirmed(members cluster.Members) (Round, bool) {
	if !p.oldestConfirmed(members) {
		return Round{}, false
	}
	r := p.open[0]
	p.open = slices.Delete(p.open, 0, 1)
	return r, true
}

// Forget drops the answers of a replica that has been removed.
func (p *Poll) Forget(id cluster.ReplicaID) {
	p.voters = slices.DeleteFunc(p.voters, func(v voter) bool { return v.replica == id })
}
