package e2e

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

func TestLocksAreReleasedAndRefusedIDsStayVoidWhenOutcomesRunOut(t *testing.T) {
	heavy(t)
	t.Parallel()
	o := operate(t, local.Config{Nodes: 3, Groups: 1, ServeFlags: append([]string{"--memory-limit", "4MiB"}, withoutSuspicion...)})
	c := dial(t, o.Node("n1").Addr)
	c.commit(newID(), "MSET", "{s}1", "ann", "{s}2", "ann", "{s}3", "ann")
	useless := func() []any { return []any{"REQ", newID(), "DEL", "{s}none"} }
	for sent := 0; c.tallyReplies(1000, useless, isNoRoom) < 1000; sent += 1000 {
		same(t, sent < 200_000, true)
	}

	const unlock = "if redis.call('get', KEYS[1]) == ARGV[1] then return redis.call('del', KEYS[1]) end return 0"
	refused := newID()
	same(t, isNoRoom(c.do("REQ", refused, "EVAL", unlock, 1, "{s}1", "bob")), true)
	same(t, isNoRoom(c.do("REQ", refused, "DEL", "{s}1")), true)
	same(t, resultOf(c.commit(newID(), "EVAL", unlock, 1, "{s}1", "ann")), 1)
	same(t, isNoRoom(c.do("REQ", newID(), "EVAL", "redis.call('set', KEYS[2], 'x') return redis.call('del', KEYS[1])", 2, "{s}2", "{s}new")), true)

	c.expect("OK", "MULTI")
	c.expect("QUEUED", "GET", "{s}3")
	c.expect("QUEUED", "DEL", "{s}3")
	c.commit(newID(), "EXEC")
	c.expect(1, "EXISTS", "{s}1", "{s}2", "{s}3")
}
