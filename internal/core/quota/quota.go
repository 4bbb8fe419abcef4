// Package quota bounds the heavy work that all the leaders of one node have proposed, and not yet applied.
// Each group has a bound of its own, but a node may lead hundreds.
package quota

import "slices"

// A Pool is shared by the leaders of one node.
type Pool struct {
	mu      Lock
	used    int64
	waiting []uint64 // tickets, in order
	issued  uint64   // the last ticket
}

// A Lock is one that a node's hosts share.
type Lock interface {
	Lock()
	Unlock()
}

// NewPool returns an empty Pool, which mu guards.
func NewPool(mu Lock) *Pool { return &Pool{mu: mu} }

// A Share is one leader's part in a Pool. Without a Pool it is never refused.
//
//  1. The pool's use is the sum of what its shares hold.
//  2. A share that has used the pool up is refused until all that were waiting then have been admitted.
type Share struct {
	Pool  *Pool
	Limit int64 // of the pool

	held   int64
	ticket uint64 // while it waits
	behind uint64 // the last ticket of rule 2
}

// Admit reports whether the leader may begin heavy work, and if so has it hold that much. If not, it must ask again, or Leave.
func (s *Share) Admit(work int64) bool {
	p := s.Pool
	if p == nil {
		return true
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.used > s.Limit || len(p.waiting) > 0 && p.waiting[0] <= s.behind && p.waiting[0] != s.ticket {
		if s.ticket == 0 {
			p.issued++
			s.ticket, p.waiting = p.issued, append(p.waiting, p.issued)
		}
		return false
	}
	s.stopWaiting()
	s.behind = 0
	s.hold(work)
	return true
}

// Waits reports whether the last Admit has refused.
func (s *Share) Waits() bool { return s.ticket != 0 }

// Hold sets the work that the leader has under way, and reports whether the pool has room for more.
func (s *Share) Hold(work int64) (more bool) {
	p := s.Pool
	if p == nil || work == 0 && s.held == 0 {
		return true
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	s.hold(work)
	return p.used <= s.Limit
}

// Leave gives up all that s holds or waits for.
func (s *Share) Leave() {
	if p := s.Pool; p != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		s.stopWaiting()
		s.hold(0)
	}
}

func (s *Share) hold(work int64) {
	if s.Pool.used > s.Limit {
		s.behind = s.Pool.issued
	}
	s.Pool.used += work - s.held
	s.held = work
}

func (s *Share) stopWaiting() {
	s.Pool.waiting = slices.DeleteFunc(s.Pool.waiting, func(t uint64) bool { return t == s.ticket })
	s.ticket = 0
}
