package settle

import (
	"math"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// resolution is the least time between ticks, each of which may visit every
// pending request.
const resolution = 2 * time.Millisecond

// Silence is met in two steps, both well within an election timeout. After
// patience, we ask the node whether it is there, and the others whether it has
// been replaced: that connects us to them, so the new leader is pushed to us the
// moment there is one. If the node ignores the probe as well, we go round it.
// A node that is only slow answers something, and is left in peace.
func (g *Group[T]) tickEvery() time.Duration    { return g.cfg.ElectionTimeout / 8 }
func (g *Group[T]) patience() time.Duration     { return g.cfg.ElectionTimeout / 4 }
func (g *Group[T]) probeTimeout() time.Duration { return g.cfg.ElectionTimeout / 2 }

// pardonEvery is how often a suspect follower is offered the chance to clear itself.
func (g *Group[T]) pardonEvery() time.Duration { return 4 * g.cfg.ElectionTimeout }

// Due returns when Tick should next be called, or zero if it need not be. Any
// event may bring it forward.
func (g *Group[T]) Due() Time { return g.due }

func (g *Group[T]) wakeBy(t Time) {
	if g.due == 0 || t < g.due {
		g.due = t
	}
}

// Hear reports when each node last said anything to this client, on any subject.
// A node that is answering other groups' requests is not gone, however long ours
// wait behind them. It is worth calling before each Tick.
func (g *Group[T]) Hear(heard func(cluster.NodeID) Time) {
	for i := range g.route.peers {
		p := &g.route.peers[i]
		if at := heard(p.node); at > p.heard {
			g.route.hear(at, p.node, false)
		}
	}
}

// Tick reports that time has passed.
func (g *Group[T]) Tick(now Time) {
	g.due = 0
	for r := g.pending.first; r != nil && r.Deadline != 0 && now >= r.Deadline; r = g.pending.first {
		g.giveUp(now, r)
	}
	waiting := g.pending.len > 0 && now-g.pending.first.Started >= g.patience()
	if g.troubled(now) {
		g.review(now)
	}
	for i := range g.route.peers {
		g.probe(now, &g.route.peers[i])
	}
	if waiting && now-g.progress >= g.patience() && now-g.located >= g.tickEvery() {
		g.locate(now, g.route.nextScout())
	}
	g.endMuster(now)
	g.noteStuck(now)
	g.shed(now)
	g.makeRoom(now)

	if g.pending.len == 0 {
		g.due = 0
		g.pending.shrink()
		return
	}
	g.wakeBy(min(g.alarm, now+g.tickEvery()))
	g.due = max(g.due, now+resolution)
}

// troubled reports whether a review could find anything. Under a backlog,
// visiting every request on every tick would take the time needed to clear it.
func (g *Group[T]) troubled(now Time) bool {
	troubled := now >= g.alarm
	for i := range g.route.peers {
		p := &g.route.peers[i]
		p.overdue = p.orphans > 0
		troubled = troubled || p.used && now-p.heard >= g.patience()
	}
	return troubled
}

// review acts on each request whose time has come, and marks the peers that are overdue.
func (g *Group[T]) review(now Time) {
	g.alarm = math.MaxInt64
	for i := range g.route.peers {
		g.route.peers[i].used = false
	}
	for r := range g.pending.all() {
		if r.hasty && now >= r.Deadline {
			g.giveUp(now, r)
			continue
		} else if r.hasty {
			g.alarm = min(g.alarm, r.Deadline)
		}
		switch {
		case r.held:
		case r.at == 0 && r.state == unopened && r.refusal == outcome.Overloaded && g.hopeless(now, r):
			g.giveUp(now, r)
		case r.at == 0 && now >= r.until:
			g.offer(now, r)
		case r.at == 0:
			g.alarm = min(g.alarm, r.until)
		default:
			p := g.route.peer(r.at)
			p.used, p.overdue = true, p.overdue || now-r.since >= g.patience()
		}
	}
}

// probe finds out whether a silent peer is gone, or a suspect one is back.
func (g *Group[T]) probe(now Time, p *peer) {
	silent := p.overdue && now-p.heard >= g.patience()
	pardonEvery := g.pardonEvery()
	if p.node == g.route.leader {
		pardonEvery = g.patience()
	}
	switch {
	case silent && p.probing:
		if now-p.probed >= g.probeTimeout()+g.window.wait(now) {
			if g.leave(now, p.node); g.route.best().suspect {
				// The silence may be one long queue, which each round of copies would lengthen.
				g.window.size = allowance
			}
		}
	case silent || p.suspect && now-p.probed >= pardonEvery:
		p.probing, p.probed = silent, now
		g.driver.Locate(p.node)
	}
}
