package api

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/flow"
	"github.com/tallyhoe/verdict/internal/model/request"
)

func TestANewLeaderTakesABacklogUnlessRequestsQueue(t *testing.T) {
	const self, other = 1, 2
	for _, c := range []struct {
		story       string
		winner      cluster.NodeID
		stay, after time.Duration
		want        decision
	}{
		{"it has just won", self, time.Millisecond, 0, take},
		{"another has won", other, time.Millisecond, 0, shed},
		{"it won long ago, and has been idle since", self, time.Millisecond, time.Hour, shed},
		{"it was overloaded already", self, time.Second, 0, shed},
	} {
		s := new(Server)
		s.self, s.started = self, time.Now()
		s.gate.setUp(flow.Trust)
		var served flow.Sample
		served.Add(1, c.stay, false)
		s.gate.observe(time.Second, served, new(int64), false)
		for _, leader := range []cluster.NodeID{0, c.winner} {
			s.adopt(&cluster.Map{Groups: []cluster.Group{{Leader: leader}}, Settings: cluster.Settings{ElectionTimeout: 200 * time.Millisecond}})
		}
		in := intake{gate: &s.gate, clientKeeps: true, outstanding: flow.WriteCost(21_000, 0)}
		if got := in.decide(c.after, &request.Request{Kind: request.Write, FailFast: true}, 0); got != c.want {
			t.Errorf("%s: the decision is %d, want %d", c.story, got, c.want)
		}
	}
}
