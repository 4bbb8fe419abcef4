package front

import (
	"container/list"
	"time"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// A command without credit usually stops its reader. But the input behind it may hold one that must not wait: a
// confirm, or a write whose verdict is due. If the connection has given reason to expect that, the command is deferred
// instead, and the reader goes on. See journal/277-reading-past-a-command-that-waits.md.
//
// Invariants:
//  1. On an ordinary connection, no call passes a deferred one of its slot.
//  2. Only a call that goes first, or needs no credit, passes any deferred one. So the oldest waits only for calls that run.

const (
	// mostDeferred bounds the bytes that a connection defers for the sake of confirms: about 18,000 holds.
	mostDeferred = 16 << 20

	// searchEvery spaces the searches for deferred writes that an election has caught.
	searchEvery = 10 * time.Millisecond
)

// deferrals is the calls that have been admitted, and wait for credit.
type deferrals struct {
	calls  list.List
	bySlot map[int]deferredOnSlot
	bytes  int

	expectsFirst bool // the connection has sent a write that goes first
	searched     time.Duration
}

// deferredOnSlot is a chain by nextInSlot.
type deferredOnSlot struct{ head, tail *Call }

// goesFirst reports whether r is a confirm, a release, a cancellation or a resend.
func (p *Pipeline) goesFirst(r *request.Request, resent bool) bool {
	first := r.Kind == request.Write && !p.intake.clientKeeps && (resent || r.Write.Kind() == command.Void || r.Write.EndsHold())
	p.deferrals.expectsFirst = p.deferrals.expectsFirst || first
	return first
}

// mayDefer reports whether the command that is being executed may be deferred. A script may not, since its connection's dates decide whether it is caught.
func (p *Pipeline) mayDefer() bool {
	wanted := p.deferrals.expectsFirst && p.deferrals.bytes < mostDeferred || p.mayHideCaught()
	return wanted && !p.Command.IsScript && !p.intake.clientKeeps && !p.intake.resending(p.Now) && p.Account.Fits(0, forDeferring)
}

// isBehindDeferred reports whether a new call must wait for the deferred ones, though it could have credit.
func (p *Pipeline) isBehindDeferred(k *Call, next decision) bool {
	if p.deferrals.calls.Len() == 0 {
		return false
	}
	_, onSlot := p.deferrals.bySlot[k.Slot]
	r := k.Request()
	return onSlot || next == take && !k.first && !r.FailFast && r.Kind != request.Fate
}

func (q *deferrals) add(k *Call) {
	k.deferred, q.bytes = q.calls.PushBack(k), q.bytes+k.cost
	if k.Slot == NoSlot {
		return
	}
	if q.bySlot == nil {
		q.bySlot = map[int]deferredOnSlot{}
	}
	chain, exists := q.bySlot[k.Slot]
	if exists {
		chain.tail.nextInSlot, chain.tail = k, k
	} else {
		chain = deferredOnSlot{k, k}
	}
	q.bySlot[k.Slot] = chain
}

// remove takes out the oldest call of some slot, and returns the next of that slot, or nil.
func (q *deferrals) remove(k *Call) (next *Call) {
	q.calls.Remove(k.deferred)
	next, k.deferred, k.nextInSlot, q.bytes = k.nextInSlot, nil, nil, q.bytes-k.cost
	if next == nil {
		delete(q.bySlot, k.Slot)
	} else {
		q.bySlot[k.Slot] = deferredOnSlot{next, q.bySlot[k.Slot].tail}
	}
	return next
}

// startDeferred starts the deferred calls that need wait no longer.
func (p *Pipeline) startDeferred() {
	q := &p.deferrals
	for q.calls.Len() > 0 && p.slots.hasRoom() && p.tryDeferred(q.calls.Front().Value.(*Call)) {
	}
	if q.calls.Len() == 0 {
		return
	}
	p.recheckSoon()
	if !p.tagged || !p.electionIsRecent() || p.Now-q.searched < searchEvery {
		return
	}
	q.searched = p.Now
	for e := q.calls.Front(); e != nil; {
		k := e.Value.(*Call)
		if e = e.Next(); p.isCaught(k) {
			p.tryDeferred(k)
		}
	}
}

// tryDeferred starts k if it may, and then those of its slot that go first and have waited only for it. It reports whether it started k.
func (p *Pipeline) tryDeferred(k *Call) (started bool) {
	for ; k != nil && (!started || k.first); started = true {
		next := p.judge(k)
		if next == wait {
			break
		}
		behind := p.deferrals.remove(k)
		k.read, k.admitted = p.Now, p.Now // as if it had been unread
		if next == shed {
			p.refuseForLoad(k)
			k.state = answered
			p.settle(k)
		} else {
			p.charge(k, next)
			p.launch(k)
		}
		k = behind
	}
	return started
}
