package readindex

import (
	"sync"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A start numbers its checks anew, so a late answer to an earlier start's may have any number.
func TestOnlyAnAnswerToThisStartConfirmsARound(t *testing.T) {
	const nonce, edition = 7, 40
	members := cluster.Members{List: []cluster.Member{{Replica: 1, Node: 1}, {Replica: 2, Node: 2}, {Replica: 3, Node: 3}}}
	checks := NewNodeChecks(new(sync.Mutex), nonce)
	var p Poll
	p.Ack(2, 1, 2, edition)
	p.Ack(1, 2, 0, 0)
	number := checks.Ask([]cluster.NodeID{2})
	p.Open(Round{Number: 2, NodeCheck: number})

	for _, answered := range []message.NodeCheck{{Nonce: nonce + 1, Number: number + 5}, {Nonce: nonce, Number: number}} {
		checks.Receive(2, &message.NodeCheckResp{NodeCheck: answered, Edition: edition})
		p.HearNodes(checks, &members)
		if _, confirmed := p.Confirmed(members); confirmed != (answered.Nonce == nonce) {
			t.Errorf("after the answer to %+v, confirmed is %v", answered, confirmed)
		}
	}
}
