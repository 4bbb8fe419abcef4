package e2e

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/netns"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// A client sends DEL through a proxy and gets no reply, so it may have the seat released and sold by another way.
// The DEL is held up somewhere meanwhile, and must have no effect when it gets through.
func TestALateWriteThroughAProxyNeverEntersTheLog(t *testing.T) {
	heavy(t)
	t.Parallel()
	s := startProxySite(t, local.Config{Nodes: 1}) // whose leader stays in office, so no term ends the write
	if s == nil {
		return
	}
	node := s.Nodes()[0]
	freezeProxy := func() func() {
		must(t, s.proxy.Process.Signal(syscall.SIGSTOP))
		_, err := syscall.Wait4(s.proxy.Process.Pid, nil, syscall.WUNTRACED, nil)
		must(t, err)
		return func() { must(t, s.proxy.Process.Signal(syscall.SIGCONT)) }
	}
	freezeNode := func() func() {
		node.Pause()
		return node.Resume
	}
	cut := func() func() { return s.cut("proxy") }
	const waits, hangsUp, proxyDies = "the client waits", "the client hangs up", "the proxy is killed"
	cases := []struct {
		fault   string
		inflict func() (end func())
		then    string
	}{
		{"frozen proxy", freezeProxy, waits}, {"frozen proxy", freezeProxy, hangsUp},
		{"cut", cut, waits}, {"cut", cut, hangsUp}, {"cut", cut, proxyDies},
		{"frozen node", freezeNode, hangsUp}, {"frozen node", freezeNode, proxyDies},
	}
	direct := dial(t, node.Addr)
	var seats []string
	for i, c := range slices.Repeat(cases, *proxyFaults) {
		seat := fmt.Sprintf("%d: %s, and %s", i, c.fault, c.then)
		seats = append(seats, seat)
		client := dial(t, s.proxy.addr)
		client.commit(newID(), "SET", seat, "ann")
		end := c.inflict()
		client.send("DEL", seat)
		must(t, client.flush())
		time.Sleep(lease.Beat) // for the copy to get as far as it can
		switch c.then {
		case hangsUp:
			client.Close()
		case proxyDies:
			must(t, s.proxy.Process.Kill())
			s.proxy.Wait()
		}
		time.Sleep(2 * lease.Bound) // the length of the fault
		end()
		switch c.then {
		case waits:
			reply, err := client.receive()
			if !isError(reply, "NOTAPPLIED") {
				t.Errorf("%s: got %v (%v), want NOTAPPLIED", seat, reply, err)
			}
		case proxyDies:
			s.startProxy()
		}
		client.Close()
		s.proxy.awaitPage("/metrics", "verdict_proxy_connections 0\n")
	}
	for _, seat := range seats { // last, since TCP takes its time to send a copy again
		if got := direct.served("GET", seat); got != "ann" {
			t.Errorf("%s: the late DEL took effect", seat)
		}
	}
}

func TestProxyNamesAnUnknownWrite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 1})
	node, p := c.Nodes()[0], startSidecar(t, c, "--timeout", "1s")
	conn := dial(t, p.addr)
	conn.served("GET", "n")
	node.Pause()
	replies := typedReplies(conn, [][]any{{"INCR", "n"}, {"INCR", "n"}})
	node.Resume()
	direct := dial(t, node.Addr)
	for _, reply := range replies {
		id, named := strings.CutPrefix(fmt.Sprint(reply.Value), "UNKNOWN ")
		if !named {
			t.Fatalf("got %v, want UNKNOWN and an ID", reply.Value)
		}
		direct.expect("[not-applied cancelled 0]", "CANCEL", "n", id)
	}
	same(t, conn.served("GET", "n"), nil)
	p.awaitPage("/metrics", `verdict_proxy_writes_total{outcome="unknown"} 2`)
}

// A library that gives up sends its whole pipeline again. If each round had its own timeout, this one would take ten minutes.
func TestAPipelinesTimeoutsDoNotAddUpInAProxy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 1})
	node, p := c.Nodes()[0], startSidecar(t, c, "--timeout", "1s")
	conn := dial(t, p.addr)
	round := [][]any{{"GET", "a"}, {"EVAL", "return redis.call('INCR', KEYS[1])", 1, "a"}, {"MGET", "a", "b"}, {"INCR", "b"}}
	node.Pause()
	defer time.AfterFunc(testTimeout, func() { conn.Close() }).Stop()
	replies := typedReplies(conn, slices.Repeat(round, 300))
	node.Resume()
	for _, reply := range replies {
		code, _, _ := strings.Cut(fmt.Sprint(reply.Value), " ")
		if !slices.Contains([]string{"REFUSED", "NOTAPPLIED", "UNKNOWN"}, code) {
			t.Fatalf("got %v from a frozen cluster", reply.Value)
		}
	}
	same(t, conn.served("GET", "{a}untouched"), nil)
}

// The proxy and two nodes of five still hear each other, and each gets a DEL, while the other three sell the seats.
func TestALateWriteDoesNotOutliveACutWithAMinority(t *testing.T) {
	heavy(t)
	t.Parallel()
	s := startProxySite(t, local.Config{Nodes: 5, Replicas: 5, Groups: 1, ElectionTimeout: time.Second})
	if s == nil {
		return
	}
	for round := range 3 * *proxyFaults {
		must(t, s.WaitReady(bounded(t)))
		leader, nodes := roles(t, s.Cluster, "seat")
		nodes = slices.Insert(nodes, []int{0, 4, 0}[round%3], leader) // in the minority, or not
		minority := []string{nodes[0].Name, nodes[1].Name, "proxy"}
		proxyHearsAll := round%3 == 2 // it may then get its DEL in before the sale
		if proxyHearsAll {
			minority = minority[:2]
		}
		var links []netns.Link
		for _, near := range minority {
			for _, far := range nodes[2:] {
				links = append(links, netns.Link{From: s.hosts[near], To: s.hosts[far.Name]}, netns.Link{From: s.hosts[far.Name], To: s.hosts[near]})
			}
		}
		clients, direct := []*conn{dial(t, s.proxy.addr), dial(t, nodes[0].Addr), dial(t, nodes[1].Addr)}, dial(t, nodes[2].Addr)
		for seat, c := range clients {
			c.commit(newID(), "DEL", seat) // this waits until TCP has got over the last cut
			c.expect("OK", "SET", seat, "ann")
		}
		heal, err := s.network.Cut(links)
		must(t, err)
		for seat, c := range clients {
			c.send("DEL", seat)
			must(t, c.flush())
		}
		time.Sleep(lease.Bound + 4*lease.Beat)
		for seat := range clients {
			direct.commit(newID(), "SET", seat, "bob")
		}
		must(t, heal())
		for seat, c := range clients {
			reply, err := c.receive()
			refused := isError(reply, "NOTAPPLIED") || isError(reply, "NOTREADY") || isError(reply, "UNKNOWN")
			mayCommit := seat == 0 && proxyHearsAll
			if owner := direct.served("GET", seat); !refused && !mayCommit || owner != "bob" {
				t.Errorf("round %d, client %d: got %v (%v), and the seat is %v", round, seat, reply, err, owner)
			}
			c.Close()
		}
	}
}

// IDAHEAD says that a write was not executed. So no copy may wait in a frozen leader, and be executed once its ID is valid.
func TestAProxyLeavesNoCopyOfAWriteThatGotIDAhead(t *testing.T) {
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 3, Replicas: 3, Groups: 1})
	conn := dial(t, startSidecar(t, c).addr)
	eventually(t, "IDAHEAD while the leader is frozen", func() bool { // on a busy machine, the ID may become valid first
		conn.commit(newID(), "DEL", "n")
		leader, _ := roles(t, c, "n")
		valid := time.Now().Add(time.Second)
		id := outcome.NewID(valid.Add(time.Minute).UnixMilli(), rand.Uint64(), rand.Uint64())
		leader.Pause()
		reply := typedReplies(conn, [][]any{{"REQ", id, "INCR", "n"}})[0].Value
		time.Sleep(time.Until(valid) + 200*time.Millisecond) // the length of the fault
		leader.Resume()
		if !strings.HasPrefix(fmt.Sprint(reply), "IDAHEAD") {
			return false
		}
		woken := dial(t, leader.Addr)
		woken.commit(newID(), "DEL", "{n}other")
		woken.expect("[not-applied cancelled 0]", "CANCEL", "n", id)
		return true
	})
}
