package api

import (
	"container/list"
	"sync"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/auth"
	"github.com/tallyhoe/verdict/internal/network/connlimit"
)

// Each connection is an open file, and the disk and the peers need files too. So a
// connection either has one of the server's places, or is in its guest limiter, and both are bounded.
// From the guest limiter it can still authenticate and send VERDICT, so an operator always gets in.

const errNoPlace failure = "NOTREADY this node has as many clients as its limit on open files allows, and did not execute the command; try another node"

// places counts the connections that have been admitted.
type places struct {
	mu     sync.Mutex
	shares connlimit.Shares
	taken  int

	ended    list.List // of the connections with a place, those that have ended; oldest first
	sweeping bool
}

// A place is what [places] knows of one connection. Its mutex guards it.
type place struct {
	held, closed bool
	ended        *list.Element
}

// shareFiles sets the server's bounds by the given limit on open files.
func (s *Server) shareFiles(limit int) {
	s.places.mu.Lock()
	s.places.shares = connlimit.Share(limit).Within(s.cfg.GuestMemory)
	s.places.makeRoom(s.places.shares.Clients)
	s.places.mu.Unlock()
	s.resizeGuests()
}

// resizeGuests suits the guest limiter's size to the places that are free.
func (s *Server) resizeGuests() { s.guests.Resize(s.places.guestLimit()) }

func (p *places) guestLimit() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.shares.GuestLimit(p.taken)
}

// take gives c a place, if there is one. An operator may have one beyond the clients' share.
func (p *places) take(c *conn, operator bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	limit := p.shares.Clients
	p.makeRoom(limit - 1)
	if operator {
		limit += p.shares.Operators
	}
	if p.taken >= limit || c.place.closed {
		return false
	}
	p.taken++
	c.place.held = true
	return true
}

// release notes that c's socket is closed.
func (p *places) release(c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.free(c)
}

func (p *places) free(c *conn) {
	if c.place.held {
		p.taken--
	}
	if c.place.ended != nil {
		p.ended.Remove(c.place.ended)
	}
	c.place = place{closed: true}
}

// takePlace moves c out of the guest limiter, if it is no guest and there is a place for it.
func (c *conn) takePlace(operator bool) bool {
	if c.role == auth.Guest {
		return false
	}
	c.admitted = c.admitted || c.server.places.take(c, operator)
	if c.admitted {
		c.leaveGuests()
	}
	return c.admitted
}

// mayRunUnadmitted tries again to get c a place, and reports whether c may run a command.
func (c *conn) mayRunUnadmitted(s *spec) bool {
	verb := s.name == "verdict"
	return c.takePlace(verb && c.role == auth.Admin) || verb || s.name == "auth" || s.name == "hello" || s.name == "quit" ||
		s.name == "topology" && c.name == cluster.ToolName
}
