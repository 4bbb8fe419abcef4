package api

import (
	"github.com/tallyhoe/verdict/internal/front/wording"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

// A cache that is invalidated later is not linearizable, so no client may keep one. See journal/294-clients-that-would-cache.md.

const errCaching failure = "ERR Verdict refuses reads for a client's cache, because a cached read is not linearizable; turn that cache off, or read without it"

// clientTracking is CLIENT TRACKING OFF, or ON OPTIN, which tracks nothing until CLIENT CACHING asks for it.
func clientTracking(c *conn, args [][]byte) error {
	optsIn := len(args) == 4 && syntax.Is(args[2], "on") && syntax.Is(args[3], "optin")
	if !optsIn && !syntax.Is(args[2], "off") {
		return errCaching
	}
	c.Reply(wording.AppendOK)
	return nil
}

// clientCaching is CLIENT CACHING YES|NO.
func clientCaching(c *conn, _ [][]byte) error {
	c.wantsToCache = true
	return errCaching
}

// refuseReadToCache refuses the read that follows CLIENT CACHING, and so any transaction that it begins.
// A library has sent it without waiting, and would keep its reply in spite of the error before it.
func (c *conn) refuseReadToCache(s *spec) error {
	c.wantsToCache = !s.usesData()
	if s.read != nil {
		return errCaching
	}
	return nil
}
