package front

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/flow"
)

func TestANodeIsABottleneckIfMostClientsWaitOnTheWay(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name                 string
		clients, complaining int
		stay, round          time.Duration
		want                 bool
	}{
		{"a full link", 20, 15, 5 * ms, 400 * ms, true},
		{"an overloaded node", 20, 20, 100 * ms, 200 * ms, false},
		{"some slow clients", 40, 15, 5 * ms, 400 * ms, false},
		{"a few clients", 4, 4, 5 * ms, 400 * ms, false},
	} {
		env, now := new(Shared), time.Hour
		env.SetUp(Options{Clock: func() time.Duration { return now }}, 0)
		for i := range c.clients {
			var served flow.Sample
			served.Add(1, c.stay, true)
			env.Gate.observe(now, served, new(int64), false)
			if p := (&Pipeline{env: env, Now: now}); i < c.complaining {
				p.HearBacklog(c.round)
				p.HearBacklog(c.round) // each counts once
			}
		}
		if now += complaintPeriod; env.Bottleneck() != c.want {
			t.Errorf("%s: the node is a bottleneck: %v", c.name, !c.want)
		}
		if now += complaintPeriod; env.Bottleneck() {
			t.Errorf("%s: it still is when the complaints have ended", c.name)
		}
	}
}
