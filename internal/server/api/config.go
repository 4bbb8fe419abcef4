package api

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tallyhoe/verdict/internal/front/wording"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/network/resp"
)

// CONFIG GET pattern…, for the few parameters that Redis's tools ask about.
func configGet(c *conn, args [][]byte) error {
	var found []string
	for _, p := range []struct {
		name  string
		value any
	}{
		{"databases", 1},
		{"maxmemory", c.server.figures().MemoryLimit},
		{"maxmemory-policy", "noeviction"},
		{"slowlog-log-slower-than", c.server.slow.after.Load()},
		{"slowlog-max-len", c.server.slow.most.Load()},
	} {
		matches := func(pattern []byte) bool {
			return len(pattern) <= 64 && syntax.Match(bytes.ToLower(pattern), []byte(p.name))
		}
		if slices.ContainsFunc(args[2:], matches) {
			found = append(found, p.name, fmt.Sprint(p.value))
		}
	}
	c.Reply(func(dst []byte) []byte {
		dst = c.Version.AppendMap(dst, len(found)/2)
		for _, word := range found {
			dst = resp.AppendBulk(dst, word)
		}
		return dst
	})
	return nil
}

// CONFIG SET parameter value, which lasts as long as the process.
func configSet(c *conn, args [][]byte) error {
	var setting *atomic.Int64
	var least, most int64
	switch {
	case syntax.Is(args[2], "slowlog-log-slower-than"):
		setting, least, most = &c.server.slow.after, -1, 1e12
	case syntax.Is(args[2], "slowlog-max-len"):
		setting, most = &c.server.slow.most, maxSlowEntries
	default:
		return failure("ERR CONFIG SET takes only slowlog-log-slower-than and slowlog-max-len; 'verdict config' has the cluster's settings")
	}
	n, err := syntax.ParseInt(args[3])
	if err != nil || n < least || n > most {
		return syntax.Failf("ERR the value must be an integer from %d to %d", least, most)
	}
	if err := c.awaitTurn(); err != nil {
		return err
	}
	c.caller().LogAction(c.server.cfg.Logger, "config set", bytes.Join(args[2:], []byte(" ")))
	setting.Store(n)
	c.Reply(wording.AppendOK)
	return nil
}
