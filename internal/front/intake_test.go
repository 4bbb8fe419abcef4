package front

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/flow"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

func TestInputThatWaitsForALoopShortensTheSpan(t *testing.T) {
	for unread, want := range map[time.Duration]bool{5 * time.Millisecond: false, 150 * time.Millisecond: true} {
		in := intake{gate: new(Gate), clientKeeps: true, unread: unread}
		in.gate.SetUp(flow.Trust)
		in.gate.writeTime.Store(int64(time.Millisecond))
		write := &request.Request{Kind: request.Write, Outcome: outcome.Outcome{Status: outcome.Committed}}
		for now := time.Millisecond; now < time.Second; now += time.Millisecond {
			in.outstanding += write.Cost()
			in.finish(now, 20*time.Millisecond, write, write.Cost())
			in.post(now)
		}
		if grant := in.gate.grant(); (grant.Span < 75*time.Millisecond) != want {
			t.Errorf("with input unread for %v, the span is %v", unread, grant.Span)
		}
	}
}
