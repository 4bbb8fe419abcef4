package settle

import (
	"cmp"
	"time"

	"github.com/tallyhoe/verdict/internal/model/flow"
)

// This file decides whether a request may be sent: it needs credit, and a place in its leader's pool.

// Granted reports the grant of the node whose answer follows, with the time of a round trip to it added to the span.
// The client's own lag is added too, for each way: to send less would not shorten that.
//
// Refusals must not shorten the span. Only the node can tell its queue from a slow
// network, and a span that is shorter than a round would cause further refusals.
func (g *Group[T]) Granted(grant flow.Grant) {
	g.usualSpan = grant.Span + min(2*g.lag, g.timeout())
	grant.Span = max(grant.Covering(g.round).Span, g.usualSpan)
	g.grant = grant
}

// noteLag measures for how long the client has lately been kept from running, by how overdue its Tick is.
func (g *Group[T]) noteLag(now Time) {
	if g.due != 0 {
		g.lag = max(g.lag, min(now-g.due, g.timeout()))
	}
}

// overloaded reports whether the node says so, or refusals have shown it.
func (g *Group[T]) overloaded() bool { return g.grant.Shortened() || g.lastingOverload() }

// loaded reports whether requests queue, here or at the node.
func (g *Group[T]) loaded() bool { return g.held.len > 0 || g.grant.Shortened() }

// mayGo reports whether the credit and the driver have room for r. An orphan, a request whose caller has
// left, uses credit until it is answered: the group must still work through it.
// An urgent write takes a place without waiting its turn, so other requests wait for it.
func (g *Group[T]) mayGo(now Time, r *Request[T]) bool {
	refusable := r.Once && r.Unapplied() && !g.route.led() // no work for a node, and its caller wants to hear so
	return !g.queueFull() && (refusable || g.hasCredit(now, r) && (g.urgent(now, r) || g.hasPlace(now)))
}

// hasCredit allows an urgent write twice as much, unless an election has done so already. Busy
// groups get equal shares of a node, so the hottest would otherwise have all of the wait.
func (g *Group[T]) hasCredit(now Time, r *Request[T]) bool {
	times := 1
	if r.elected == 0 && g.urgent(now, r) {
		times = 2
	}
	if g.used().cost < times*g.credit.Limit(now, g.grant) {
		return true
	}
	if !g.pooled(now) || !g.member.mayBorrow(times) && now-g.member.at < postInterval {
		return false
	}
	g.post(now, g.member.mayBorrow(1))
	return g.member.mayBorrow(times)
}

func (g *Group[T]) hasPlace(now Time) bool {
	if g.member.places > 0 || !g.pooled(now) {
		return true
	}
	g.post(now, true)
	return g.member.places > 0
}

// used returns what counts against the credit.
func (g *Group[T]) used() load {
	orphans := g.route.orphans()
	return load{g.outstanding.requests + orphans, g.outstanding.cost + orphans*g.orphanCost}
}

// pooled reports whether the group counts in its leader's pool. One that does not serve must hold up no other.
// But if all are slow, to give their places to further requests would make them slower still. And a silent leader may only be busy.
func (g *Group[T]) pooled(now Time) bool {
	stuck := g.outstanding.requests > 0 && now-max(g.busy, g.owed) > max(g.timeout(), 3*g.member.round)
	return (g.route.led() || g.route.leaderIsSilent()) && !stuck
}

// post brings the leader's pool up to date.
func (g *Group[T]) post(now Time, wantsPlace bool) {
	var used, held load
	if g.pooled(now) && g.pending.len > 0 {
		used, held = load{g.outstanding.requests, g.used().cost}, load{g.held.len, g.held.cost}
	}
	latest := g.member.post(now, used, held, service{g.grant, g.round, g.busy}, wantsPlace)
	if latest.at > g.busy && g.outstanding.requests == 0 && g.route.led() { // it waits only for the others
		g.grant, g.round = latest.grant, latest.round
		if oldest := g.pending.first; oldest != nil {
			g.noteGap(max(g.busy, oldest.Started), latest.at)
		}
		g.busy = latest.at
	}
}

// postIfDue is post for a group that keeps its turn if it has something to send.
func (g *Group[T]) postIfDue(now Time) {
	if now-g.member.at >= postInterval || g.pending.len == 0 {
		hasCredit := g.member.mayBorrow(1) || g.used().cost < g.credit.Limit(now, g.grant)
		g.post(now, g.held.len > 0 && hasCredit && g.pooled(now))
	}
}

// earn counts a request that was served after it had been out for took.
func (g *Group[T]) earn(now Time, took time.Duration, cost int) {
	g.noteLag(now)
	g.credit.Served(now, took, cost, g.grant)
	g.member.served.add(1, cost)
	g.member.took += took
}

// moveCredit takes the credit to a new leader, with enough for the backlog to go in a round or two: what the group would have been
// served in the outage, and some of the rest on trust. All writes get credit, beside half of it for reads, if the old leader
// served as much in a timeout. While an overload lasts they are few. The group then brings no places, so only its writes go at once.
func (g *Group[T]) moveCredit(now Time) {
	if oldest := g.pending.first; oldest != nil {
		g.credit.Skip(max(oldest.Started, g.progress), now, g.grant)
	}
	if !g.overloaded() {
		g.credit.Served(now, 0, min(g.held.cost, flow.Trust), g.grant)
	}
	places := 0
	if !g.lastingOverload() {
		needed := min(g.pendingWritesCost(), g.member.servedIn(now, g.timeout()))
		g.credit.Served(now, 0, max(needed-g.credit.Limit(now, flow.Grant{Span: g.grant.Span})/2, 0), g.grant)
		places = min(g.pending.len, g.credit.Limit(now, flow.Grant{Span: g.grant.Span}))
	}
	if g.cfg.Pool != nil {
		there := g.member.join(now, g.cfg.Pool(g.route.leader), places)
		g.grant, g.round = cmp.Or(there.grant, g.grant), max(there.round, g.round)
	}
}

func (g *Group[T]) pendingWritesCost() (cost int) {
	for r := range g.pending.all() {
		if r.Kind == Write {
			cost += r.Cost
		}
	}
	return cost
}
