package api

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/flow"
	"github.com/tallyhoe/verdict/internal/model/request"
)

func TestANewLeaderTakesAsLargeABacklogAsItsGroupHasBeenServing(t *testing.T) {
	for served, want := range map[int]decision{0: shed, 10_000: shed, 20_000: take} {
		s := &Server{}
		s.started = time.Now()
		s.gate.setUp(flow.Trust)
		s.TakeOver(flow.WriteCost(served, 0))
		in := intake{gate: &s.gate, clientKeeps: true, outstanding: flow.WriteCost(20_000, 0)}
		if got := in.decide(0, &request.Request{Kind: request.Write, FailFast: true}, 0); got != want {
			t.Errorf("after %d writes, the decision is %d, want %d", served, got, want)
		}
	}
}
