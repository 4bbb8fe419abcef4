package front

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/command"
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

func TestAFullNodeTakesConfirmsUpToTheOverdraft(t *testing.T) {
	in := intake{gate: new(Gate), clientKeeps: true, outstanding: flow.MostOverdraft - 1}
	in.gate.SetUp(flow.Trust)
	in.gate.outstanding.Store(1 << 30)
	in.gate.senders.Store(470)
	write := func(op command.Op) command.Write {
		return command.NewTxn(nil, command.ReplySum).With(command.Step{Op: op, Key: []byte("seat")})
	}
	hold := &request.Request{Kind: request.Write, FailFast: true, Write: write(command.IfAbsent)}
	confirm := &request.Request{Kind: request.Write, FailFast: true, Write: write(command.IfEqual)}
	if h, c := in.decide(0, hold, 0), in.decide(0, confirm, 0); h != shed || c != take {
		t.Errorf("the decisions are %d on a hold and %d on a confirm", h, c)
	}
	in.outstanding++
	if in.decide(0, confirm, 0) != shed {
		t.Error("there is no end to the confirms that are taken")
	}
}
