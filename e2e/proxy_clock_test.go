package e2e

import (
	"net"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/chaos"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/lease"
)

// Every packet from the proxy takes longer than a lease, also those by which the node learns the proxy's clock.
func TestAWriteDoesNotOutliveItsLeaseOnALinkThatIsAlwaysSlow(t *testing.T) {
	heavy(t)
	t.Parallel()
	network := chaos.NewNetwork()
	t.Cleanup(network.Close)
	var relay string
	behindRelay := func(n *local.Node) (addr, peer string, err error) {
		relay, err = network.Relay("node", n.Addr, func(net.Conn) (string, []byte, error) { return "proxy", nil, nil })
		return relay, n.Peer, err
	}
	c := startCluster(t, local.Config{Nodes: 1, Groups: 1, ElectionTimeout: 800 * time.Millisecond, Advertise: behindRelay})
	direct := dial(t, c.Nodes()[0].Addr)
	direct.commit(newID(), "SET", "seat", "ann")

	defer network.Delay(chaos.Link{From: "proxy", To: "node"}, 2*lease.Bound)()
	proxy := newSidecar(t)
	proxy.start([]string{relay}, "--timeout", "10s")
	proxy.awaitPage("/readyz", "ok\n")
	stock := dial(t, proxy.addr)
	eventually(t, "the proxy reads", func() bool { return stock.do("GET", "seat") == "ann" })
	reply := stock.do("DEL", "seat")
	if got := direct.served("GET", "seat"); got != "ann" {
		t.Errorf("the late DEL took effect, and got %v", reply)
	}
}
