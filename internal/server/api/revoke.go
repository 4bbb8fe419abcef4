package api

import (
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/network/auth"
)

// revokedLinger is how long a revoked connection has to take the replies to what the cluster already had.
// Without them, a library would send those writes again.
const revokedLinger = 5 * time.Second

// A grant is a role that a connection has had, and the secret that gave it.
type grant struct {
	credential auth.Credential
	role       auth.Role
}

// noteGrant records the present login. Earlier ones count too if commands of theirs may still wait.
func (c *conn) noteGrant() {
	if c.Owed() == 0 && c.tx == nil {
		c.grants = c.grants[:0]
	}
	if g := (grant{c.credential, c.role}); !slices.Contains(c.grants, g) {
		c.grants = append(c.grants, g)
	}
}

// allows is permits, by a role that may have been raised since the login.
func (c *conn) allows(s *spec, args [][]byte) bool {
	if c.permits(s, args) {
		return true
	}
	if c.role != auth.Guest {
		c.role = max(c.role, c.server.cfg.Users.Role(c.credential))
		c.noteGrant()
	}
	return c.permits(s, args)
}

// EndRevoked ends the connections whose users no longer have their role. From its return on,
// no command of theirs reaches the cluster, wherever it waits. After revokedLinger they are closed.
func (s *Server) EndRevoked() {
	lost := func(g grant) bool { return s.cfg.Users.Role(g.credential) < g.role }
	s.eachConn(func(c *conn) {
		c.mu.Lock()
		revoke := slices.ContainsFunc(c.grants, lost) && !c.Revoked.Swap(true)
		if revoke {
			c.quit, c.revokedAt = c.quit || !c.WrotePlainly(), s.uptime() // see stop.go
		}
		c.mu.Unlock()
		if !revoke {
			return
		}
		c.interruptRead()
		time.AfterFunc(revokedLinger, func() {
			s.places.mu.Lock()
			defer s.places.mu.Unlock()
			s.places.giveUp(c)
		})
	})
}

// awaitTurn is the barrier before a command that acts by itself, and so does not pass [pipeline.run].
func (c *conn) awaitTurn() error {
	c.Barrier()
	if c.Revoked.Load() {
		return front.ErrRevoked
	}
	return nil
}
