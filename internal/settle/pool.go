package settle

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/model/flow"
)

const (
	// postInterval is how often a busy group brings its pool up to date, so that groups rarely meet at its lock.
	postInterval = time.Millisecond

	// An overload lasts while one request is refused for each servedPerRefusal that are served, over about overloadMemory.
	servedPerRefusal = 8
	overloadMemory   = 200 * time.Millisecond

	// A node's speed is measured over speedMemory too, which a stall or a shrunken credit hardly changes.
	speedMemory = time.Second
)

// A Pool is the account of all of a client's groups that one node leads. With hundreds of clients, a group's
// own credit is less than one request. That is too little for a chance burst, and one request for each group is too much for the node.
//
// So a group may borrow the credit that the others have to spare. And each request needs one of the
// pool's places: its credit, or twice that, counted in requests. Groups get them in turn.
//
// Invariants:
//  1. outstanding is the sum of the members' posted loads, and of their offers.
//  2. While any member waits, no place is free.
type Pool struct {
	mu          Locker
	groups      int
	outstanding load
	held        load // what waits in the members
	waiting     []*member
	latest      service // of the group that was last served; zero if none was

	credit, places  flow.Credit // in cost, and in requests
	served, refused flow.Credit // requests, over overloadMemory
	servedCost      flow.Credit
	speed           flow.Credit // the cost that was served, over speedMemory
}

// A Locker guards what groups share. A *sync.Mutex is one.
type Locker interface {
	Lock()
	Unlock()
}

// NewPool returns an empty Pool, which groups use only under mu.
func NewPool(mu Locker) *Pool { return &Pool{mu: mu} }

// unshared is the lock of a pool that only one group uses.
type unshared struct{}

func (unshared) Lock()   {}
func (unshared) Unlock() {}

// A load is some requests, and their cost.
type load struct{ requests, cost int }

func (l *load) add(requests, cost int) { l.requests, l.cost = l.requests+requests, l.cost+cost }

// A service is how a node has lately served a group.
type service struct {
	grant flow.Grant
	round time.Duration
	at    Time
}

// A member is a group's side of its leader's pool.
type member struct {
	pool *Pool
	wake func() // see [Config.Wake]

	// These are under the pool's lock.
	posted  load // what the pool counts, with the places that are unused
	held    load // likewise
	offered int  // places, since the latest post
	waits   bool

	// What the pool has yet to count.
	served  load
	took    time.Duration // the sum, for those
	refused int

	// As of the latest post.
	at       Time
	places   int           // unused
	round    time.Duration // of the group that was last served
	queued   int           // requests that all members hold
	queue    time.Duration // see [Pool.queue]
	used     int           // the cost that all members have outstanding
	credit   int           // the pool's; zero if there is no other member to borrow from
	overload bool          // it lasts
	crowded  bool          // a further request would wait long for a place
}

// join leaves the member's pool for p, and returns what to expect there. It brings so many places with it.
func (m *member) join(now Time, p *Pool, places int) service {
	if old := m.pool; old != nil {
		old.mu.Lock()
		old.groups--
		m.count(load{}, load{})
		m.setWaiting(false)
		old.mu.Unlock()
	}
	*m = member{pool: p, wake: m.wake}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.groups++
	p.places.Served(now, 0, places, cmp.Or(p.latest.grant, flow.Initial()))
	return p.latest
}

// servedIn returns the cost that the pool's node usually serves in d.
func (m *member) servedIn(now Time, d time.Duration) int {
	m.pool.mu.Lock()
	defer m.pool.mu.Unlock()
	return m.pool.speed.Limit(now, flow.Grant{Span: speedMemory}) * int(d.Milliseconds()) / int(speedMemory.Milliseconds())
}

// post brings the pool and the member up to date. A member that wants a place gets some, or waits its turn. Any other gives back what it has not used.
func (m *member) post(now Time, outstanding, held load, own service, wants bool) (latest service) {
	p := m.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	m.report(now, own)
	m.places = max(m.places, 0) + m.offered
	if !wants {
		m.places = 0
	}
	m.count(load{outstanding.requests + m.places, outstanding.cost}, held)
	m.setWaiting(wants && m.places == 0)

	grant := own.grant
	if p.groups > 1 {
		grant = cmp.Or(p.latest.grant, grant)
	}
	memory := flow.Grant{Span: overloadMemory}
	m.overload = servedPerRefusal*p.refused.Limit(now, memory) > p.served.Limit(now, memory)

	earned := p.places.Limit(now, flow.Grant{Span: grant.Span})
	p.offer(p.allPlaces(now, earned, grant, m.overload), m)
	m.places, m.posted.requests, m.offered = m.places+m.offered, m.posted.requests+m.offered, 0

	grant.Allowance *= p.groups
	m.round, m.queued, m.queue = p.latest.round, p.held.requests, p.queue(now)
	m.at, m.crowded = now, 2*len(p.waiting) > earned+1
	m.used, m.credit = p.outstanding.cost, 0
	if p.groups > 1 {
		m.credit = p.credit.Limit(now, grant)
	}
	return p.latest
}

// mayBorrow reports whether the pool has used less than so many times its credit.
func (m *member) mayBorrow(times int) bool { return m.used < times*m.credit }

// queue returns how long the node would take to serve all that is held, at the better of its latest speed and its usual one.
func (p *Pool) queue(now Time) time.Duration {
	over := func(served *flow.Credit, d time.Duration) time.Duration {
		cost := served.Limit(now, flow.Grant{Span: d})
		if cost == 0 {
			return never
		}
		return d * time.Duration(p.held.cost) / time.Duration(cost)
	}
	return min(over(&p.servedCost, overloadMemory), over(&p.speed, speedMemory))
}

// allPlaces adds those of the allowance to the places that have been earned. Until there
// is an overload there are about twice as many, so that each group has its own credit beside what another has borrowed.
func (p *Pool) allPlaces(now Time, earned int, grant flow.Grant, overload bool) int {
	memory := flow.Grant{Allowance: 1, Span: overloadMemory}
	recent := load{p.served.Limit(now, memory), p.servedCost.Limit(now, memory)}
	recent.add(p.outstanding.requests, max(p.outstanding.cost, p.outstanding.requests))
	allowance := 2 * (grant.Allowance - 1) * p.groups // the node has rounded each group's up
	places := earned + allowance*recent.requests/recent.cost + 1
	if !overload && !grant.Shortened() {
		places += earned + 2
	}
	return places
}

// report tells the pool what has become of the member's requests since the latest post.
func (m *member) report(now Time, own service) {
	p, memory := m.pool, flow.Grant{Span: overloadMemory}
	if m.served.requests > 0 {
		took := m.took / time.Duration(m.served.requests)
		p.credit.Served(now, took, m.served.cost, own.grant)
		p.places.Served(now, took, m.served.requests, own.grant)
		p.speed.Served(now, 0, m.served.cost, flow.Grant{Span: speedMemory})
		p.latest = own
	}
	p.served.Served(now, 0, m.served.requests, memory)
	p.servedCost.Served(now, 0, m.served.cost, memory)
	counted := max(p.served.Limit(now, memory)+servedPerRefusal-p.refused.Limit(now, memory), 0) // so that a great overload ends as soon as a small one
	p.refused.Served(now, 0, min(m.refused, counted), memory)
	m.served, m.took, m.refused = load{}, 0, 0
}

// count makes l and held all that the pool counts for the member.
func (m *member) count(l, held load) {
	m.pool.held.add(held.requests-m.held.requests, held.cost-m.held.cost)
	m.pool.outstanding.add(l.requests-m.posted.requests-m.offered, l.cost-m.posted.cost)
	m.posted, m.held, m.offered = l, held, 0
}

func (m *member) setWaiting(waits bool) {
	switch p := m.pool; {
	case waits && !m.waits:
		p.waiting = append(p.waiting, m)
	case !waits && m.waits:
		p.waiting = slices.DeleteFunc(p.waiting, func(other *member) bool { return other == m })
	}
	m.waits = waits
}

// offer shares out those of so many places that are free, and wakes those who get any, but for the caller.
func (p *Pool) offer(places int, caller *member) {
	for len(p.waiting) > 0 && p.outstanding.requests < places {
		m := p.waiting[0]
		m.setWaiting(false)
		m.offered = max((places-p.outstanding.requests)/p.groups, 1)
		p.outstanding.requests += m.offered
		if m != caller && m.wake != nil {
			m.wake()
		}
	}
}
