package front

import (
	"container/list"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/front/wording"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/network/resp"
	"github.com/tallyhoe/verdict/internal/sys/prefetch"
)

// A Pipeline holds a connection's calls from their start until their replies are sent. Its [Driver]
// starts calls, calls Advance when one has finished or output has been sent, and takes the output. Only one goroutine may use it at a time.
//
// Invariants:
//  1. Every call gets one reply.
//  2. The account holds the cost of every call, every unsent byte and every buffer.
//  3. A read's answer or a response fits what was reserved for it, or overcommitted.
type Pipeline struct {
	// The driver sets these.
	Style
	Command        *Label        // that is being executed
	EncodesResults bool          // for a proxy
	Now            time.Duration // as of the latest batch
	ReaderWaits    bool          // a command cannot begin yet
	InputWaits     bool          // and the lookahead is full, so the client may be blocked in a write
	MayHaveLeft    bool          // a wait since the last plain write may hide a hang-up
	Broken         bool          // replies can no longer be sent
	Revoked        atomic.Bool   // no more calls are run

	MustEnd bool // the driver is to read no further command

	ID      int64
	Account Account
	Out     Output

	env    *Shared
	driver Driver

	tagged      bool
	lastTag     int64
	told        *cluster.Map // as of the last push
	toldBusy    bool         // likewise
	toldClients int64
	toldCrowd   int64
	toldGap     time.Duration

	calls       int // each read in a bundle counts
	mostCalls   int // since its tables were new
	upcoming    upcoming
	slots       slotOrder
	batch       []*request.Request // run, but not yet submitted
	open        openReads          // in that
	packet      nextPacket         // likewise
	usedGroups  groupSet
	finished    finishedList // the one field that the Cluster's goroutines touch
	taken       []*Call      // the last that were taken from finished
	uncollected []*Call      // the end of that
	queue       callQueue    // calls whose replies go in order: all, or if tagged only the truncated, and the incomplete until they fetch
	waiters     []*Call      // that may block
	lacking     list.List    // the incomplete calls that have yet to start their fetches

	headAt        int64 // the replies before the head of the queue are sent when out.sent has come to this
	fetchingAside int64 // bytes that tagged calls are fetching, which have left the queue

	came         time.Duration // the date of the input that is being executed
	readAt       time.Duration // when that was read
	dry          bool          // the last read ended the input, between two commands
	fetchFailed  time.Duration // when a fetch last brought no response
	blockedUntil time.Duration // the client has asked to wait until then, so no timeout counts from earlier
	left         bool          // the client has hung up during a wait
	leased       bool          // it has begun a write that holds a lease
	namesWrites  bool          // it has begun one with REQ

	window, scriptWindow Window
	delay                Delay
	repeats              Repeats
	openIDs              openIDs
	blind                bool // an ID was left open, and its slot is not known

	intake    intake
	deferrals deferrals
	guess     guess
	loads     []groupLoad // if tagged
	stalled   stalledSum
	overfull  bool // the command that is being executed found the account full
	exemption exemption
	shortage  shortage

	subscriber *subscriber // or nil
	subscribed int         // bytes that its subscriptions are charged

	withdrawn    bool
	wantsRecheck bool // since a call waits for room
}

// add makes k the next call.
func (p *Pipeline) add(k *Call) {
	p.recount(k)
	p.Account.claimed = 0
	k.admitted = p.Now
	p.calls += k.Request().Commands()
	p.mostCalls = max(p.mostCalls, p.calls)
	if p.tagged {
		p.lastTag++
		k.tag = p.lastTag
	} else {
		p.queue.push(k)
	}
}

// StepOutput is the bytes of replies after which a step takes in no more calls. So the
// client gets the first replies to a backlog while the rest are encoded, and no buffer grows to hold them all.
const StepOutput = 128 << 10

// step takes in calls that have finished, encodes the replies that are due, and submits what may run.
// It reports whether finished calls are left for another step.
func (p *Pipeline) step(now time.Duration) (more bool) {
	p.Now = now
	p.noteDelay()
	full := p.Out.appended + StepOutput
	p.collectUntil(full)
	if len(p.uncollected) == 0 {
		var news packetNews
		p.taken, news = p.finished.swap(p.taken)
		p.Out.packets = packetNews{news.open, news.ended || p.Out.packets.ended}
		p.uncollected = p.taken
		p.collectUntil(full)
	}
	p.advanceQueue()
	// A fetch waits for as long as its group does, and no tagged reply need wait for it.
	for p.tagged && p.queue.head != nil && p.queue.head.state == fetching {
		p.fetchingAside += p.queue.pop().fetched
		p.advanceQueue()
	}
	p.startDeferred()
	if len(p.batch) > 0 {
		p.open.closeAll()
		if p.packet.reads > 0 {
			p.packet.submit(&p.finished)
			p.Out.packets.open++
		}
		p.env.cluster.Submit(p.batch)
		clear(p.batch)
		p.batch = p.batch[:0]
	}
	p.intake.post(now)
	return len(p.uncollected) > 0
}

// collectUntil collects calls until none is left, or the output has come to full.
func (p *Pipeline) collectUntil(full int64) {
	if len(p.uncollected) > 0 {
		p.pushGrant()
		p.pushBusy()
		p.pushClients()
		p.pushCrowd()
	}
	for len(p.uncollected) > 0 && p.Out.appended < full {
		calls := p.uncollected
		last := len(calls) - 1
		prefetch.Object(calls[min(6, last)])
		prefetch.Bytes(calls[min(3, last)].Request().Items)
		if next := calls[min(1, last)]; next.bundle != nil {
			prefetch.All(next.Request().Items)
		}
		p.uncollected = calls[1:]
		p.collect(calls[0])
	}
}

// run adds a round to the next batch.
func (p *Pipeline) run(l round) {
	switch {
	case p.env.Dismissing.Load() || p.withdrawn || p.Revoked.Load():
		for k := range l.calls {
			k.dismiss(dismissedForm)
		}
	case l.sequence:
		parts := make([]*request.Request, 0, l.n)
		for k := range l.calls {
			p.guardOrder(k) // which refuses no part
			parts = k.begin(parts)
			if k.kind() != request.Write {
				k.Request().Query.SetLimit(k.Reserve)
			}
		}
		p.batch = append(p.batch, request.Sequence(parts))
	default:
		for k := range l.calls {
			if p.guardOrder(k) {
				p.batch = k.begin(p.batch)
			} else {
				k.dismiss(behindOpenForm)
			}
		}
	}
}

// advanceQueue ends the calls at the head of the queue, and starts what the others need.
func (p *Pipeline) advanceQueue() {
	for p.queue.head != nil && p.queue.head.state == ready && !p.queue.head.incomplete {
		p.emit(p.queue.pop())
		p.headAt = p.Out.appended
	}
	if k := p.queue.head; k != nil && p.headMayGrow() {
		switch k.state {
		case truncated:
			p.repeat(k)
		case ready, fetching:
			p.fetchResponses(true)
		}
	}
	p.fetchResponses(false)
	p.fetchAhead()
}

// dropTables gives back what has grown with the number of calls. There must be none.
func (p *Pipeline) dropTables() {
	p.finished.swap(nil)
	p.taken, p.uncollected = nil, nil
	p.batch, p.loads, p.slots, p.mostCalls = nil, nil, slotOrder{}, 0
	p.open, p.deferrals.bySlot = openReads{}, nil
}

// headMayGrow reports whether the head of the queue may take all the room it needs.
// It waits until the replies before it are sent, so that a slow client costs little memory.
// But a client that is blocked in a write takes no reply. If it may be, the head needs only
// room among the unsent replies. The calls behind it do not count against that room, because
// they cannot end before it does. A response expires, so its fetch does not wait for the lookahead.
func (p *Pipeline) headMayGrow() bool {
	urgent := p.InputWaits || p.ReaderWaits && !p.headIsTruncated()
	return p.Out.sent >= p.headAt || urgent && p.Account.allows(p.Out.Unsent())
}

// WaitsForClient reports whether the next reply is a large one, which waits until the client has taken those before it.
func (p *Pipeline) WaitsForClient() bool { return p.headIsTruncated() && !p.headMayGrow() }

func (p *Pipeline) headIsTruncated() bool {
	return p.queue.head != nil && p.queue.head.state == truncated
}

// collect takes k back from the Cluster.
func (p *Pipeline) collect(k *Call) {
	if k.waiter != nil && k.waiter.stage != acting {
		p.resume(k)
		return
	}
	if k.state == fetching {
		k.state, k.incomplete = ready, false
		if k.canComplete() {
			p.fetchFailed = p.Now
		}
		if !k.queued {
			p.fetchingAside -= k.fetched
			p.emit(k)
			p.headAt = p.Out.appended
		}
		return
	}
	if k.began != 0 && !k.Request().Skipped {
		p.driver.Answered(k.command, k.Request(), p.Now-k.began)
	}
	if k.Request().Outcome.Reason == outcome.Cancelled && k.command != nil && k.command.IsScript {
		p.intake.scriptCancelled = p.Now
	}
	if k.Block > 0 {
		p.blockedUntil, p.MayHaveLeft = min(p.Now, k.admitted+k.Block), true
	}
	if k.work > 0 && !k.Request().Skipped {
		p.releaseCredit(k)
	}
	if k.paced > 0 && k.first && !k.Request().Skipped {
		p.leaveWindow(k)
	}
	if k.load > 0 {
		p.noteAnswer(k)
	}
	p.recount(k)
	if k.overcommitted > 0 {
		p.endOvercommit(k)
	}
	k.state, k.incomplete = answered, k.canComplete()
	if k.incomplete && k.lacking == nil {
		k.lacking = p.lacking.PushBack(k)
	}
	if r := k.Request(); r.Skipped {
		k.state = held
	} else if k.Values > 0 && !r.Refused {
		if len(r.Items) > 0 {
			p.guess.learn(len(r.Items) / k.Values)
		} else if r.Query.Limit() < command.MaxReply && !p.Broken {
			k.state = truncated
		}
	}
	p.settle(k)
}

// settle sends a call that has stopped running on its way.
func (p *Pipeline) settle(k *Call) {
	switch {
	case k.waiter != nil && k.state == answered && p.waitsOn(k):
	case k.Slot != NoSlot:
		p.run(p.slots.leave(k))
	case k.state == truncated && k.bundle != nil:
		p.split(k)
	case k.state == truncated:
		p.queue.push(k)
	case k.queued:
		k.state = ready
	case k.incomplete:
		k.state = ready
		p.queue.push(k)
	default:
		p.emit(k)
	}
}

// repeat runs the truncated head of the queue again, with more room.
// That is safe because a read has no effect, and takes place at any instant
// before its reply.
func (p *Pipeline) repeat(k *Call) {
	if k.Slot != NoSlot && !p.slots.isStill(k.Slot) {
		return
	}
	if !p.Broken && !p.widen(k) {
		return
	}
	l := round{head: k, n: 1}
	if k.Slot != NoSlot {
		l = p.slots.repeat(k)
	}
	p.run(l)
}

// emit encodes k's reply, and ends k.
func (p *Pipeline) emit(k *Call) {
	dst := p.buffer()
	size := len(k.Request().Items) + k.Values*wording.ArgHeader
	if len(k.Reqs) > 1 || k.Request().Response != nil {
		size = p.roomToShow(k)
	}
	if len(k.Request().Query)+len(k.Request().Write) == 0 {
		size += len(k.Buf) // which is the reply
	}
	p.Out.large = p.driver.Work(size/k.Request().Commands()) || p.Out.large
	if size > SmallRoom || len(dst) > CopyStep {
		dst = p.driver.Grow(dst, size+len(k.Reqs)*verdictRoom) // at once, since growing by steps would leave a quarter unused
	}
	if k.tag != 0 {
		dst = resp.AppendInt(resp.AppendArray(dst, 2), k.tag)
	}
	p.Account.add(p.Out.extend(k.form(dst, k)) - k.cost)
	prefetch.Room(p.buffer())
	p.Out.replies += k.Request().Commands()
	p.Out.urgent = p.Out.urgent || !k.isOrdinary()
	p.calls -= k.Request().Commands()
	if k.paced > 0 {
		p.leaveWindow(k)
	}
	k.Recycle()
}
