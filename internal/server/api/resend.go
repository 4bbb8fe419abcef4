package api

import (
	"strings"
	"sync"

	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/model/command"
)

// This file has what a server does about libraries that resend plain writes. See [front.Stints].

const errResent failure = copyRefused + "it repeats a slow pipeline whose connection was just closed; read the keys, or use ONCE"

// repeatsAbandoned notes a write without an ID, and reports whether it is to be refused. It may release the mutex for a while.
func (c *conn) repeatsAbandoned(w command.Write) bool {
	if c.resends && c.server.cfg.Proxy {
		c.server.noteResendable(c.id, c.client.libName)
	}
	if c.tagged {
		return false
	}
	hash, came := uint64(w.Hash()), c.now
	if !c.repeats.Prepare(hash, c.now, 0) {
		c.poll(func() bool { return c.repeats.Prepare(hash, c.now, c.now-came) })
	}
	return c.repeats.Note(hash, c.now, func(bytes int) bool { return c.account.fits(bytes, forSpeed) })
}

// endRepeats is for a connection that has sent its last reply.
func (c *conn) endRepeats() {
	c.mu.Lock()
	slow, broken := c.repeats.Slow(), c.broken || c.wasReset
	c.mu.Unlock()
	abandoned := slow && (broken || !c.lastRepliesTaken())
	c.mu.Lock()
	defer c.mu.Unlock()
	if abandoned {
		c.repeats.Abandon(c.server.uptime())
	}
	c.repeats.Forget()
	c.repeats = front.Repeats{} // which takes no memory
	c.post()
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
