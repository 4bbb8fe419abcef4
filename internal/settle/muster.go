package settle

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// By the time of an election, the backlog has usually gone round the old leader
// to a follower, which is now about to answer it. Sent to the new leader as well,
// it would be served twice, and delay every other group on both nodes. But that
// follower may be paused, or cut off with the old leader. So each node has a
// moment, the muster, in which to name the new leader too and keep what it holds.
func (g *Group[T]) musterTime() time.Duration { return g.cfg.ElectionTimeout / 20 }

// Leader reports that node from says who leads the group; zero for nobody.
func (g *Group[T]) Leader(now Time, from cluster.NodeID, term uint64, leader cluster.NodeID) {
	current := leader != 0 && term >= g.route.term
	g.route.hear(now, from, current)
	if p := g.route.peer(from); p != nil && current {
		p.term = term
	}
	if !current || term == g.route.term && g.route.leader != 0 {
		return
	}
	deposed := g.route.leader
	g.route.follow(term, leader)
	g.route.hear(now, leader, true)
	g.budget.excuse(g.pending.len)

	g.reclaim(now, func(p *peer) bool { return p == nil || p.node == deposed || p.suspect })
	if g.pending.len > 0 {
		g.muster = now + g.musterTime()
		g.wakeBy(g.muster)
	}
}

// endMuster takes their requests from the nodes that have not named the new leader in time.
func (g *Group[T]) endMuster(now Time) {
	switch {
	case g.muster == 0:
	case now < g.muster:
		g.wakeBy(g.muster)
	default:
		g.muster = 0
		g.reclaim(now, func(p *peer) bool { return p != nil && p.term < g.route.term })
	}
}

// reclaim dispatches each request whose holder is lost and is not the leader.
// The holder of a parked request is nil.
func (g *Group[T]) reclaim(now Time, lost func(holder *peer) bool) {
	for r := range g.pending.all() {
		if r.at != g.route.leader && !r.held && lost(g.route.peer(r.at)) {
			g.dispatch(now, r)
		}
	}
	g.ask()
}
