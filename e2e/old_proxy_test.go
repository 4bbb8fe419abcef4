package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// The connections greet the node as the proxies of 1b9dac7c and of later releases do.
func TestAProxyIsGivenNoCollectionThatItCannotRead(t *testing.T) {
	t.Parallel()
	untimed(t)
	node := startCluster(t, local.Config{Nodes: 1, Groups: 1}).Nodes()[0]
	addr := node.Addr
	c, old, later := dial(t, addr), dial(t, addr), dial(t, addr)
	old.do("ENCODED", "CLOCK", 0)
	later.do("ENCODED", "CLOCK", 0)
	later.expect("OK", "CLIENT", "SETINFO", "LEADERS", "yes")
	refuses := func(proxy *conn) (refused []bool) {
		for _, q := range []command.Query{command.NewScan(nil, 0, 100), command.NewPage(nil, command.List, command.Page{WholeGroup: true, Count: 100})} {
			refused = append(refused, strings.Contains(fmt.Sprint(proxy.do("ENCODED", "READ", 0, string(q))), "upgrade the proxy"))
		}
		return refused
	}
	c.store("{a}seat", "sold")
	same(t, refuses(old), "[false false]")
	c.served("HSET", "{a}h", "f", "v")
	same(t, refuses(old), "[true true]")
	eventually(t, "the node logs the cause", func() bool { return strings.Contains(textOf(t, node.Log), "upgrade the proxy") })
	same(t, refuses(later), "[false false]")

	for read, want := range map[string]value.Kind{"HGETALL": 0, "HKEYS": value.Array} {
		id := client.NewID().String()
		c.expect("OK", "MULTI")
		c.expect("QUEUED", read, "{a}h")
		c.expect("QUEUED", "INCR", "{a}n")
		c.do("REQ", id, "EXEC")
		kindAt := func(proxy *conn) value.Kind {
			verdict := proxy.do("CANCEL", "{a}n", id).([]any)
			same(t, verdict[0], "committed")
			head, _ := value.CutHead([]byte(verdict[5].(string)))
			return head.Kind
		}
		same(t, kindAt(old), want)
		same(t, kindAt(later), value.Array)
	}

	q, err := syntax.Named([]byte("hlen")).Query(nil, [][]byte{nil, []byte("{a}h")})
	must(t, err)
	old.do("ENCODED", "READ", 0, string(q)) // so it is of b01ab46a
	same(t, refuses(old), "[false false]")
}
