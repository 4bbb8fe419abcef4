package e2e

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/network/transport"
)

// These tests judge by the bytes that pass, and not by time, so a busy machine does not fail them.

// narrowRate is 100 Mbit/s, as in the fault narrow of bench faults.
const narrowRate = 100e6 / 8

// A narrowing stands before every peer port. Each node takes in its data and
// bulk lanes at narrowRate. The control lane is not held up, and nothing is lost.
type narrowing struct {
	narrow atomic.Bool                   // until it is set, the links are as wide as they can be
	passed [transport.Calls]atomic.Int64 // bytes since then, by lane
}

func startNarrows(t *testing.T, groups int) (*local.Cluster, *narrowing) {
	narrows := new(narrowing)
	return startCluster(t, local.Config{
		Groups: groups,
		Advertise: func(n *local.Node) (addr, peer string, err error) {
			l, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				return "", "", err
			}
			t.Cleanup(func() { l.Close() })
			limit := rate.NewLimiter(narrowRate, narrowRate/20)
			go func() {
				for in, err := l.Accept(); err == nil; in, err = l.Accept() {
					go narrows.relay(in, n.Peer, limit)
				}
			}()
			return n.Addr, l.Addr().String(), nil
		},
	}), narrows
}

func (ns *narrowing) relay(in net.Conn, target string, limit *rate.Limiter) {
	defer in.Close()
	p, err := transport.ReadPreamble(in)
	if err != nil {
		return
	}
	out, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer out.Close()
	out.Write(p.Bytes())
	go func() {
		io.Copy(in, out)
		in.Close()
	}()
	if p.Lane != transport.Data && p.Lane != transport.Bulk {
		io.Copy(out, in)
		return
	}
	in.(*net.TCPConn).SetReadBuffer(256 << 10)
	for buf := make([]byte, 64<<10); err == nil; {
		var n int
		n, err = in.Read(buf)
		if ns.narrow.Load() {
			limit.WaitN(context.Background(), n)
			ns.passed[p.Lane].Add(int64(n))
		}
		out.Write(buf[:n]) // a failure ends the copy above, and so this loop
	}
}

// One node of three has missed many writes when another dies. Every group then needs it at once.
func TestGroupsThatAllNeedALaggingNodeServeAgainOverANarrowLink(t *testing.T) {
	mark.Large(t)
	t.Parallel()
	const groups, groupSize, valueSize = 32, 6 << 20, 64 << 10
	c, narrows := startNarrows(t, groups)
	survivor, laggard, victim := c.Nodes()[0], c.Nodes()[1], c.Nodes()[2]

	laggard.Pause()
	conn, value := dial(t, survivor.Addr), floodValue()[:valueSize]
	for g := range cluster.GroupID(groups) {
		for i := 0; i < groupSize/valueSize; i += 8 {
			write := []any{"MSET"}
			for j := range 8 {
				write = append(write, fmt.Sprintf("{%s}%d", keyIn(c, g), i+j), value)
			}
			conn.commit(newID(), write...)
		}
	}
	time.Sleep(time.Second) // until those entries are old
	narrows.narrow.Store(true)
	victim.Kill()
	laggard.Resume()

	var serving atomic.Int64
	for g := range cluster.GroupID(groups) {
		conn := dial(t, survivor.Addr)
		go func() {
			for {
				conn.send("REQ", newID(), "SET", keyIn(c, g), "ann")
				conn.flush()
				if reply, err := conn.receive(); err != nil {
					return
				} else if verdictOf(reply) == "committed" {
					serving.Add(1)
					return
				}
			}
		}()
	}
	began, passed := time.Now(), &narrows.passed[transport.Bulk]
	eventually(t, "all groups serve, or the link has carried their data three times over", func() bool {
		return serving.Load() == groups || passed.Load() > 3*groups*groupSize
	})
	t.Logf("%d groups of %d serve after %v; the node lacked %d MiB, and has been sent %d",
		serving.Load(), groups, time.Since(began).Round(time.Second), groups*groupSize>>20, passed.Load()>>20)
	if serving.Load() < groups {
		t.Fail()
	}
}

// Each node is sent one value of 1 MiB for each group, once. A second later, one node is sent a hold for each group.
func TestABurstOfLargeValuesDoesNotClogNarrowLinksWithCopies(t *testing.T) {
	mark.Large(t)
	t.Parallel()
	const groups, nodes, valueSize = 32, 3, 1 << 20
	const writes = groups * nodes
	const needed = writes * valueSize * nodes // to the leader, and from there to two followers
	c, narrows := startNarrows(t, groups)
	narrows.narrow.Store(true)

	var answered, unknown atomic.Int64
	write := func(n *local.Node, key, value string, done *atomic.Int64) {
		conn := dial(t, n.Addr)
		go func() {
			conn.send("SET", key, value)
			conn.flush()
			if reply, err := conn.receive(); isError(reply, "UNKNOWN") {
				unknown.Add(1)
				done.Add(1)
			} else if err == nil {
				done.Add(1)
			}
		}()
	}
	began, value := time.Now(), strings.Repeat("x", valueSize)
	for _, n := range c.Nodes() {
		for g := range cluster.GroupID(groups) {
			write(n, keyIn(c, g), value, &answered)
		}
	}
	time.Sleep(time.Second)
	var holds atomic.Int64
	for g := range cluster.GroupID(groups) {
		write(c.Nodes()[0], "{"+keyIn(c, g)+"}seat", "ann", &holds)
	}

	passed := func() int64 { return narrows.passed[transport.Data].Load() + narrows.passed[transport.Bulk].Load() }
	done := func() bool { return answered.Load() == writes && holds.Load() == groups }
	eventually(t, "all writes are answered, or the links have carried them four times over", func() bool {
		return done() || passed() > 4*needed
	})
	t.Logf("after %v, %d large writes of %d and %d holds of %d have an answer (%d UNKNOWN); the links had to carry %d MiB, and have carried %d",
		time.Since(began).Round(time.Second), answered.Load(), writes, holds.Load(), groups, unknown.Load(), needed>>20, passed()>>20)
	if !done() {
		t.Fail()
	}
}
