package settle

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/flow"
)

// This file keeps the outboxes told of what a group has outstanding.

// An account is a group's part in one node's [Outbox].
type account struct {
	node   cluster.NodeID
	outbox *Outbox
	cost   int // of the requests that are out at the node, or parked after its answer
	posted int // what the outbox counts
}

// A share is the part of a window that a group has earned. It follows the group to a new home or leader.
// That node's outbox would otherwise take the client's usual load for a surge, and its window would lag behind it.
type share struct {
	at     *account    // where new requests go
	served flow.Credit // in the last usualSpan, and since it moved there
}

func (s *share) moveTo(now Time, a *account) {
	if cost := s.served.Limit(now, flow.Grant{Span: usualSpan}); cost > 0 {
		a.outbox.inherit(now, cost)
	}
	*s = share{at: a}
}

// lendAllowance comes before the group uses another node than its usual one. It needs room there for questions too.
func (s *share) lendAllowance(now Time, a *account) {
	if s.at != nil {
		a.outbox.trustAtMost(now, 2*s.at.outbox.allowance(now))
	}
}

func (g *Group[T]) account(node cluster.NodeID) *account {
	if a := g.share.at; a != nil && a.node == node { // the others have left the cache
		return a
	}
	for _, a := range g.accounts {
		if a.node == node {
			return a
		}
	}
	a := &account{node: node}
	if g.cfg.Outbox != nil {
		a.outbox = g.cfg.Outbox(node)
	} else {
		a.outbox = NewOutbox(unshared{}, new(Baseline))
	}
	g.accounts = append(g.accounts, a)
	return a
}

func (g *Group[T]) bestOutbox() *Outbox { return g.account(g.entrance().node).outbox }

// charge makes r, which has been recalled, count at a node.
func (g *Group[T]) charge(now Time, r *Request[T], a *account) {
	if g.outstanding == 0 {
		g.owed = now
	}
	r.charged, a.cost, g.outstanding = a, a.cost+r.Cost, g.outstanding+r.Cost
	g.postChange(now, a)
}

// discharge undoes that, and returns the account that has yet to be posted, or nil.
func (g *Group[T]) discharge(r *Request[T]) *account {
	a := r.charged
	if a != nil {
		r.charged, a.cost, g.outstanding = nil, a.cost-r.Cost, g.outstanding-r.Cost
	}
	return a
}

// owes returns what a's outbox should count. An orphan, a request whose caller has left, counts until it is answered,
// since the node must still work through it. A group that is stuck or idle does not count, so that it holds up no other.
func (g *Group[T]) owes(a *account) int {
	if g.stuck || g.pending.len == 0 {
		return 0
	}
	if p := g.route.peer(a.node); p != nil && !p.Silent {
		return a.cost + p.orphans*g.orphanCost
	}
	return a.cost
}

func (g *Group[T]) postChange(now Time, a *account) {
	if a != nil && a.posted != g.owes(a) {
		g.post(now, a, posting{})
	}
}

func (g *Group[T]) post(now Time, a *account, p posting) {
	p.change, p.timeout, p.impatient = g.owes(a)-a.posted, g.timeout(), g.cfg.Impatient
	a.posted += p.change
	if a.outbox.post(now, p) && p.change <= 0 {
		g.wake(now, a.outbox)
	}
}

// wake sees to it that o's turns are taken.
func (g *Group[T]) wake(now Time, o *Outbox) {
	if g.cfg.Wake != nil {
		g.cfg.Wake(o)
	} else {
		g.wakeBy(now) // unless release comes first
	}
}

// earn counts a request that node has served, after it had been out for took.
func (g *Group[T]) earn(now Time, node cluster.NodeID, took time.Duration, cost int) {
	g.setStuck(now, false)
	g.share.served.Served(now, 0, cost, flow.Grant{Span: usualSpan})
	g.post(now, g.account(node), posting{served: cost, took: took})
}

func (g *Group[T]) setStuck(now Time, stuck bool) {
	if g.stuck != stuck {
		g.stuck, g.owed = stuck, now
		for _, a := range g.accounts {
			g.postChange(now, a)
		}
	}
}

// reviewAccounts finds out whether the group is stuck: it has answered nothing for far longer than its node usually takes.
// It also has turns taken that a race between groups has left.
func (g *Group[T]) reviewAccounts(now Time) {
	owed, silence := g.outstanding > 0 || g.pending.len > 0 && g.route.orphans() > 0, now-max(g.busy, g.owed)
	if !owed {
		g.setStuck(now, false)
	} else if !g.stuck && silence > g.timeout() {
		g.setStuck(now, silence > 3*g.bestOutbox().state(now).Round)
	}
	for _, a := range g.accounts {
		if a.posted != g.owes(a) || g.held.len > 0 {
			g.post(now, a, posting{})
		}
	}
}

// trustNewLeader tells its outbox what has gathered in the outage.
// A window that must first be earned would need a round for each doubling. In an overload there is nothing to gain.
func (g *Group[T]) trustNewLeader(now Time, deposed cluster.NodeID) {
	if deposed == 0 || g.pending.len == 0 || g.account(deposed).outbox.state(now).Refusing {
		return
	}
	cost := 0
	for r := g.pending.last; r != nil && cost < flow.Trust; r = r.prev {
		if r.held {
			cost += r.Cost
		}
	}
	g.bestOutbox().succeed(now, cost)
}
