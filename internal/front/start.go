package front

import (
	"github.com/tallyhoe/verdict/internal/front/wording"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

// admit makes k the connection's next call.
func (p *Pipeline) admit(k *Call) {
	k.Style, k.command = p.Style, p.Command
	k.MinusZero = k.MinusZero && p.tagged
	p.add(k)
}

// Start admits a call that has requests, and runs it when its slot allows.
func (p *Pipeline) Start(k *Call) {
	if k.waiter != nil {
		p.startWaiter(k)
		return
	}
	k.command = p.Command
	if p.tagged {
		k.Slot = NoSlot
	}
	next := p.awaitTurn(k)
	if next == shed {
		p.refuseForLoad(k)
		p.answer(k)
		return
	}
	if r := k.Request(); r.Plain() && p.leftDuringWait() {
		r.Lease.Sent = lease.Past
	}
	if k.Values > 0 {
		k.Request().Query.SetLimit(k.Reserve)
		if p.Account.Held == 0 {
			p.overcommit(k)
		}
	}
	p.admit(k)
	if next == wait {
		p.deferrals.add(k)
		return
	}
	p.charge(k, next)
	if !p.launch(k) && !p.slots.hasRoom() {
		p.driver.Await(p.slots.hasRoom)
	}
}

// launch runs a call that has its credit, or queues it on its slot.
func (p *Pipeline) launch(k *Call) (runs bool) {
	if p.tagged {
		p.noteStart(k)
	}
	runs = k.Slot == NoSlot || p.slots.enter(k)
	if runs {
		p.run(round{head: k, n: 1})
	}
	return runs
}

// answer admits a call whose reply is already in its buffer.
func (p *Pipeline) answer(k *Call) {
	p.admit(k)
	k.state = answered
	p.settle(k)
}

// Barrier waits for every call so far. Around a command that has no one slot,
// it keeps an ordinary connection's order.
func (p *Pipeline) Barrier() {
	if !p.tagged && p.calls > 0 {
		p.driver.Await(func() bool { return p.calls == 0 })
	}
}

// AwaitSlot is a [Pipeline.Barrier] for the calls on one slot.
func (p *Pipeline) AwaitSlot(slot int) {
	if idle := func() bool { return p.slots.queues.get(slot).head == nil }; !p.tagged && !idle() {
		p.driver.Await(idle)
	}
}

// Reply answers a command in which the cluster has no part.
func (p *Pipeline) Reply(encode func(dst []byte) []byte) {
	k := p.NewCall(0, BufferForm)
	k.Buf = encode(k.Buf)
	p.answer(k)
}

// StartAside admits a call that the driver runs by itself, and ends with [call.Finished].
func (p *Pipeline) StartAside(k *Call) {
	k.state = running
	p.admit(k)
}

// ReplyFailure answers a command with an error.
func (p *Pipeline) ReplyFailure(err syntax.Failure) {
	p.Reply(func(dst []byte) []byte { return wording.AppendFailure(dst, err) })
}
