package settle

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/window"
)

// A patient client's request may wait for half of its time. By default it waits for one and
// a half election timeouts at most, and only for surgeWait in a surge. A leader that is
// younger than newLeader has other groups' backlogs too, so its queue shows no surge.
//
// For overloadMemory after a refusal, the overload counts as lasting. A request then
// joins only a queue that is no older than shortWait, and stays for lastingWait at most.
const (
	surgeWait      = 150 * time.Millisecond
	newLeader      = time.Second
	overloadMemory = 500 * time.Millisecond
	shortWait      = 10 * time.Millisecond
	lastingWait    = 40 * time.Millisecond

	// A busy node answers no sooner if the election timeout is below this.
	shortestTimeout = 200 * time.Millisecond
)

// held is the requests that wait for room in the window, or for a leader. They go out in turn.
type held struct {
	loose   line // what may have taken effect, and so cannot be refused; it goes first
	resent  line // what has been sent before
	unsent  line
	len     int
	backlog int  // what was outstanding when the window closed
	guessed bool // only callers who left have closed it, and no node's mark

	forQueue bool // the driver's queue has been full since the latest Submit
}

// A SharedTime is a [Time] that a client's groups share. An *atomic.Int64 is one.
type SharedTime interface {
	Load() int64
	Store(int64)
}

type ownTime int64

func (t *ownTime) Load() int64   { return int64(*t) }
func (t *ownTime) Store(v int64) { *t = ownTime(v) }

// noteRefusal records that a request has waited in vain, or was turned away.
func (g *Group[T]) noteRefusal(now Time) {
	if now-Time(g.cfg.Refused.Load()) > shortWait { // so that groups rarely write it
		g.cfg.Refused.Store(int64(now))
	}
}

// A line is tickets, oldest first. Some of their requests may have moved on since.
type line []Ticket

// Delayed reports that a node has marked n requests as delayed. Their answers follow.
func (g *Group[T]) Delayed(now Time, n int) {
	if g.window.Unused() || g.held.len == 0 {
		g.held.backlog = 0
	}
	g.held.backlog = max(g.held.backlog, g.outstanding())
	g.held.guessed = false
	g.window.Delayed(now, n, g.outstanding())
}

// surging reports whether a quarter more is held than was outstanding when the window closed.
// Below capacity, what gathers while a backlog is served is less than that backlog.
func (g *Group[T]) surging(now Time) bool {
	settled := g.elected == 0 || now-g.elected > newLeader
	return settled && g.held.len > g.held.backlog+g.held.backlog/4
}

// outstanding counts the requests that take a place in the window. An orphan, a
// request whose caller has left, keeps its place until it is answered: the group
// must still work through it.
func (g *Group[T]) outstanding() int { return g.pending.len - g.held.len + g.route.orphans() }

// full reports whether the window has no room, not counting so many pending requests, or the driver has none.
func (g *Group[T]) full(now Time, besides int) bool {
	return !g.window.Unused() && g.window.Full(now, g.outstanding()-besides) || g.queueFull()
}

// queueFull reports whether the link to the best node is behind. That node is not, so it sends no marks.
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

// offer dispatches r, or holds it if the window is full. A fenced write is never
// held: it is only asked about, and giving it up would leave its fate unknown.
func (g *Group[T]) offer(now Time, r *Request[T]) {
	if r.state == fenced || !g.full(now, 1) {
		g.dispatch(now, r)
		return
	}
	g.hold(r)
}

func (g *Group[T]) hold(r *Request[T]) {
	g.recall(r)
	l := &g.held.unsent
	if r.state == loose {
		l = &g.held.loose
	} else if r.Attempts > 0 {
		l = &g.held.resent
	}
	*l = append(*l, Ticket{slot: r.slot, serial: r.born})
	r.held = true
	g.held.len++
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
	g.serve(now, &g.held.resent)
	g.serve(now, &g.held.unsent)
	g.ask()
}

func (g *Group[T]) serve(now Time, l *line) {
	for r := g.oldest(l); r != nil && !g.full(now, 0); r = g.oldest(l) {
		g.dispatch(now, r)
	}
}

func (g *Group[T]) serveLoose(now Time) {
	l := &g.held.loose
	for r := g.oldest(l); r != nil && !g.full(now, 0) && !g.awaitsLeader(now, g.route.best()); r = g.oldest(l) {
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
	return noLeader && p.usable() && p.out+p.orphans >= window.Least
}

// longestHold is how long an impatient client keeps a request that no node takes.
func (g *Group[T]) longestHold() time.Duration {
	return max(g.cfg.ElectionTimeout, shortestTimeout) * 3 / 2
}

// waitedTooLong reports whether r is to wait no more for an overloaded group. Unsent,
// a write is known not to have been applied, where a timeout would leave it in doubt.
func (g *Group[T]) waitedTooLong(now Time, r *Request[T]) bool {
	waited := now - r.Started
	if g.lastingOverload(now) && waited > lastingWait || g.cfg.Impatient && waited > surgeWait && g.surging(now) {
		return true
	}
	if g.cfg.Impatient && waited > g.longestHold() {
		return true
	}
	// A node may need an election timeout to take a request and serve it.
	return r.Deadline != 0 && waited > max(r.Deadline-r.Started-g.cfg.ElectionTimeout, 0)/2
}

// failoverIsDue reports whether r has waited since before the latest change of leader, and now needs
// its verdict. That is promised within two election timeouts, and a node may need one and a half.
func (g *Group[T]) failoverIsDue(now Time, r *Request[T]) bool {
	return g.cfg.Impatient && r.Started < g.elected && now-g.elected > max(g.cfg.ElectionTimeout, shortestTimeout)/2
}

// tooLateToResend reports whether r, which a node has just refused, needs that verdict because
// of an election. If only its term has closed, and nothing is overloaded, the next answer
// takes about as long as this one did. So the first may take half of the two timeouts.
func (g *Group[T]) tooLateToResend(now Time, r *Request[T], why outcome.Reason) bool {
	if !g.failoverIsDue(now, r) {
		return false
	}
	// A node says no-leader of an attempt that it still held for the old leader.
	termClosed := why == outcome.TermClosed || why == outcome.NoLeader && r.fence < g.route.term
	calm := termClosed && !g.window.Closed(now) && !g.lastingOverload(now)
	return !calm || now-g.elected > max(g.cfg.ElectionTimeout, shortestTimeout)
}

// endFailover ends the writes that need their verdict after an election, and are parked or
// blocked. A node that serves nothing sends no marks, so the window may well be open.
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
	return g.waitedTooLong(now, r) || g.failoverIsDue(now, r)
}

// lastingOverload reports whether an impatient client's requests have lately waited
// in vain. A burst may wait, but then a long queue would only delay the refusals.
// As in CoDel, it is kept short.
func (g *Group[T]) lastingOverload(now Time) bool {
	return g.cfg.Impatient && now-Time(g.cfg.Refused.Load()) <= overloadMemory
}

// turnAway reports whether a new request is refused at once.
func (g *Group[T]) turnAway(now Time, r *Request[T]) bool {
	if g.held.len == 0 || !g.lastingOverload(now) || r.state == loose {
		return false
	}
	if oldest := g.oldest(&g.held.unsent); oldest == nil || now-oldest.Started <= shortWait {
		return false
	}
	g.noteRefusal(now)
	return true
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
		if !g.expired(now, r) {
			return
		}
		if r.held && r.state == unopened {
			g.refuse(now, r)
		}
	}
}

// refuse ends r, which has expired.
func (g *Group[T]) refuse(now Time, r *Request[T]) {
	if g.waitedTooLong(now, r) {
		g.noteRefusal(now)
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

// orphan notes that r is being given up while it is out. If it has been out for
// long, the window closes as at a mark: a node that has stalled sends none.
// But without a leader every request is out for long, and that is no overload.
func (g *Group[T]) orphan(now Time, r *Request[T]) {
	const long = 60 * time.Millisecond
	if g.route.led() && now-r.since > long {
		guessed := g.held.guessed || !g.window.Closed(now)
		g.Delayed(now, 0)
		g.held.guessed = guessed
	}
	g.route.peer(r.at).orphans++
}

// noteNoLeader follows a node's word that there is no leader. If the leader is lost to the client
// too, then callers who left were waiting for an election, and the window that they closed opens again.
func (g *Group[T]) noteNoLeader(now Time) {
	if g.held.guessed && !g.route.led() {
		g.window, g.held.guessed = window.Window{}, false
		g.release(now)
	}
}

// bury handles node's answer to an orphan, or to a needless copy of a request.
func (g *Group[T]) bury(now Time, node cluster.NodeID) {
	if p := g.route.peer(node); p != nil && p.orphans > 0 {
		p.orphans--
	}
	g.makeRoom(now)
}

// buryServed is bury for a request that node has served. If it was the last orphan, and no
// answer has been marked, then callers left because of a slow link or disk, and not of a queue.
func (g *Group[T]) buryServed(now Time, node cluster.NodeID) {
	if p := g.route.peer(node); g.held.guessed && p != nil && p.orphans == 1 && g.route.orphans() == 1 {
		g.window, g.held.guessed = window.Window{}, false
	}
	g.bury(now, node)
}

// makeRoom follows an answer, which has freed a place.
func (g *Group[T]) makeRoom(now Time) {
	g.window.Answered(now, 1)
	g.release(now)
}
