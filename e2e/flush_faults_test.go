package e2e

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

var flushRounds = flag.Int("flush-rounds", 1, "how often each fault strikes a flush")

// A leaderFault strikes a leader, or a proxy in front of it. It returns what ends it.
type leaderFault func(t *testing.T, leader *local.Node, proxy *sidecar) (heal func())

func killLeader(t *testing.T, leader *local.Node, _ *sidecar) func() {
	leader.Kill()
	return func() { must(t, leader.Start()) }
}

func freezeLeader(_ *testing.T, leader *local.Node, _ *sidecar) func() {
	leader.Pause()
	return leader.Resume
}

func killProxy(t *testing.T, _ *local.Node, proxy *sidecar) func() {
	must(t, proxy.Process.Kill())
	return func() {}
}

// strandDelete leaves a page's DEL in a frozen leader, with no proxy to cancel it.
func strandDelete(t *testing.T, leader *local.Node, proxy *sidecar) func() {
	leader.Pause()
	time.Sleep(10 * time.Millisecond)
	killProxy(t, leader, proxy)
	return leader.Resume
}

// OK means that every key has gone. However a flush ends, it takes no other tag's key, and none that is written afterwards.
func TestAFlushThatAFaultStrikesTakesOnlyItsOwnKeys(t *testing.T) {
	heavy(t)
	t.Parallel()
	const pages, page = 12, 1000
	cluster := startCluster(t, local.Config{Groups: 1})
	program := dial(t, startSidecar(t, cluster, "--tag", "shop").addr)
	neighbour := dial(t, startSidecar(t, cluster, "--tag", "shop2").addr)
	fill := func(c *conn, pages int) {
		for i := range pages {
			eventually(t, "a page is written", func() bool {
				return c.do("EVAL", "for i = 1, ARGV[1] do redis.call('SET', ARGV[2] .. ':' .. i, 1) end", 0, page, i) == nil
			})
		}
	}
	size := func(c *conn) (n int64) {
		eventually(t, "the keys are counted", func() (ok bool) {
			n, ok = c.do("DBSIZE").(int64)
			return ok
		})
		return n
	}
	fill(neighbour, 1)
	fill(program, pages)
	sample := []any{"EXISTS"}
	for i := range pages * 10 {
		sample = append(sample, fmt.Sprintf("%d:%d", i%pages, 1+i*8))
	}

	// strike reports whether the flush may have been under way.
	strike := func(name string, fault leaderFault, flags ...string) bool {
		proxy := startSidecar(t, cluster, append(flags, "--tag", "shop")...)
		defer proxy.Process.Kill()
		leader, _ := roles(t, cluster, "{shop}")
		flusher := dial(t, proxy.addr).begin("FLUSHDB")
		ended := make(chan any, 1)
		go func() {
			reply, _ := flusher.receive() // nil if the proxy was killed
			ended <- reply
		}()
		seen := int64(pages * 10)
		for seen == pages*10 && len(ended) == 0 {
			if n, ok := program.do(sample...).(int64); ok {
				seen = n
			}
		}
		midway := seen > 0 && len(ended) == 0
		heal := fault(t, leader, proxy)
		reply := <-ended
		if reply != "OK" {
			time.Sleep(time.Second) // after which its last DEL is a late write
		}
		left := size(program)
		t.Logf("%s, with %d of %d samples left: the flush gave %v, and left %d keys", name, seen, pages*10, reply, left)
		if reply == "OK" && left > 0 || reply != "OK" && reply != nil && !isError(reply, "UNFINISHED") && left < pages*page {
			t.Error("that reply is false")
		}

		fill(program, pages)
		heal()
		must(t, cluster.WaitReady(bounded(t)))
		same(t, size(program), pages*page)
		same(t, size(neighbour), page)
		return midway
	}
	outlastTimeout := func(*testing.T, *local.Node, *sidecar) func() {
		for _, n := range cluster.Nodes() {
			n.Pause()
			defer n.Resume()
		}
		time.Sleep(2 * time.Second)
		return func() {}
	}
	for range *flushRounds {
		eventually(t, "a flush is struck midway", func() bool { return strike("all frozen", outlastTimeout, "--timeout", "1s") })
		for name, fault := range map[string]leaderFault{"leader killed": killLeader, "leader frozen": freezeLeader, "proxy killed": killProxy, "DEL stranded": strandDelete} {
			eventually(t, "a flush is struck midway", func() bool { return strike(name, fault) })
		}
	}
}
