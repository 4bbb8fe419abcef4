package origin

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/flow"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// Two later writes stand before the caught one. They are forwarded whole, with or without credit.
func TestAWriteThatWasCaughtUnreadIsCancelledIfNoRoundFits(t *testing.T) {
	for _, allowance := range []int{1, 1 << 20} {
		b := &busy{unheard: newUnheard(2, 3)}
		b.w.Network, b.write = b, b.writeFrom(1).Write
		b.Flush()
		b.w.Now.Running += max(unheardTimeout, leastBacklogTimeout)
		b.view.alive = b.w.Now.Running
		b.writes.answers(&message.Answers{Stream: b.writes.stream, Term: 2, Grant: flow.Grant{Allowance: allowance, Span: time.Millisecond}})
		b.commitAll()

		b.forwarded = nil
		b.writeFrom(1)
		b.writeFrom(1)
		b.Submit(&request.Request{Kind: request.Write, Write: b.write, ID: outcome.NewID(1, 3, 0), CaughtBy: 2, Source: 2, Owner: b.unheard})
		b.Flush()
		if f := b.forwarded; len(f) != 3 || f[1].Write.Kind() != command.Txn || f[2].Write.Kind() != command.Void {
			t.Errorf("with an allowance of %d, it forwarded %v", allowance, f)
		}
	}
}

func TestAWriteThatWasCaughtUnreadIsNotCancelledWithoutAQueue(t *testing.T) {
	b := &busy{unheard: newUnheard(2, 3)}
	b.w.Now.Running += 2 * max(unheardTimeout, leastBacklogTimeout)
	b.view.alive = b.w.Now.Running
	b.w.Network, b.write = b, b.writeFrom(1).Write
	b.Flush()
	b.commitAll()
	b.Submit(&request.Request{Kind: request.Write, Write: b.write, ID: outcome.NewID(1, 3, 0), CaughtBy: 2, Owner: b.unheard})
	b.Flush()
	if f := b.forwarded; len(f) != 2 || f[1].Write.Kind() != command.Txn {
		t.Errorf("it forwarded %v", f)
	}
}

func TestACaughtConfirmWithinItsClientsCreditIsNotCancelled(t *testing.T) {
	for _, c := range []struct {
		op       command.Op
		credited bool
		want     command.Kind
	}{{command.IfEqual, true, command.Txn}, {command.IfEqual, false, command.Void}, {command.IfAbsent, true, command.Void}} {
		write := command.NewTxn(nil, command.ReplySum).With(command.Step{Op: c.op, Key: []byte("seat")})
		b := &busy{unheard: newUnheard(2, 3)}
		b.w.Network, b.write = b, b.writeFrom(1).Write
		b.Flush()
		b.w.Now.Running += max(unheardTimeout, leastBacklogTimeout)
		b.view.alive = b.w.Now.Running
		b.writes.answers(&message.Answers{Stream: b.writes.stream, Term: 2, Grant: flow.Grant{Allowance: 1, Span: time.Millisecond}})
		b.commitAll()

		b.forwarded = nil
		b.writeFrom(1)
		b.Submit(&request.Request{Kind: request.Write, Write: write, ID: outcome.NewID(1, 3, 0), CaughtBy: 2, Credited: c.credited, Source: 2, Owner: b.unheard})
		b.Flush()
		if f := b.forwarded; len(f) != 2 || f[1].Write.Kind() != c.want {
			t.Errorf("%+v: it forwarded %v", c, f)
		}
	}
}
