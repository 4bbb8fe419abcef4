package settle

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/flow"
)

// An Outbox is all of a client's flow control for one node: a window, and a queue before it. The client's groups share it.
//
//	call ─▶ door ─▶ first:    confirms, releases, resends ─┐
//	                ordinary: all else                     ├─▶ window ─▶ node
//	        questions about writes, cancellations, probes ─────────────▶
//
// A request that waits stays with its [Group], unsent. The queue has only its ticket.
//
// Invariants:
//  1. outstanding is the sum of what the groups and their shortcuts have posted, and waiting that of their requests in the queue.
//  2. Nothing is refused unless the client is impatient, its judge has found an overload, and that is no shortage to be waited out.
//     The door is then shut while half a window waits, or a whole one for a group with nothing waiting. What goes first is never refused.
type Outbox struct {
	mu        Locker
	impatient bool // as its groups have posted

	window               window
	judge                overloadJudge
	outstanding, waiting int // cost
	granted              int // the cost of the turns that Next has returned, and their groups have yet to take
	first, ordinary      []Turn

	baseline      *Baseline
	unbooked      booking
	trend         trend // as of the last booking
	clientRefuses bool  // likewise, at any node
}

// A Locker guards what groups share. A *sync.Mutex is one.
type Locker interface {
	Lock()
	Unlock()
}

// unshared is the lock of an Outbox that only one group uses.
type unshared struct{}

func (unshared) Lock()   {}
func (unshared) Unlock() {}

// A Turn is a request's place in an Outbox's queue. The request may have moved on since.
type Turn struct {
	Group int // its [Config.ID]

	from       *Outbox
	ticket     Ticket
	cost       int
	queued     Time
	called     Time // when the request was submitted
	halfTime   Time // see [Group.halfTime]
	refused    bool
	inOverload bool // the client refuses calls, at any node
}

// NewOutbox returns an empty Outbox, which uses mu. All those of a client have the same baseline.
func NewOutbox(mu Locker, baseline *Baseline) *Outbox {
	return &Outbox{mu: mu, baseline: baseline, window: window{timeout: shortestTimeout, report: flow.InitialReport()}}
}

// Hear takes the node's latest report.
func (o *Outbox) Hear(r flow.Report) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.window.report = r
}

// Next returns the next turn that has come, if any has. The caller must give it to its group's [Group.Turn], and then ask again.
// Until then the turn fills its place in the window, since others may ask meanwhile.
func (o *Outbox) Next(now Time) (_ Turn, ok bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	lane := &o.ordinary
	switch {
	case o.waitedTooLong(now):
		o.ordinary[0].refused = true
	case !o.hasTurn(now):
		return Turn{}, false
	default:
		lane = o.nextLane()
	}
	t := (*lane)[0]
	if *lane = (*lane)[1:]; len(*lane) == 0 {
		*lane = nil // so that a surge's memory is freed
	}
	t.from, t.inOverload, o.granted = o, o.clientRefuses, o.granted+t.cost
	return t, true
}

// endTurn says that t's request is now counted as outstanding, or will not go.
func (o *Outbox) endTurn(t Turn) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.granted -= t.cost
}

func (o *Outbox) hasTurn(now Time) bool {
	lane := *o.nextLane()
	return len(lane) > 0 && o.window.admits(now, o.outstanding+o.granted-o.overdraft(now), lane[0].cost)
}

// overdraftStep is about the cost of a confirm.
const overdraftStep = 8

// overdraft returns the cost by which the first lane may pass the window: a step for each target that its oldest request has waited.
// Windows tend to equal shares, but a client that has won many holds needs more than that to end them.
// The queue that this makes at the node takes the room from other clients' new work. A large write gets none.
func (o *Outbox) overdraft(now Time) int {
	if len(o.first) == 0 || o.first[0].cost > flow.MostOverdraft {
		return 0
	}
	return min(overdraftStep*int((now-o.first[0].called)/o.window.target()), flow.MostOverdraft)
}

func (o *Outbox) nextLane() *[]Turn {
	if len(o.first) > 0 {
		return &o.first
	}
	return &o.ordinary
}

func (o *Outbox) overloaded(now Time) bool { return o.impatient && now < o.judge.until }

// waitedTooLong reports whether the oldest ordinary request is to be refused. That clears what has gathered while
// the overload was being proved, and what has gathered behind the first lane since.
func (o *Outbox) waitedTooLong(now Time) bool {
	return len(o.ordinary) > 0 && o.overloaded(now) && now-o.ordinary[0].queued > o.window.timeout/2+o.window.round()
}

// enter counts a request as outstanding, if it may go now.
func (o *Outbox) enter(now Time, cost int, isNew bool) (goes bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if isNew {
		o.noteOffered(now, cost)
	}
	if o.waiting > 0 || !o.window.admits(now, o.outstanding, cost) {
		return false
	}
	o.count(cost)
	return true
}

func (o *Outbox) noteOffered(now Time, cost int) {
	o.judge.offered += cost
	o.unbooked.offered += cost
	o.book(now)
}

// count changes the cost that is outstanding.
func (o *Outbox) count(change int) {
	o.outstanding += change
	if change > 0 {
		o.window.flight = o.outstanding
	}
}

// enqueue has a request wait, and reports whether a turn has come meanwhile. overload is when the latest that the
// group has met ends. A group that takes its load from one saturated node to another need not prove that again.
// But an older backlog may have another cause, and is judged by itself.
func (o *Outbox) enqueue(t Turn, first bool, overload *Time) (ready bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	*overload = max(*overload, o.judge.until)
	if o.window.saturated() && o.oldestWait(t.queued) < o.window.timeout {
		o.judge.until = *overload
	}
	o.waiting += t.cost
	if first {
		o.first = append(o.first, t)
	} else {
		o.ordinary = append(o.ordinary, t)
	}
	return o.hasTurn(t.queued)
}

// succeed says that the node has taken over a group, which has so much waiting.
// Unless the node is saturated, the window widens by as much, but not beyond what an idle node takes on trust.
func (o *Outbox) succeed(now Time, cost int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	w := &o.window
	if left := w.left(now); !w.saturated() {
		w.earned, w.answered = max(left, min(left+float64(cost), flow.Trust)), max(w.answered, now)
	}
}

// inherit counts a cost that another node has served in the last usualSpan as if this one had.
func (o *Outbox) inherit(now Time, cost int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	w := &o.window
	w.usual.Served(w.service, 0, cost, flow.Grant{Span: usualSpan})
	w.earned = w.left(now) + float64(cost)*float64(max(w.span, w.target()))/float64(usualSpan)
	w.answered = max(w.answered, now)
}

// trustAtMost bounds the allowance for a while, unless the node has lately answered. Otherwise its
// report may be that of an idle node, and hundreds of clients that come to it together would each take all of that.
func (o *Outbox) trustAtMost(now Time, allowance int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if w := &o.window; now-w.answered > w.timeout+w.round() {
		w.borrowed, w.borrowedUntil = allowance, now+borrowTimeouts*w.timeout
	}
}

func (o *Outbox) allowance(now Time) int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.window.allowance(now)
}

// withdraw says that a request waits no longer.
func (o *Outbox) withdraw(cost int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.waiting -= cost
}

// A posting is a group's news for an Outbox.
type posting struct {
	change int // in the cost that is outstanding
	served int // the cost of a request that was, or zero
	took   time.Duration
	shed   bool // the node has turned one away

	timeout   time.Duration
	impatient bool
}

// post reports whether a turn has come.
func (o *Outbox) post(now Time, p posting) (ready bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.count(p.change)
	if p.timeout != 0 { // a [Shortcut] has neither
		o.window.timeout, o.impatient = p.timeout, p.impatient
	}
	if p.served > 0 || p.shed {
		o.unbooked.served += p.served
		o.book(now)
		trend := o.backlogTrend(now)
		if p.served > 0 {
			o.window.overloaded = o.overloaded(now)
			o.window.slack = o.slack()
			o.window.served(now, p.took, o.unexplainedWait(now), p.served)
		} else {
			o.window.shed()
		}
		o.judge.answered(now, p.served, o.waiting, trend, &o.window)
	}
	return o.hasTurn(now) || o.waitedTooLong(now)
}

// slack returns how much longer than the target requests may queue at the node. What looks like a queue after a fault is
// largely its voters' stalls, and a load that has not risen would be starved for it. See journal/541-slack-for-a-steady-load.md.
func (o *Outbox) slack() time.Duration {
	if o.trend == steady && o.impatient {
		return o.window.timeout / 2
	}
	return 0
}

// unexplainedWait returns the age of a backlog that may yet be taken for an overload, or zero.
func (o *Outbox) unexplainedWait(now Time) time.Duration {
	if !o.impatient || o.overloaded(now) {
		return 0
	}
	return o.oldestWait(now)
}

// oldestWait returns that of the ordinary requests, or zero.
func (o *Outbox) oldestWait(now Time) time.Duration {
	if len(o.ordinary) == 0 {
		return 0
	}
	return now - o.ordinary[0].queued
}

// shut reports whether the door is, to a group that has requests waiting or not. It counts so many that it has refused.
func (o *Outbox) shut(now Time, waits bool, refused int) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.judge.refused += refused
	if !o.overloaded(now) {
		return false
	}
	limit := o.window.limit(now)
	return o.waiting >= limit || waits && 2*o.waiting >= limit
}

// A FlowState is what decides whether a group's requests are sent, held or refused. The Go client's Flow describes the fields.
type FlowState struct {
	Round, Span  time.Duration
	Credit, Held int
	Refusing     bool
}

func (o *Outbox) state(now Time) FlowState {
	o.mu.Lock()
	defer o.mu.Unlock()
	w := &o.window
	return FlowState{Round: w.round(), Span: max(w.span, w.target()), Credit: w.limit(now), Refusing: o.overloaded(now)}
}

func (o *Outbox) saturated() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.window.saturated()
}
