package api

import (
	"github.com/tallyhoe/verdict/internal/front"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

// This file has what differs with [Config.Proxy].

const (
	errStandalone failure = "ERR This instance has cluster support disabled"
	errUnreached  failure = "NOTREADY this proxy has not reached the cluster yet, and did not execute the command; the proxy's log says why"
)

// notReady returns the error for a command that came before the Backend.
func (s *Server) notReady() failure {
	if s.cfg.Proxy {
		return errUnreached
	} else if s.cfg.Outdated != nil && s.cfg.Outdated() {
		return errOutdated
	}
	return errNotReady
}

// atNodeOnly returns a handler that a proxy refuses, in the words by which clients know a standalone Redis.
func atNodeOnly(run func(*conn, [][]byte) error) func(*conn, [][]byte) error {
	return func(c *conn, args [][]byte) error {
		if c.server.cfg.Proxy {
			return errStandalone
		}
		return run(c, args)
	}
}

// mode returns what HELLO and INFO say of the server.
func (s *Server) mode() (name string, clusterEnabled int) {
	if s.cfg.Proxy {
		return "standalone", 0
	}
	return "cluster", 1
}

// Held returns the number of connections, and the bytes that they hold.
func (s *Server) Held() (conns, bytes int64) { return s.Budget.Conns.Load(), s.Budget.All.Load() }

// startSplitRead starts a read of keys in several slots, which the Backend splits.
func (c *conn) startSplitRead(kind command.QueryKind, keys [][]byte, f front.Form) error {
	for _, key := range keys {
		if len(key) > command.MaxKey {
			return syntax.ErrKeyTooLarge
		}
	}
	if err := c.needNode(); err != nil {
		return err
	}
	values := 0
	if kind == command.Values {
		values = len(keys)
	}
	k := c.NewRead(0, keys[:values], keys[values:], f)
	k.Slot = front.NoSlot
	c.startAlone(k)
	return nil
}
