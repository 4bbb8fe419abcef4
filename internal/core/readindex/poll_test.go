package readindex

import (
	"sync"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestOnlyAFreshAnswerInTheVotersEditionConfirmsARound(t *testing.T) {
	const nonce, edition = 7, 40
	members := cluster.Founders([]cluster.NodeID{1, 2, 3})
	self, voter := members.List[0], members.List[1]
	for _, c := range []struct {
		what                   string
		from                   cluster.NodeID
		nonce, number, edition uint64
		forget                 bool
		confirms, retries      bool
	}{
		{"the answer", 2, nonce, 2, edition, false, true, false},
		{"one to an earlier check", 2, nonce, 1, edition, false, false, false},
		{"one to an earlier start", 2, nonce + 1, 2, edition, false, false, false},
		{"another node's", 3, nonce, 2, edition, false, false, false},
		{"one in another edition", 2, nonce, 2, edition + 1, false, false, true},
		{"one in a forgotten edition", 2, nonce, 2, edition, true, false, false},
	} {
		var p Poll
		checks := NewNodeChecks(new(sync.Mutex), nonce)
		checks.Ask([]cluster.NodeID{2})
		checks.Send(func(cluster.NodeID, message.Body) {})
		p.Ack(voter.Replica, 1, voter.Node, edition)
		p.Ack(self.Replica, 2, 0, 0)
		p.Open(Round{Number: 2, NodeCheck: checks.Ask([]cluster.NodeID{2})})
		if c.forget {
			p.ForgetEditions()
		}

		checks.Receive(c.from, &message.NodeCheckResp{NodeCheck: message.NodeCheck{Nonce: c.nonce, Number: c.number}, Edition: c.edition})
		news, retries := p.HearNodes(checks, &members), p.TakeNews(checks)
		_, confirms := p.Confirmed(members)
		if confirms != c.confirms || retries != c.retries || news != (confirms || retries) {
			t.Errorf("%s: it confirms: %v; it calls for another round: %v; it is news: %v", c.what, confirms, retries, news)
		}
	}
}
