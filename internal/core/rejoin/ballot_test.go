package rejoin

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func fiveVoters() (m cluster.Members) {
	for id := range cluster.ReplicaID(5) {
		m.List = append(m.List, cluster.Member{Replica: id + 1})
	}
	return m
}

func TestATrustedMajorityNeedsNoRecount(t *testing.T) {
	var b Ballot
	for id := range cluster.ReplicaID(3) {
		b.Cast(7, id+1, message.Doubt{}, true)
	}
	if asked, won := b.Recount(7, fiveVoters(), Wait{Over: true}), b.Won(7, fiveVoters(), Wait{}); asked != nil || len(won) != 3 {
		t.Errorf("asked %v, won by %v", asked, won)
	}
}

func TestOnlyAnswersFromAfterTheLastVoteCount(t *testing.T) {
	var b Ballot
	members := fiveVoters()
	for id := range cluster.ReplicaID(4) {
		b.Cast(7, id+1, message.Doubt{Nonce: 1}, true)
	}
	early := b.Recount(7, members, Wait{Over: true})
	for _, q := range early[:3] {
		b.Reaffirm(&message.Reaffirm{Recount: q})
	}

	b.Cast(7, 5, message.Doubt{Nonce: 1}, true)
	b.Reaffirm(&message.Reaffirm{Recount: early[3]})
	late := b.Recount(7, members, Wait{Over: true})
	for _, q := range late[1:] {
		if b.Won(7, members, Wait{Over: true}) != nil {
			t.Fatalf("won before %d was asked again", q.To)
		}
		b.Reaffirm(&message.Reaffirm{Recount: q})
	}
	if b.Won(7, members, Wait{Over: true}) == nil || b.Won(7, members, Wait{}) != nil {
		t.Error("four that reaffirm must be enough after the grace period, and only then")
	}
}

func TestTheVoteOfAReplacedProcessDoesNotCount(t *testing.T) {
	var b Ballot
	b.Cast(7, 1, message.Doubt{}, true)
	b.Cast(7, 2, message.Doubt{}, true)
	b.Discard(2)
	b.Cast(7, 3, message.Doubt{}, true)
	if won := b.Won(7, fiveVoters(), Wait{Over: true}); won != nil {
		t.Errorf("won by %v", won)
	}
}
