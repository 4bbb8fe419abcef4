package api

import (
	"fmt"
	"strings"
	"testing"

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
		exec("-ERR reply too large…", times(9, "HGET {a}h f")...)
	}
	if n := logged() - before; n > 0 {
		t.Errorf("%d transactions were logged", n)
	}
	admin.expect("ONCE "+testID(1)+" INCR {a}n", "1")
}
