package e2e

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/chaos"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
)

func TestAProxyServesALargePlainWriteOverANarrowLink(t *testing.T) {
	heavy(t)
	t.Parallel()
	open := mark.OpenBugAtTimes(t, "K52", "the write got")
	network := chaos.NewNetwork()
	t.Cleanup(network.Close)
	var relay string
	behindRelay := func(n *local.Node) (addr, peer string, err error) {
		relay, err = network.Relay("node", n.Addr, func(net.Conn) (string, []byte, error) { return "proxy", nil, nil })
		return relay, n.Peer, err
	}
	startCluster(t, local.Config{Nodes: 1, Groups: 1, ElectionTimeout: time.Second, Advertise: behindRelay})
	proxy := newSidecar(t)
	proxy.start([]string{relay}, "--timeout", "3s")
	proxy.awaitPage("/readyz", "ok\n")
	defer network.Impair("node", chaos.Impairment{BytesPerSecond: 1e6})()
	stock := dial(t, proxy.addr)
	eventually(t, "a small write is served", func() bool { return stock.do("SET", "plan", "x") == "OK" })
	if reply := stock.do("SET", "plan", strings.Repeat("x", 700_000)); reply != "OK" {
		open.Errorf("the write got %v", reply)
	}
}

func TestTransactionsThatCopyAllTheyMayCauseNoElection(t *testing.T) {
	mark.Large(t)
	open := mark.OpenBugAtTimes(t, "meter-1", "changed their terms")
	nodes := startCluster(t, local.Config{Nodes: 3, Groups: 16}).Addrs()
	c := dial(t, nodes[0])
	terms := func() (all []any) {
		for tag := range 64 {
			c.served("GET", tag)
			all = append(all, c.served("LOCATE", tag).([]any)[1])
		}
		return all
	}
	var copiers []*conn
	for tag := range 9 {
		key := fmt.Sprintf("{%d}map", tag)
		c.store(key, strings.Repeat("0", 1e6))
		copier := dial(t, nodes[tag%len(nodes)])
		copier.expect("OK", "MULTI")
		for i := range 30 {
			copier.expect("QUEUED", "COPY", key, fmt.Sprint(key, i))
		}
		copiers = append(copiers, copier)
	}
	before := fmt.Sprint(terms())
	for _, copier := range copiers {
		copier.send("REQ", newID(), "EXEC")
		must(t, copier.flush())
	}
	for _, copier := range copiers {
		_, err := copier.receive()
		must(t, err)
	}
	if after := fmt.Sprint(terms()); after != before {
		open.Errorf("the groups have changed their terms from %s to %s", before, after)
	}
}
