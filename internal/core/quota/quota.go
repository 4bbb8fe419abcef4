// Package quota bounds the heavy work that all the leaders of one node have proposed, and not yet applied.
// Each group has a bound of its own, but a node may lead hundreds.
package quota

import (
	"slices"
	"time"
)

// A Pool is shared by the leaders of one node.
type Pool struct {
	mu      Lock
	holders []*Share
	waiting []*Share // in the order of their tickets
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
//  1. A share has room unless the shares that it has not overtaken hold more than the limit.
//  2. It has overtaken another once its group has applied an entry that was proposed Patience after the other last took work.
//     So a group that cannot commit holds up no group that can, and groups that stall together share one limit.
//  3. A share that has used the pool up is refused until all that were waiting then have been admitted,
//     but for those that have no room, or have stopped asking.
type Share struct {
	Pool  *Pool
	Limit int64 // of the pool

	// The leader keeps these up to date, by a clock that the node's leaders share.
	Now, Patience time.Duration
	Reached       time.Duration // it has applied an entry that it proposed this late

	// These change only under the pool's lock, since other shares read them.
	held    int64
	took    time.Duration // when held last rose
	asked   time.Duration // Now, as the pool last saw it
	reached time.Duration // likewise
	ticket  uint64        // while it waits
	behind  uint64        // the last ticket of rule 3
}

// Admit reports whether the leader may begin heavy work, and if so has it hold that much. If not, it must ask again, or Leave.
func (s *Share) Admit(work int64) bool {
	p := s.Pool
	if p == nil {
		return true
	}
	s.lock()
	defer p.mu.Unlock()
	if !s.hasRoom(s.Patience) || s.givesWay() {
		if s.ticket == 0 {
			p.issued++
			s.ticket, p.waiting = p.issued, append(p.waiting, s)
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

// Hold sets the work that the leader has under way, and reports whether it has room for more.
func (s *Share) Hold(work int64) (more bool) {
	p := s.Pool
	if p == nil || work == 0 && s.held == 0 {
		return true
	}
	s.lock()
	defer p.mu.Unlock()
	s.hold(work)
	return s.hasRoom(s.Patience)
}

// Leave gives up all that s holds or waits for.
func (s *Share) Leave() {
	if p := s.Pool; p != nil {
		s.lock()
		defer p.mu.Unlock()
		s.stopWaiting()
		s.hold(0)
	}
}

func (s *Share) lock() {
	s.Pool.mu.Lock()
	s.asked, s.reached = s.Now, s.Reached
}

// hasRoom is rules 1 and 2. Another share may call it.
func (s *Share) hasRoom(patience time.Duration) bool {
	var used int64
	for _, h := range s.Pool.holders {
		if s.reached <= h.took+patience {
			used += h.held
		}
	}
	return used <= s.Limit
}

// givesWay is rule 3.
func (s *Share) givesWay() bool {
	for _, w := range s.Pool.waiting {
		if w == s || w.ticket > s.behind {
			break
		}
		if s.Now-w.asked <= s.Patience && w.hasRoom(s.Patience) {
			return true
		}
	}
	return false
}

func (s *Share) hold(work int64) {
	p := s.Pool
	if !s.hasRoom(s.Patience) {
		s.behind = p.issued
	}
	if work > s.held {
		s.took = s.Now
	}
	if work == 0 {
		p.holders = s.outOf(p.holders)
	} else if s.held == 0 {
		p.holders = append(p.holders, s)
	}
	s.held = work
}

func (s *Share) stopWaiting() { s.Pool.waiting, s.ticket = s.outOf(s.Pool.waiting), 0 }

func (s *Share) outOf(list []*Share) []*Share {
	return slices.DeleteFunc(list, func(other *Share) bool { return other == s })
}
