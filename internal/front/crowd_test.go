package front

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/flow"
)

func TestAClientIsToldOfACrowdAndItsRepliesThenGather(t *testing.T) {
	p := &Pipeline{env: new(Shared), tagged: true, calls: 40}
	p.env.SetUp(Options{}, 0)
	p.env.Gate.SetUp(flow.Trust)
	p.Account.budget, p.intake.gate = &p.env.Budget, &p.env.Gate
	p.KeepCredit(true)

	now := time.Hour
	told := func(clients int) string {
		now += 3 * senderPeriod
		for range clients {
			var served flow.Sample
			served.Add(1, time.Millisecond, false)
			p.env.Gate.observe(now, served, new(int64), false)
		}
		before := len(p.buffer())
		p.pushClients()
		return string(p.buffer()[before:])
	}
	for _, step := range []struct {
		clients int
		push    []byte
		gathers bool
	}{
		{fewClients - 1, nil, false},
		{100, appendPush(nil, "clients", 64), true},
		{127, nil, true},
		{1, appendPush(nil, "clients", 32), true}, // the crowd fades
	} {
		if got := told(step.clients); got != string(step.push) || p.GathersReplies() != step.gathers {
			t.Errorf("among %d clients, the push is %q, and replies gather: %v", step.clients, got, p.GathersReplies())
		}
	}
	if p.calls = 1; p.GathersReplies() {
		t.Error("a lone reply waits")
	}
}
