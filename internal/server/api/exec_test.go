package api

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// finalize brings the cluster to the newest level.
func (r *rig) finalize() { r.editMap(func(m *cluster.Map) { m.Level = cluster.NewestLevel }) }

func TestATransactionThatOnlyReadsIsNotLogged(t *testing.T) {
	r, _, _ := startWithUsers(t)
	r.finalize()
	reader, admin, large := r.dial(), r.dial(), strings.Repeat("x", 700_000)
	admin.script("AUTH ann ann -> OK\nHSET {a}h f " + large + " g small -> 2\nSET {a}s text -> OK")
	reader.expect("AUTH bob bob", "OK")
	logged := func() (index uint64) {
		r.with(func() { index = r.index })
		return index
	}
	before := logged()
	for _, c := range []*client{reader, admin} {
		exec := func(want string, commands ...string) {
			t.Helper()
			c.send(append(append([]string{"MULTI"}, commands...), "ONCE "+testID(1)+" EXEC")...)
			c.want(append(append([]string{"OK"}, times(len(commands), "QUEUED")...), want)...)
		}
		exec("[2 PONG [text nil] -WRONGTYPE … 1 small]", "HLEN {a}h", "PING", "MGET {a}s {a}t", "HLEN {a}s", "EXISTS {a}s", "HGET {a}h g")
		exec(fmt.Sprint(times(5, large)), times(5, "HGET {a}h f")...)
		exec("-EXECABORT …", times(9, "HGET {a}h f")...)
	}
	if n := logged() - before; n > 0 {
		t.Errorf("%d transactions were logged", n)
	}
	admin.expect("ONCE "+testID(1)+" INCR {a}n", "1")
}

// A node of b01ab46a would stop a joined read after 1 MiB.
func TestBeforeFinalizeATransactionThatOnlyReadsHasItsWholeReply(t *testing.T) {
	r, _, _ := startWithUsers(t)
	r.editMap(func(m *cluster.Map) { m.Level = cluster.WholeJoinLevel - 1 })
	reader, admin, large := r.dial(), r.dial(), strings.Repeat("x", 700_000)
	admin.script("AUTH ann ann -> OK\nHSET {a}h f " + large + " -> 1")
	reader.expect("AUTH bob bob", "OK")
	for _, c := range []*client{reader, admin} {
		var before, after uint64
		r.with(func() { before = r.index })
		c.send("MULTI", "HGET {a}h f", "HGET {a}h f", "HGET {a}h f", "EXEC")
		c.want("OK", "QUEUED", "QUEUED", "QUEUED", fmt.Sprint(times(3, large)))
		r.with(func() { after = r.index })
		if c == admin && after == before {
			t.Error("it was sent as a read")
		}
	}
}

func TestBeforeFinalizeAReadersTransactionIsNotLogged(t *testing.T) {
	open := mark.OpenBug(t, "wire-9", "it was logged")
	r, _, _ := startWithUsers(t)
	r.editMap(func(m *cluster.Map) { m.Level = cluster.WholeJoinLevel - 1 })
	reader := r.dial()
	reader.expect("AUTH bob bob", "OK")
	var before, after uint64
	r.with(func() { before = r.index })
	reader.expectExec("[0]", "EXEC", "HLEN {a}h")
	r.with(func() { after = r.index })
	if after > before {
		open.Errorf("it was logged")
	}
}
