package e2e

import (
	"bufio"
	"net"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/netns"
)

// The node has its peers throughout, and the client never hangs up.
func TestAPlainWriteDoesNotOutliveACutOfItsClientAlone(t *testing.T) {
	heavy(t)
	t.Parallel()
	if !netns.Isolated() {
		rerunIsolated(t)
		return
	}
	must(t, netns.Init())
	network, err := netns.New()
	must(t, err)
	server, err := network.Add()
	must(t, err)
	gateway, err := network.Add()
	must(t, err)
	addr := startCluster(t, local.Config{
		Nodes: 1, Groups: 1,
		IP:            func(string) string { return server.IP },
		PrepareThread: func(*local.Node) error { return server.Enter() },
	}).Addrs()[0]
	var sock net.Conn
	must(t, gateway.Do(func() (err error) { sock, err = net.Dial("tcp", addr); return err }))
	defer sock.Close()
	first, second := &conn{sock, t, bufio.NewReader(sock), bufio.NewWriter(sock)}, dial(t, addr)
	first.store("seat", "held")

	heal, err := network.Cut([]netns.Link{{From: gateway, To: server}, {From: server, To: gateway}})
	must(t, err)
	first.send("DEL", "seat")
	must(t, first.flush())
	time.Sleep(3 * time.Second)
	second.store("seat", "sold")
	must(t, heal())

	reply, err := first.receive()
	must(t, err)
	if !isError(reply, "NOTREADY") {
		t.Errorf("a DEL that was three seconds late got %v", reply)
	}
	same(t, second.served("GET", "seat"), "sold")
	eventually(t, "the connection takes writes again", func() bool { return first.do("INCR", "n") == int64(1) })
}
