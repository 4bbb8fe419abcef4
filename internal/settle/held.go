package settle

import (
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// held is the requests that wait for room in the window.
//
// They go out in turn until the oldest has used a quarter of its time, and then
// newest first: that way some buyers are served at once, instead of all too late.
type held struct {
	doubtful line // writes that may have taken effect; they go first
	others   line // what can truthfully be refused
	len      int
}

// A line is tickets, oldest first. Some of their requests may have moved on since.
type line []Ticket

// full reports whether the window has no room, not counting so many pending requests.
func (g *Group[T]) full(besides int) bool {
	return g.window.size != 0 && g.pending.len-g.held.len-besides+g.route.orphans() >= g.window.size
}

// offer dispatches r, or holds it if the window is full. A fenced write is never
// held: it is only asked about, and giving it up would leave its fate unknown.
func (g *Group[T]) offer(now Time, r *Request[T]) {
	if r.state == fenced || !g.full(1) {
		g.dispatch(now, r)
		return
	}
	g.recall(r)
	l := &g.held.others
	if r.state == loose {
		l = &g.held.doubtful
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
	g.serve(now, &g.held.doubtful)
	g.serve(now, &g.held.others)
	g.ask()
}

func (g *Group[T]) serve(now Time, l *line) {
	for r := g.oldest(l); r != nil && !g.full(0); r = g.oldest(l) {
		if last := len(*l) - 1; r.used(now) > 1.0/4 {
			r, *l = g.stillHeld((*l)[last]), (*l)[:last]
		}
		if r != nil {
			g.dispatch(now, r)
		}
	}
}

// hopeless reports whether an overloaded group might answer r too late. Unsent, a
// write is known not to have been applied, where a timeout would leave it in doubt.
func (g *Group[T]) hopeless(now Time, r *Request[T]) bool {
	return r.used(now) > 1.0/2 && r.Deadline-now < 10*g.cfg.ElectionTimeout
}

// shed refuses the held requests that are hopeless.
func (g *Group[T]) shed(now Time) {
	for r := g.oldest(&g.held.others); r != nil && g.hopeless(now, r); r = g.oldest(&g.held.others) {
		r.refusal = outcome.Overloaded
		g.giveUp(now, r)
	}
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
func (g *Group[T]) orphan(now Time, r *Request[T]) {
	g.route.peer(r.at).orphans++
	if now-r.since > g.window.least()+g.window.slack { // or it says nothing of the group
		g.window.jilted = now
		g.window.note(now, r.Kind, r.since, r.answers)
	}
}

// bury handles node's answer to an orphan, or to a needless copy of a request.
func (g *Group[T]) bury(now Time, node cluster.NodeID) {
	if p := g.route.peer(node); p != nil && p.orphans > 0 {
		p.orphans--
	}
	g.window.answers++
	g.makeRoom(now)
}

// noteStuck narrows the window if the oldest request has been out for longer than
// any failover takes.
func (g *Group[T]) noteStuck(now Time) {
	if r := g.pending.first; r != nil && r.at != 0 && now-r.since > 2*g.cfg.ElectionTimeout {
		g.window.note(now, r.Kind, r.since, r.answers)
	}
}

// makeRoom follows an answer, which has freed a place, or a tick.
func (g *Group[T]) makeRoom(now Time) {
	g.resize(now)
	g.release(now)
}

// resize adjusts the window after each sample, and finds out why one was late.
func (g *Group[T]) resize(now Time) {
	if w := &g.window; w.ripe(now) && w.adjust(now, g.held.len > 0 || g.route.orphans() > 0) && now-w.sounded >= w.timeout/2 {
		w.sounded = now
		g.driver.Locate(g.route.best().node)
	}
}
