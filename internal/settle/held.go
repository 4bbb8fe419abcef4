package settle

import "github.com/tallyhoe/verdict/internal/cluster"

// held is the requests that wait for room in the window. They go out in turn
// until the oldest has used up half of its time, and then newest first: that way
// some buyers are served at once, instead of all too late.
type held struct {
	tickets []Ticket // oldest first; some may have moved on since
	len     int      // of those that have not
}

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
	r.held = true
	g.held.tickets = append(g.held.tickets, Ticket{slot: r.slot, serial: r.born})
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
	for h := &g.held; len(h.tickets) > 0; {
		r, last := g.stillHeld(h.tickets[0]), len(h.tickets)-1
		switch {
		case r != nil && g.full(0):
			g.ask()
			return
		case r != nil && r.Deadline != 0 && now-r.Started > r.Deadline-now:
			r, h.tickets = g.stillHeld(h.tickets[last]), h.tickets[:last]
		default:
			h.tickets = h.tickets[1:]
		}
		if r != nil {
			g.dispatch(now, r)
		}
	}
	g.ask()
}

// orphan notes that r is being given up while it is out.
func (g *Group[T]) orphan(now Time, r *Request[T]) {
	g.route.peer(r.at).orphans++
	if now-r.since > g.window.of(r.Kind).target { // or it says nothing of the group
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
	if w := &g.window; w.ripe(now) && w.adjust(now, g.held.len > 0 || g.route.orphans() > 0) && now-w.sounded >= w.timeout {
		w.sounded = now
		g.driver.Locate(g.route.best().node)
	}
}
