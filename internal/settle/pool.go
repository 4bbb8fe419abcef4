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
	servedInASurge   = 3 // it is a surge from this many down
	overloadMemory   = 500 * time.Millisecond
)

// A Pool is the account of all of a client's groups that one node leads. With hundreds of clients, a group's
// own credit is less than one request. That is too little for a chance burst, and one request for each group is too much for the node.
//
// So a group may borrow the credit that the others have to spare. And each request needs one of the
// pool's places: twice its credit, counted in requests. Groups get them in turn.
//
// Invariants:
//  1. outstanding is the sum of the members' posted loads, and of their offers.
//  2. While any member waits, no place is free.
type Pool struct {
	mu          Locker
	groups      int
	outstanding load
	waiting     []*member
	latest      service // of the group that was last served; zero if none was

	credit, places  flow.Credit // in cost, and in requests
	served, refused flow.Credit // requests, over overloadMemory
	servedCost      flow.Credit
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
	offered int  // places, since the latest post
	waits   bool

	// What the pool has yet to count.
	served  load
	took    time.Duration // the sum, for those
	refused int

	// As of the latest post.
	at       Time
	places   int  // unused
	spare    bool // the pool has credit to lend
	overload bool // it lasts
	surge    bool // and is a surge
	crowded  bool // a further request would wait long for a place
}

// join leaves the member's pool for p, and returns what to expect there. It brings so many places with it.
func (m *member) join(now Time, p *Pool, places int) service {
	if old := m.pool; old != nil {
		old.mu.Lock()
		old.groups--
		m.count(load{})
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

// post brings the pool and the member up to date. A member that wants a place gets some, or waits its turn. Any other gives back what it has not used.
func (m *member) post(now Time, outstanding load, own service, wants bool) (latest service) {
	p := m.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	m.report(now, own)
	m.places = max(m.places, 0) + m.offered
	if !wants {
		m.places = 0
	}
	m.count(load{outstanding.requests + m.places, outstanding.cost})
	m.setWaiting(wants && m.places == 0)

	grant := own.grant
	if p.groups > 1 {
		grant = cmp.Or(p.latest.grant, grant)
	}
	memory := flow.Grant{Span: overloadMemory}
	served, refused := p.served.Limit(now, memory), p.refused.Limit(now, memory)
	m.overload, m.surge = servedPerRefusal*refused > served, servedInASurge*refused > served

	earned := p.places.Limit(now, flow.Grant{Span: grant.Span})
	p.offer(2*earned+p.unearnedPlaces(now, grant, m.overload), m)
	m.places, m.posted.requests, m.offered = m.places+m.offered, m.posted.requests+m.offered, 0

	grant.Allowance *= p.groups
	m.at, m.crowded = now, 2*len(p.waiting) > earned+1
	m.spare = p.groups > 1 && p.outstanding.cost < p.credit.Limit(now, grant)
	return p.latest
}

// unearnedPlaces returns the places that the allowance gives. Until there is an overload, any request may be a small read.
func (p *Pool) unearnedPlaces(now Time, grant flow.Grant, overload bool) int {
	allowance := 2 * (grant.Allowance - 1) * p.groups // the node has rounded each group's up
	if !overload && !grant.Shortened() {
		return allowance + 3
	}
	memory := flow.Grant{Allowance: 1, Span: overloadMemory}
	return allowance*p.served.Limit(now, memory)/p.servedCost.Limit(now, memory) + 1
}

// report tells the pool what has become of the member's requests since the latest post.
func (m *member) report(now Time, own service) {
	p, memory := m.pool, flow.Grant{Span: overloadMemory}
	if m.served.requests > 0 {
		took := m.took / time.Duration(m.served.requests)
		p.credit.Served(now, took, m.served.cost, own.grant)
		p.places.Served(now, took, m.served.requests, own.grant)
		p.latest = own
	}
	p.served.Served(now, 0, m.served.requests, memory)
	p.servedCost.Served(now, 0, m.served.cost, memory)
	p.refused.Served(now, 0, m.refused, memory)
	m.served, m.took, m.refused = load{}, 0, 0
}

// count makes l all that the pool counts for the member.
func (m *member) count(l load) {
	m.pool.outstanding.add(l.requests-m.posted.requests-m.offered, l.cost-m.posted.cost)
	m.posted, m.offered = l, 0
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
