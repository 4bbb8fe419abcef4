package settle

import (
	"cmp"
	"time"

	"github.com/tallyhoe/verdict/internal/model/flow"
)

// postInterval is how often a busy group brings its pool up to date, so that groups rarely meet at its lock.
const postInterval = time.Millisecond

// A Pool is the credit of all of a client's groups that one node leads, so that each can use what the
// others have to spare. With hundreds of clients, a group's own is one or two requests, which chance often exceeds.
//
// A group may always use its own credit, so none can hold up another, and none has to wake another.
// A node then has at most twice the sum of the credits.
type Pool struct {
	mu                  Locker
	credit              flow.Credit
	groups, outstanding int
	latest              service // of the group that was last served; zero if none was
}

// A Locker guards what groups share. A *sync.Mutex is one.
type Locker interface {
	Lock()
	Unlock()
}

// NewPool returns an empty Pool, which groups use only under mu.
func NewPool(mu Locker) *Pool { return &Pool{mu: mu} }

// A service is how a node has lately served a group.
type service struct {
	grant flow.Grant
	round time.Duration
}

func (p *Pool) add(groups, outstanding int) (latest service) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.groups, p.outstanding = p.groups+groups, p.outstanding+outstanding
	return p.latest
}

// A member is a group's side of its leader's pool.
type member struct {
	pool   *Pool // nil if there is none
	posted int   // the outstanding cost that the pool counts
	served int   // the cost that it has yet to count
	at     Time  // of the latest post
}

// join leaves the member's pool for p, and returns what to expect there.
func (m *member) join(p *Pool) service {
	if m.pool != nil {
		m.pool.add(-1, -m.posted)
	}
	*m = member{pool: p}
	return p.add(1, 0)
}

// post brings the pool up to date, and reports whether it has credit to spare.
func (m *member) post(now Time, outstanding int, own service) (spare bool) {
	p := m.pool
	if p == nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if m.served > 0 {
		p.credit.Served(now, own.round, m.served, own.grant)
		p.latest = own
	}
	p.outstanding += outstanding - m.posted
	m.posted, m.served, m.at = outstanding, 0, now
	grant := cmp.Or(p.latest.grant, own.grant)
	grant.Allowance *= p.groups
	return p.outstanding < p.credit.Limit(now, grant)
}
