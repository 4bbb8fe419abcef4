package server

import (
	"bufio"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// The old address is silent, as a machine that is gone is, so it takes a second to have the new one listed.
func TestANodeAtANewAddressTakesNoWriteBeforeItsPeersCanAnswer(t *testing.T) {
	r := newRig(t, 3)
	r.must(r.init(0))
	r.until(func() bool { code, _ := r.readyz(0); return code == 200 })
	r.stops[0]()
	silent, err := net.Listen("tcp", r.cfgs[0].Peer)
	r.must(err)
	defer silent.Close()
	addrs, claim, err := local.ClaimPorts()
	r.must(err)
	t.Cleanup(func() { claim.Close() })
	r.cfgs[0].Peer = addrs[1]

	began := time.Now()
	r.start(0)
	conn, err := net.Dial("tcp", r.cfgs[0].Addr)
	r.must(err)
	defer conn.Close()
	replies, reply := bufio.NewReader(conn), ""
	r.until(func() bool {
		_, err := conn.Write([]byte("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$1\r\nv\r\n"))
		r.must(err)
		reply, err = replies.ReadString('\n')
		r.must(err)
		return !strings.HasPrefix(reply, "-NOTREADY")
	})
	waited := time.Since(began)
	if listed, _ := ask[*cluster.Map](r, 0, "map", nil).Named("n0"); listed.Peer != r.cfgs[0].Peer && waited < listingWait {
		t.Errorf("after %v, and still listed at its old address, the node says %q", waited, reply)
	}
}

func TestANodeDoesNotAskItselfForNews(t *testing.T) {
	s := &server{cfg: Config{Peer: "new", Join: []string{"new", "b"}}, self: 1}
	s.record.Store(&record{})
	m := &cluster.Map{Nodes: []cluster.Node{{ID: 1, Peer: "old"}, {ID: 2, Peer: "b"}, {ID: 3, Peer: "c"}}}
	if got := slices.Sorted(slices.Values(s.somePeers(m, announceTo))); !slices.Equal(got, []string{"b", "c"}) {
		t.Errorf("it asks %v", got)
	}
}
