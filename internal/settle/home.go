package settle

import (
	"slices"
	"time"
)

// This file sends a group's new requests to its home, or its reads to a replica in the client's zone. See homes.go.
// Only a request's first sending goes that way, and only while the group has a leader. Questions, resends and
// cancellations go where they would without a home. So a home that is lost is left as any node that stands in for a leader is.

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

// mayHost reports whether p may be given new requests in the leader's place.
func (p *peer) mayHost() bool { return p.rank() == 0 && !p.leaderless }

// home returns the first replica in the client's order that is fit, or nil.
func (r *route) home() (home *peer) {
	if len(r.homes.Order) == 0 || !r.led() {
		return nil
	}
	for i := range r.peers {
		if p := &r.peers[i]; p.place != 0 && (home == nil || p.place < home.place) && p.mayHost() {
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
//
// All groups share the home's window, and one that has stalled would fill it and hold up the others. So such a group goes to its leader
// once it has a third of all that is out or waits there. One that is only hot or slow stays, since all clients' packets would swamp its leader.
func (g *Group[T]) entrance() *peer {
	if home := g.route.home(); home != nil && !g.bypassesHome {
		return home
	}
	return g.route.best()
}

func (g *Group[T]) burdensHome(now Time) bool {
	home := g.route.home()
	if home == nil || g.pending.len < crowdsHome {
		return false
	}
	stalled := now-max(g.pending.first.Started, g.progress) >= g.timeout()/2
	return stalled && 3*(g.outstanding+g.held.queued) > g.account(home.node).outbox.load()
}

// destination returns where r's next step is to be taken.
func (g *Group[T]) destination(now Time, r *Request[T]) *peer {
	r.spreads, r.hosted = r.Spread, false
	var p *peer
	switch {
	case r.Spread:
		return g.route.reader(now, g.rand)
	case r.Attempts > 0 || r.Settles() || r.Probe:
		p = g.route.best()
	default:
		g.bypassesHome = g.burdensHome(now)
		p = g.route.home()
		if p != nil && !g.bypassesHome { // the clients' homes are spread already
			r.hosted = p.node != g.route.leader
			return p
		}
		p = g.route.best()
		if r.Kind == Read && !p.near {
			if near := g.route.nearby(); near != nil {
				p = near
			}
		}
		r.hosted = p.node != g.route.leader && g.route.led()
	}
	if r.Kind == Read && !r.hosted && g.heat.spreads(now) {
		r.spreads = true
		return g.route.reader(now, g.rand)
	}
	return p
}

// keepsTurn reports whether p, where r has waited, is still the node for it.
func (g *Group[T]) keepsTurn(r *Request[T], p *peer) bool {
	return p == g.route.best() || r.spreads || r.hosted && p.mayHost() && g.route.led()
}

// hosts reports whether p is one that gets new requests in the leader's place.
func (r *route) hosts(p *peer) bool { return (p.place != 0 || p.near) && p.node != r.leader }

// doubtHosts is for a group that has stalled. A host that answers the client, and serves other groups far sooner, may have
// lost its way to this group's leader. It is taken to have failed, so its requests move once the leader has answered the client.
func (g *Group[T]) doubtHosts(now Time) {
	waited := now - g.waitsSince(now)
	if waited < g.timeout()/2 || !g.route.led() {
		return
	}
	for i := range g.route.peers {
		p := &g.route.peers[i]
		if p.out > 0 && g.route.hosts(p) && waited > 3*g.account(p.node).outbox.state(now).Round {
			g.fail(now, p.node)
		}
	}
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
