package settle

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file sends all that a group sends to its home, or its reads to a replica in the client's zone. See homes.go.
// A home stands in for the leader, also for resends and questions, and while there is none. To go elsewhere
// in a fault would multiply the client's packets just when the nodes have least room. See journal/515-one-home-whatever-happens.md.

// crowdsHome is the number of requests from which a group may be taking too much of its home's window.
const crowdsHome = 16

// SetHomes reports a change of the client's homes. Requests that are out stay where they are.
func (g *Group[T]) SetHomes(h Homes) {
	g.route.homes = h
	for i := range g.route.peers {
		g.route.peers[i].setHomes(h)
	}
}

func (p *peer) setHomes(h Homes) {
	p.place, p.near = 1+slices.Index(h.Order, p.node), slices.Contains(h.Near, p.node)
}

// mayHost reports whether p is fit to be given requests in the leader's place, and knows of a leader.
func (p *peer) mayHost() bool { return p.rank() == 0 && !p.leaderless }

// home returns the first usable replica of the best rank in the client's order, or nil.
func (r *route) home() *peer { return r.firstHome((*peer).usable) }

func (r *route) firstHome(fit func(*peer) bool) (home *peer) {
	if len(r.homes.Order) == 0 {
		return nil
	}
	for i := range r.peers {
		p := &r.peers[i]
		if p.place != 0 && fit(p) && (home == nil || cmp.Or(p.rank()-home.rank(), p.place-home.place) < 0) {
			home = p
		}
	}
	return home
}

// nearby returns a follower in the client's zone, unless the leader is there too, or nil.
func (r *route) nearby() *peer {
	if len(r.homes.Near) == 0 || !r.led() || r.peer(r.leader).near {
		return nil
	}
	return r.nth(0, func(p *peer) bool { return p.near && p.mayHost() })
}

// entrance returns where the group's new writes go.
func (g *Group[T]) entrance() *peer { return g.route.best() }

// burdens reports whether the group has stalled, and has a third of all that is out or waits at its home.
// All groups share that window, so it would soon hold up the others. A long round is no stall.
func (g *Group[T]) burdens(now Time, home *peer) bool {
	stalled := g.pending.len >= crowdsHome && now-max(g.pending.first.Started, g.progress, g.owed) >= g.timeout()/2
	if !stalled {
		return false
	}
	o, own := g.account(home.node).outbox, g.outstanding+g.held.queued
	return 3*own > o.load() && now-g.progress >= 2*o.state(now).Round
}

// destination returns where r's next step is to be taken.
func (g *Group[T]) destination(now Time, r *Request[T]) *peer {
	r.spreads, r.hosted = r.Spread, false
	if r.Spread {
		return g.route.reader(now, g.rand)
	}
	if home := g.route.home(); home != nil { // the clients' homes are spread already
		if r.Once && home.leaderless { // it would refuse r for good, though the group may serve
			home = cmp.Or(g.route.firstHome((*peer).mayHost), home)
		}
		if !g.stuck && g.burdens(now, home) {
			g.setStuck(now, true)
		}
		r.hosted = home.node != g.route.leader
		return home
	}
	p := g.route.best()
	if r.Kind != Read {
		return p
	}
	if r.Attempts == 0 && !r.Probe && !p.near {
		if near := g.route.nearby(); near != nil {
			r.hosted = true
			return near
		}
	}
	if g.heat.spreads(now) {
		r.spreads = true
		return g.route.reader(now, g.rand)
	}
	return p
}

// waitsAtHome reports whether r, which node has refused for lack of a leader, is to try there again.
// In an election every other node would refuse it too. A home that is cut off says so, or is left after half a timeout.
func (g *Group[T]) waitsAtHome(now Time, node cluster.NodeID, r *Request[T]) bool {
	home := g.route.home()
	return home != nil && home.node == node && !r.Once && now-r.FirstVerdict < g.timeout()/2
}

// failedByOutage reports whether r is a read that its home has refused after a long wait for a leader. Any other node would have too.
// One that is cut off refuses the next attempt at once.
func (g *Group[T]) failedByOutage(now Time, r *Request[T]) bool {
	home := g.route.home()
	outage := r.since < g.resumed || !g.leaderSeemsWell()
	return r.Kind == Read && home != nil && home.node == r.at && outage && now-r.since >= g.timeout()
}

// keepsTurn reports whether p, where r has waited, is still the node for it.
func (g *Group[T]) keepsTurn(r *Request[T], p *peer) bool {
	return p == g.route.best() || r.spreads || r.hosted && p.mayHost() && g.route.led()
}

// hosts reports whether p is one that gets new requests in the leader's place.
func (r *route) hosts(p *peer) bool { return (p.place != 0 || p.near) && p.node != r.leader }

// doubtHosts is for a group that has stalled. A host that answers the client, and serves other groups far sooner, may have lost its
// way to this group's leader. Or that leader is gone, and to move would only double the work. So the leader is asked first.
// One of a crowd waits its turn for that, up to two timeouts: all the others would ask at once.
func (g *Group[T]) doubtHosts(now Time) {
	waited := now - max(g.waitsSince(now), g.resumed, g.leftHosts)
	if waited < max(g.timeout()/2, min(g.route.homes.Turn, 2*g.timeout())) || !g.route.led() {
		return
	}
	for i := range g.route.peers {
		p := &g.route.peers[i]
		if p.out == 0 || !g.route.hosts(p) {
			continue
		}
		a := g.account(p.node)
		othersWait := a.outbox.load() > a.posted+g.held.queued && !a.outbox.servedSince(now-g.timeout()/4)
		if waited > 3*a.outbox.state(now).Round && (!othersWait || waited >= 2*g.timeout()) {
			p.doubted = now
			g.locate(now, g.route.leader)
		}
	}
}

// leaveDoubtedHosts follows the leader's answer. One that comes late shows that the leader itself has stalled, and the hosts are about to serve.
func (g *Group[T]) leaveDoubtedHosts(now Time) {
	for i := range g.route.peers {
		if p := &g.route.peers[i]; p.doubted > max(g.progress, g.resumed, now-g.tickEvery()) {
			p.doubted, g.leftHosts = 0, now
			g.fail(now, p.node)
			g.reclaim(now, func(holder *peer) bool { return holder == p })
		}
	}
}

// servedSince reports whether the node has served any group since t.
func (o *Outbox) servedSince(t Time) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.window.answered >= t
}

// Backlog returns for how long the oldest ordinary request has waited for the window.
func (o *Outbox) Backlog(now Time) time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.oldestWait(now)
}

// load returns the cost that is out or waits.
func (o *Outbox) load() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.outstanding + o.waiting
}
