package api

import (
	"strings"
	"sync"
)

// This file has what a server does about libraries that resend plain writes. See [front.Stints].

// endPipeline is for a connection that has sent its last reply.
func (c *conn) endPipeline() {
	c.mu.Lock()
	slow, broken := c.MayBeResent(), c.Broken || c.wasReset
	c.mu.Unlock()
	abandoned := slow && (broken || !c.lastRepliesTaken())
	c.mu.Lock()
	defer c.mu.Unlock()
	c.End(c.server.uptime(), abandoned)
}

// resendsByDefault reports whether a library sends a command again after a lost connection, unless it is told not to.
func resendsByDefault(library string) bool {
	name, _, _ := strings.Cut(library, "(")
	switch name {
	case "go-redis", "redis-py", "valkey-py", "ioredis", "iovalkey":
		return true
	}
	return false
}

// resendableWrites counts the writes without an ID that come from such libraries.
type resendableWrites struct {
	count spreadCounter
	warn  sync.Once
}

func (s *Server) noteResendable(conn int64, library string) {
	s.resendable.count.add(conn)
	s.resendable.warn.Do(func() {
		s.cfg.Logger.Warn("a library that resends by default writes without ONCE, so a write can run twice if this proxy dies; use Verdict's adapter for it", "library", library)
	})
}

// Resendable returns how many writes without an ID have come from libraries that resend by default. Only a proxy counts them.
func (s *Server) Resendable() int64 { return s.resendable.count.load() }
