package settle

import (
	"cmp"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/flow"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// A patient client's request may wait for half of its time, and by default for [Group.longestHold].
// Time without a leader does not count, so an outage is not taken for an overload.
//
// While an overload lasts, a request joins only a queue of under a span of work. So what joins is soon sent.
// It stays for lastingWait at most, and for two rounds more unless a node has already refused it.
const (
	lastingWait = 40 * time.Millisecond

	// A busy node answers no sooner if the election timeout is below this.
	shortestTimeout = 200 * time.Millisecond

	// longQueue is more requests than chance leaves waiting for a credit of one or two.
	longQueue = 64

	// largeCost is that of 128 KiB.
	largeCost = 1024

	// leaderlessRequests is how many loose requests a node gets while it knows of no leader.
	leaderlessRequests = 4
)

// held is the requests that wait for credit, or for a leader. They go out in turn.
type held struct {
	loose         line // what may have taken effect, and so cannot be refused; it goes first
	resent        line // what has been sent before
	writes, reads line // that have never been sent
	len, cost     int

	forQueue bool // the driver's queue has been full since the latest Submit
}

// A line is tickets, oldest first. Some of their requests may have moved on since.
type line []Ticket

// queueFull reports whether the link to the best node is behind.
func (g *Group[T]) queueFull() bool {
	if g.cfg.QueueFull == nil {
		return false
	}
	p := g.route.best()
	if !p.usable() || !g.cfg.QueueFull(p.node) {
		return false
	}
	g.held.forQueue = true
	return true
}

// offer dispatches r, or holds it if there is no room. A fenced write is never
// held: it is only asked about, and giving it up would leave its fate unknown.
// Nor is a probe, which is needed just when slow writes have all the credit.
func (g *Group[T]) offer(now Time, r *Request[T]) {
	g.recall(r)
	if r.state == fenced || r.Probe || g.mayGo(now, r) {
		g.dispatch(now, r)
		return
	}
	g.hold(r)
}

func (g *Group[T]) hold(r *Request[T]) {
	g.recall(r)
	l := &g.held.writes
	switch {
	case r.state == loose:
		l = &g.held.loose
	case r.Attempts > 0:
		l = &g.held.resent
	case r.Kind == Read:
		l = &g.held.reads
	}
	*l = append(*l, Ticket{slot: r.slot, serial: r.born})
	r.held = true
	g.held.len, g.held.cost = g.held.len+1, g.held.cost+r.Cost
}

// stillHeld returns the request of one of held's tickets, or nil.
func (g *Group[T]) stillHeld(t Ticket) *Request[T] {
	if r := g.pending.find(t); r != nil && r.held {
		return r
	}
	return nil
}

// release sends held requests while there is room.
func (g *Group[T]) release(now Time) {
	g.serveLoose(now)
	for r := g.next(now); r != nil && g.mayGo(now, r); r = g.next(now) {
		g.dispatch(now, r)
	}
	g.postIfDue(now)
	g.ask()
}

// urgent reports whether r is a write whose verdict is soon due: it has met an election, or has waited long in a queue that is no overload.
func (g *Group[T]) urgent(now Time, r *Request[T]) bool {
	waitedLong := g.cfg.Impatient && now-r.Started > g.timeout() && g.member.queue < g.longestQueue()
	return r.Kind == Write && (r.elected != 0 || waitedLong)
}

// next returns the held request whose turn it is, of those that can be refused, or nil.
// An urgent write passes the reads of the few timeouts before it.
func (g *Group[T]) next(now Time) *Request[T] {
	write, resent := g.oldest(&g.held.writes), g.oldest(&g.held.resent)
	other := cmp.Or(resent, g.oldest(&g.held.reads))
	if write == nil || other == nil || other.Kind != Read {
		return cmp.Or(other, write)
	}
	if g.urgent(now, write) && write.Started-other.Started < g.longestQueue() || resent == nil && write.born < other.born {
		return write
	}
	return other
}

func (g *Group[T]) serveLoose(now Time) {
	l := &g.held.loose
	for r := g.oldest(l); r != nil && g.mayGo(now, r) && !g.awaitsLeader(now, g.route.best()); r = g.oldest(l) {
		g.dispatch(now, r)
	}
}

// awaitsLeader reports whether loose requests are to be held, and not sent to p. No node may
// refuse them, so without a leader they would fill a connection that other groups need too.
// A few go all the same: their answers tell whether p is cut off, or has found a leader.
// A node that is crowded gets those few only once in an election timeout.
func (g *Group[T]) awaitsLeader(now Time, p *peer) bool {
	if p.crowded != 0 && p.usable() && now-p.crowded < g.cfg.ElectionTimeout {
		return true
	}
	noLeader := g.route.leader == 0 || p.leaderless || p.crowded != 0
	return noLeader && p.usable() && p.out+p.orphans >= leaderlessRequests
}

// timeout returns the election timeout, as far as a busy node can keep to it.
func (g *Group[T]) timeout() time.Duration { return max(g.cfg.ElectionTimeout, shortestTimeout) }

// longestQueue is the most work that a stall or an outage is expected to leave waiting. More is an overload.
func (g *Group[T]) longestQueue() time.Duration { return 3 * g.timeout() }

// longestHold is how long an impatient client keeps a request for which it has no credit. A read is owed
// no verdict, so it waits out any queue that is no overload, however little credit there is for the moment.
func (g *Group[T]) longestHold(r *Request[T]) time.Duration {
	switch {
	case r.Kind == Read && g.member.queue < g.longestQueue():
		return 10 * g.timeout()
	case g.overloaded():
		return g.timeout() * 3 / 2
	case r.Once || g.held.forQueue:
		return g.timeout() * 5 / 4
	case r.Cost >= largeCost:
		return 10 * g.timeout()
	}
	return max(g.timeout()*3/2, 4*g.usualSpan) // a burst waits for its credit to grow
}

// waitedTooLong reports whether r is to wait no more for an overloaded group. Unsent,
// a write is known not to have been applied, where a timeout would leave it in doubt.
func (g *Group[T]) waitedTooLong(now Time, r *Request[T]) bool {
	since := max(r.Started, g.resumed)
	overloaded, waited := g.busy-since, g.busy-since
	switch {
	case r.Once:
		overloaded, waited = now-r.Started, now-r.Started
	case g.route.led() && (g.overloaded() || g.held.forQueue): // a leader that serves nothing has a moment in which to be found out
		overloaded, waited = max(g.busy, now-g.timeout()/4)-since, now-since
	}
	lasting := lastingWait
	if r.Attempts == 0 {
		lasting += 2 * g.round
	}
	tooLong := g.lastingOverload() && overloaded > lasting || g.cfg.Impatient && overloaded > g.longestHold(r)
	if tooLong && (r.elected == 0 || r.Kind == Read) { // a write that a failover has caught has until failoverIsDue
		return true
	}
	// A node may need an election timeout to take a request and serve it.
	return r.Deadline != 0 && waited > max(r.Deadline-r.Started-g.cfg.ElectionTimeout, 0)/2
}

// failoverIsDue reports whether r has met a change of leader, and is to be sent no more. Its verdict
// is promised within two election timeouts, so a round must fit before then, with some to spare.
func (g *Group[T]) failoverIsDue(now Time, r *Request[T]) bool {
	needed := 3 * g.round / 2
	othersWait := g.member.queued-g.member.held.requests >= longQueue
	if g.lastingOverload() || othersWait { // the new leader's rounds grow, and the client may have heard of it late
		needed = max(2*g.round, g.timeout()) + g.lag
	}
	limit := max(g.timeForVerdict()-needed, g.timeout()/2)
	if g.progress <= r.elected { // the new leader has served nothing
		limit = min(limit, g.timeout())
	}
	return g.cfg.Impatient && r.elected != 0 && now-r.elected > limit
}

// timeForVerdict is two election timeouts, less an eighth of that for the news of the election.
func (g *Group[T]) timeForVerdict() time.Duration { return g.timeout() * 7 / 4 }

// endFailover ends the writes that need their verdict after an election, and are parked or blocked.
func (g *Group[T]) endFailover(now Time) {
	for r := range g.pending.all() {
		if !g.failoverIsDue(now, r) {
			return // nor for any younger one
		}
		if r.Kind == Write && r.state == unopened && !r.held {
			r.Shed = true
			g.giveUp(now, r)
		}
	}
}

// expired reports whether r is to be refused, and not sent.
func (g *Group[T]) expired(now Time, r *Request[T]) bool {
	return g.waitedTooLong(now, r) || r.Kind != Read && g.failoverIsDue(now, r)
}

// lastingOverload reports whether an impatient client's requests have lately waited
// in vain. A burst may wait, but then a long queue would only delay the refusals.
// As in CoDel, it is kept short.
func (g *Group[T]) lastingOverload() bool { return g.cfg.Impatient && g.member.overload }

// turnAway reports whether a new request is refused at once.
func (g *Group[T]) turnAway(now Time, r *Request[T]) bool {
	g.postIfDue(now)
	if r.state == loose || !g.queueIsLong(now) && !g.caughtGoFirst(now) {
		return false
	}
	g.member.refused++
	return true
}

// FullUntil returns the time until which the driver may itself refuse new requests as overloaded, but for those that settle
// a write, or zero. In a surge that is most of them, and their callers then need not take turns at the Group.
func (g *Group[T]) FullUntil(now Time) Time {
	if g.Brimming() || g.caughtGoFirst(now) {
		return now + postInterval
	}
	if !g.lastingOverload() {
		return 0
	}
	g.postIfDue(now)
	if !g.lastingOverload() || !g.queueIsLong(now) {
		return 0
	}
	return now + postInterval
}

// Brimming reports whether an impatient client has MaxPending requests, and a long queue that a further one would only join.
func (g *Group[T]) Brimming() bool {
	return g.cfg.Impatient && g.held.len >= longQueue && g.pending.len-g.settling >= g.cfg.MaxPending
}

// caughtGoFirst reports whether a client that must refuse requests anyway is to refuse all new ones, since it has yet to
// finish those that an election has caught. To take them in would keep it from reading the verdicts.
// See journal/208-a-deadline-in-every-queue.md.
func (g *Group[T]) caughtGoFirst(now Time) bool {
	if !g.lastingOverload() && !g.Brimming() {
		return false
	}
	oldest := g.pending.first
	return oldest != nil && oldest.elected != 0 && now-oldest.elected < g.timeForVerdict()
}

// TurnedAway reports how many more requests the driver has refused in that way.
func (g *Group[T]) TurnedAway(n int) { g.member.refused += n }

// queueIsLong reports whether a new request would wait too long. Before an overload has shown itself in refusals, that must be beyond doubt:
// the group serves, so slowly that its credit hardly grows, and the queue is longer than a stall would leave.
func (g *Group[T]) queueIsLong(now Time) bool {
	if g.lastingOverload() {
		earned := g.credit.Limit(now, flow.Grant{Span: g.grant.Span})
		return g.held.cost+g.blocked >= earned+(g.grant.Allowance+1)/2 || g.member.crowded && g.pooled(now)
	}
	if !g.cfg.Impatient || g.held.len == 0 || g.member.queued < longQueue {
		return false
	}
	saturated := 2*g.round >= g.grant.Span && now-g.progress < g.round && now-g.resumed > 2*g.timeout()
	return saturated && g.member.queue > max(g.longestQueue(), 4*g.grant.Span)
}

// shed refuses the held requests that have waited too long.
func (g *Group[T]) shed(now Time, l *line) {
	for r := g.oldest(l); r != nil && g.expired(now, r); r = g.oldest(l) {
		g.refuse(now, r)
	}
}

// shedResent is shed in order of age, which is not the order of that line.
func (g *Group[T]) shedResent(now Time) {
	g.shed(now, &g.held.resent)
	if len(g.held.resent) == 0 {
		return
	}
	for r := range g.pending.all() {
		if !g.expired(now, r) && r.elected == 0 {
			return
		}
		if r.held && r.state == unopened && g.expired(now, r) {
			g.refuse(now, r)
		}
	}
}

// refuse ends r, which has expired.
func (g *Group[T]) refuse(now Time, r *Request[T]) {
	if g.waitedTooLong(now, r) {
		g.member.refused++
	}
	r.refusal, r.Shed = outcome.Overloaded, true
	g.giveUp(now, r)
}

// oldest returns the first request in l, or nil, and drops those that have moved on.
func (g *Group[T]) oldest(l *line) *Request[T] {
	for ; len(*l) > 0; *l = (*l)[1:] {
		if r := g.stillHeld((*l)[0]); r != nil {
			return r
		}
	}
	return nil
}

// orphan notes that r is being given up while it is out.
func (g *Group[T]) orphan(r *Request[T]) {
	g.route.peer(r.at).orphans++
	g.orphanCost = r.Cost
}

// noteProgress notes that the group has served a request that was out for took.
func (g *Group[T]) noteProgress(now Time, took time.Duration) {
	g.noteGap(g.busy, now)
	g.round = max(took, g.round-(now-g.progress)/2)
	g.progress, g.busy = now, now
}

// noteGap notes a time in which the leader served nothing. A long one was an outage.
func (g *Group[T]) noteGap(from, to Time) {
	if to-from > g.cfg.ElectionTimeout && !g.overloaded() { // or else the gap was only a long round
		g.resumed = max(g.resumed, to)
	}
}

// bury handles node's answer to an orphan, or to a needless copy of a request.
func (g *Group[T]) bury(now Time, node cluster.NodeID) {
	if p := g.route.peer(node); p != nil && p.orphans > 0 {
		p.orphans--
	}
	g.release(now)
}

// buryServed is bury for a request that node has served.
func (g *Group[T]) buryServed(now Time, node cluster.NodeID) {
	g.earn(now, g.round, g.orphanCost)
	g.bury(now, node)
}
