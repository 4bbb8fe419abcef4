package front

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/front/wording"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// A waiter is the state of a call that blocks, as its [syntax.Block] says. See journal/289-blocking-reads.md.
//
//	Start ─▶ probing ─▶ acting ─▶ its reply
//	           ▲ │        │
//	           │ ▼        │
//	          parked ◀────┘      until a key changes, or the time is up
//
// Invariants:
//  1. It is in its keys' lines from before its first request, so no change after that goes unnoticed.
//  2. It holds no credit, and while it is parked the cluster has nothing of it.
//  3. An empty reply is one that the cluster has given to a request that began after the wait was over.
//  4. A write with an ID is run exactly once, unless its client has gone, and its reply is final.
type waiter struct {
	*syntax.Block
	place
	stage stage
	until time.Duration   // or 0
	named bool            // it is a write with an ID
	first request.Request // the call's, as it was started
	probe request.Request

	empty       []byte // the latest such reply, encoded; nil until it has parked
	stopTimer   func()
	interrupted bool
	abandoned   bool // it is to end with errCrowdedOut
	last        bool // its latest look began after the wait was over
}

// A resumer has its call collected, though the call's own request has not finished.
type resumer struct{ *Call }

func (r resumer) Finished(*request.Request) { r.handBack() }

type stage uint8

const (
	probing stage = iota
	acting
	parked
)

const (
	waiterCost = 1 << 10 // bytes, and placeCost for each key
	placeCost  = 256

	// longestNamedWait is how long a write with an ID waits. The ID ages meanwhile, and an earlier copy may have a reply to give.
	longestNamedWait = 5 * time.Second

	// retryWait is the pause after a request that has failed.
	retryWait = 100 * time.Millisecond
)

const (
	errLeftWaiting syntax.Failure = "NOTREADY the connection ended while the command waited, so it was not executed"
	errCrowdedOut  syntax.Failure = "NOTREADY too much input came behind this command while it waited, so it was not executed; give it a connection of its own"
)

// Blocks makes k wait as its command and arguments ask, if they do. It comes before k is started.
func (k *Call) Blocks(cmd *syntax.Command, args [][]byte) {
	if cmd == nil || cmd.Blocks == nil {
		return
	}
	if b := cmd.Blocks(args); b != nil {
		k.waiter = &waiter{Block: b}
	}
}

// AwaitWaiters comes before each command. On an ordinary connection, none begins while an earlier one may block.
func (p *Pipeline) AwaitWaiters() {
	if len(p.waiters) > 0 {
		p.Barrier()
	}
}

// Waiters returns how many of the calls may block.
func (p *Pipeline) Waiters() int { return len(p.waiters) }

// InterruptWaiters ends the waits that have begun, as if their time were up.
func (p *Pipeline) InterruptWaiters() {
	for _, k := range p.waiters {
		k.waiter.interrupted = true
		p.env.lines.rouse(&k.waiter.place)
	}
}

// AbandonWaiters ends them with an error, since their client may have hung up unseen.
func (p *Pipeline) AbandonWaiters() {
	for _, k := range p.waiters {
		k.waiter.abandoned = true
	}
	p.InterruptWaiters()
}

// startWaiter is Start for a call that blocks.
func (p *Pipeline) startWaiter(k *Call) {
	p.Barrier()
	w, r := k.waiter, k.Request()
	keys := r.Write.Keys
	if r.Kind == request.Read {
		r.Query.SetLimit(k.Reserve)
		keys = r.Query.Keys
	}
	if w.Probe != nil {
		keys = w.Probe.Keys
	}
	if r.Plain() && p.leftDuringWait() {
		r.Lease.Sent = lease.Past
	}
	w.first, w.named = *r, !r.ID.IsZero()
	if w.Millis > 0 && w.Millis < 1<<40 {
		w.until = p.Now + time.Duration(w.Millis)*time.Millisecond
	}
	if retention := p.env.latest.Load().Settings.Retention; w.named {
		latest := p.Now + min(longestNamedWait, cmp.Or(retention/4, longestNamedWait))
		w.until = min(cmp.Or(w.until, latest), latest)
	}
	w.place = place{owner: resumer{k}, group: r.Group, mayStall: p.mayStall()}
	p.env.lines.join(&w.place, keys(), w.Line)
	k.Kept += waiterCost + placeCost*len(w.in) + 2*len(k.Buf) + len(w.Probe)
	if p.tagged {
		k.Slot = NoSlot
	} else {
		p.slots.enter(k)
	}
	p.admit(k)
	if len(p.waiters) == 0 {
		p.env.Blocked.Add(1)
	}
	p.waiters = append(p.waiters, k)
	p.look(k)
}

// look asks whether k has something to give.
func (p *Pipeline) look(k *Call) {
	w := k.waiter
	if w.Probe == nil {
		p.act(k)
		return
	}
	w.Probe.SetLimit(4<<10 + 16*len(w.Probe)) // an error, or an ID for each key
	w.probe = request.Request{Kind: request.Read, Group: w.group, Slot: int16(k.Slot), Source: p.ID, Owner: w.owner, Query: w.Probe, Waited: k.Waited()}
	w.stage, k.state, k.began = probing, running, p.Now
	p.batch = append(p.batch, &w.probe)
}

// act runs k's own request. A write that has waited is dated now, if its client is still there.
func (p *Pipeline) act(k *Call) {
	w, r := k.waiter, k.Request()
	if r.Kind == request.Write && w.empty != nil {
		renewed, there := p.driver.Present()
		if !there {
			p.giveUp(k, errLeftWaiting)
			return
		}
		*r = w.first
		if r.Lease.Held() {
			r.Lease = renewed
		}
	}
	w.stage = acting
	p.run(round{head: k, n: 1})
}

// replyOf returns the reply of a finished request, or the zero Value if it has none.
func replyOf(r *request.Request) (v value.Value) {
	switch {
	case r.Kind == request.Read && !r.Refused && len(r.Items) > 0:
		v, _ = value.Cut(r.Items.First().Value)
	case r.Kind == request.Write && r.Outcome.Status == outcome.Committed && !r.LacksResponse():
		v = r.Reply()
	}
	return v
}

// resume is collect for a call that has probed, or was parked.
func (p *Pipeline) resume(k *Call) {
	w := k.waiter
	if w.stage == parked {
		w.stopTimer()
		p.blockedUntil, p.MayHaveLeft, k.read = p.Now, true, p.Now
		if p.isOver(w) {
			p.endWait(k, false)
		} else {
			p.look(k)
		}
		return
	}
	switch reply := replyOf(&w.probe); {
	case reply.Kind == 0 && w.empty != nil:
		p.park(k, true)
	case reply.Kind == 0 && w.Fix != nil: // it could not say from when it has waited
		k.state, k.Request().Refused, k.Request().Rejected = answered, true, w.probe.Rejected
		p.dropWaiter(k)
		p.settle(k)
	case reply.Kind == 0 || reply.Failed(): // the command's own request says why
		p.act(k)
	case w.Fix != nil:
		r := k.Request()
		r.Query, w.Probe = w.Fix(r.Query, reply), nil
		r.Query.SetLimit(k.Reserve)
		p.act(k)
	case w.IsEmpty(reply), w.named && w.CanWait != nil && w.CanWait(reply):
		w.empty = reply.Append(w.empty[:0])
		p.park(k, false)
	default:
		p.act(k)
	}
}

// waitsOn is told that k's own request has been answered. If it reports false, that answer is k's reply.
func (p *Pipeline) waitsOn(k *Call) bool {
	w, r := k.waiter, k.Request()
	reply := replyOf(r)
	unrun := r.Refused || r.Outcome.Status == outcome.NotApplied && r.Outcome.Reason != outcome.NoRoom && r.Outcome.Reason != outcome.Sealed
	switch {
	case w.named:
	case p.tagged && k.queued: // it has needed more room, and would keep others from theirs
	case reply.Kind != 0 && w.IsEmpty(reply):
		w.empty = reply.Append(w.empty[:0])
		p.park(k, false)
		return true
	case reply.Kind == value.WrongType && r.Kind == request.Read && w.empty != nil && len(w.in) == 1: // it may become a stream again
		p.park(k, false)
		return true
	case unrun && r.Rejected == nil && w.empty != nil:
		p.park(k, true)
		return true
	}
	p.dropWaiter(k)
	return false
}

// isEnding reports whether the connection is, so that nothing is to wait for long.
func (p *Pipeline) isEnding() bool {
	return p.Broken || p.Revoked.Load() || p.env.Stopping.Load() || p.driver.InputIsOver()
}

func (p *Pipeline) isOver(w *waiter) bool {
	ending := p.isEnding()
	return w.interrupted || ending || w.until != 0 && p.Now >= w.until
}

// park has k resumed when a key has changed or its time is up, or soon if it is to retry.
func (p *Pipeline) park(k *Call, retry bool) {
	w := k.waiter
	if p.isOver(w) {
		p.endWait(k, retry)
		return
	}
	wait := time.Duration(0)
	if w.until != 0 {
		wait = w.until - p.Now
	}
	if retry {
		wait = min(cmp.Or(wait, retryWait), retryWait)
	}
	w.stage, k.state, w.stopTimer = parked, held, func() {}
	if lines := &p.env.lines; wait > 0 {
		w.stopTimer = p.env.After(wait, func() { lines.rouse(&w.place) })
	}
	p.env.lines.park(&w.place, p.mayStall())
}

// mayStall reports whether the connection has other output. While its client takes none of that, no call of it is collected.
// A tagged one mostly has a little, and may have thousands of waiters, which must not all be roused at each change.
func (p *Pipeline) mayStall() bool {
	if p.tagged {
		return p.Out.Unsent() > SmallRoom
	}
	return p.Out.Unsent() > 0 || p.Subscribed()
}

// noteStall comes before each write, which may block. The waiters then stand for no others.
func (p *Pipeline) noteStall() {
	if !p.tagged || !p.mayStall() { // on an ordinary connection, a waiter is the last call
		return
	}
	for _, k := range p.waiters {
		if pl := &k.waiter.place; !pl.mayStall {
			p.env.lines.stall(pl)
		}
	}
}

// endWait is told that k's wait is over, and whether its latest request was refused. A change may have gone unnoticed, so it looks
// once more. Only the log can say of an ID that it has found nothing, since another copy may have run.
func (p *Pipeline) endWait(k *Call, refused bool) {
	switch w := k.waiter; {
	case w.named:
		p.act(k)
	case p.Revoked.Load():
		p.giveUp(k, ErrRevoked)
	case p.Broken:
		p.giveUp(k, errLeftWaiting)
	case w.abandoned:
		p.giveUp(k, errCrowdedOut)
	case !w.last:
		w.last, p.blockedUntil = true, p.Now
		p.look(k)
	case refused:
		p.giveUp(k, ErrRefused)
	default:
		reply, _ := value.Cut(w.empty)
		p.answerWaiter(k, func(dst []byte, k *Call) []byte { return wording.AppendValue(dst, k.Version, reply) })
	}
}

func (p *Pipeline) giveUp(k *Call, why syntax.Failure) {
	p.answerWaiter(k, func(dst []byte, k *Call) []byte { return wording.AppendFailure(dst, k.worded(why)) })
}

func (p *Pipeline) answerWaiter(k *Call, f Form) {
	if k.once {
		p.leaveOpen(k.Slot, k.openID())
	}
	k.state, k.form = answered, f
	p.dropWaiter(k)
	p.settle(k)
}

func (p *Pipeline) dropWaiter(k *Call) {
	p.env.lines.leave(&k.waiter.place)
	i := slices.Index(p.waiters, k)
	k.waiter, p.waiters = nil, slices.Delete(p.waiters, i, i+1)
	if len(p.waiters) == 0 {
		p.env.Blocked.Add(-1)
	}
}
