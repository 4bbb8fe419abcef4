package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

const countScript = "return redis.call('incr', KEYS[1])"

func TestAScriptRunsOnceForAnID(t *testing.T) {
	t.Parallel()
	untimed(t)
	c := startCluster(t, withoutElections)
	for name, addr := range map[string]string{"node": c.Addrs()[0], "proxy": startSidecar(t, c).addr} {
		conn, other, id := dial(t, addr), dial(t, c.Addrs()[1]), newID()
		sha := conn.do("SCRIPT", "LOAD", countScript)
		same(t, conn.do("SCRIPT", "EXISTS", sha, "none"), []any{1, 0})
		same(t, resultOf(conn.commit(id, "EVALSHA", sha, 1, name)), 1)
		same(t, resultOf(other.commit(id, "EVAL", countScript, 1, name)), 1)
		same(t, resultOf(conn.do("CANCEL", name, id)), 1)
		conn.expectError("IDREUSED", "REQ", id, "EVAL", "return 1", 1, name)

		cancelled := newID()
		conn.do("CANCEL", name, cancelled)
		same(t, verdictOf(conn.do("REQ", cancelled, "EVALSHA", sha, 1, name)), "not-applied")
		same(t, resultOf(conn.commitExec(newID(), []any{"EVALSHA", sha, 1, name}, []any{"GET", name})), []any{2, "2"})
		same(t, conn.served("EVAL_RO", "return {redis.call('get', KEYS[1]), {ARGV[1]}}", 1, name, "a"), []any{"2", []any{"a"}})
		same(t, conn.served("EVAL", "return 7", 0), 7)
		same(t, conn.do("COMMAND", "GETKEYS", "EVALSHA", sha, 1, name, "a"), []any{name})

		conn.expectError("CROSSSLOT", "EVALSHA", sha, 2, "a", "b")
		conn.expectError("ERR", "EVALSHA", sha, 2, "a")
		conn.expectError("ERR", "SCRIPT", "LOAD", "return return")
		conn.expectError("ERR", "EVAL", strings.Repeat(" ", 48<<10+1), 1, name)
		conn.expect("OK", "SCRIPT", "FLUSH")
		conn.expectError("NOSCRIPT", "EVALSHA", sha, 1, name)
	}
}

func TestLockAndRateLimitLibraries(t *testing.T) {
	t.Parallel()
	untimed(t)
	c := startCluster(t, withoutElections)
	proxy, program := startSidecar(t, c).addr, filepath.Join(t.TempDir(), "libraries")
	output(t, "", "go", "build", "-C", "testdata/go", "-buildvcs=false", "-o", program)
	for name, library := range map[string]stockClient{
		"go": func(t *testing.T, addr string, clustered bool) {
			same(t, output(t, "", program, scriptArgs(t, "", addr, clustered)[1:]...), "ok\n")
		},
		"node": nodeScript("libraries"),
		"python": func(t *testing.T, addr string, clustered bool) {
			same(t, output(t, "", needRedisPy(t), scriptArgs(t, "testdata/redis_py_lock.py", addr, clustered)...), "ok\n")
		},
	} {
		t.Run(name+"/proxy", func(t *testing.T) { library(t, proxy, false) })
		t.Run(name+"/plain", func(t *testing.T) { library(t, c.Addrs()[0], false) })
		t.Run(name+"/cluster", func(t *testing.T) { library(t, c.Addrs()[0], true) })
	}
}

func TestAScriptLoadedAtAProxyRunsInOrderThroughAFailover(t *testing.T) {
	t.Parallel()
	scriptsAtProxy(t)
}

// scriptsAtProxy has 3,000 scripts executed through a failover, and as many after it. It returns how many of each were
// refused as late. Those must have waited for a lease's time, and must not show in the count. They are sent again.
func scriptsAtProxy(t *testing.T) []int {
	c := startCluster(t, local.Config{Groups: 1, ElectionTimeout: time.Second})
	conn := dial(t, startSidecar(t, c).addr)
	sha := conn.do("SCRIPT", "LOAD", countScript)
	const pipelined = 3000
	late, count := make([]int, 2), 0
	for count < 2*pipelined {
		leader, _ := roles(t, c, "n")
		round, left, sent := count/pipelined, pipelined-count%pipelined, time.Now()
		for range left {
			conn.send("EVALSHA", sha, 1, "n")
		}
		must(t, conn.flush())
		for range left {
			reply, err := conn.receive()
			must(t, err)
			if refusedAsLate(reply, sent) {
				late[round]++
				continue
			}
			count++
			if same(t, reply, count); count == 1 {
				leader.Kill()
			}
		}
	}
	return late
}

func TestBuyersSellOutTheBestSeatsByScript(t *testing.T) {
	t.Parallel()
	const rows, width, buyers = 20, 24, 200
	c, script := dialLibrary(t, startCluster(t, withoutElections), client.Options{Timeout: testTimeout}), client.Script(textOf(t, "testdata/best.lua"))
	var (
		crowd  sync.WaitGroup
		owners sync.Map
		writes atomic.Int64
	)
	began := time.Now()
	for buyer := range buyers {
		crowd.Go(func() {
			for order := 0; ; order++ {
				token := fmt.Sprint(buyer, "-", order)
				o := c.Eval(t.Context(), script, []string{"{gig:7}"}, []string{token, "2", "600000", fmt.Sprint(rows), fmt.Sprint(width)})
				writes.Add(1)
				if o.Status != client.Committed || o.Err != nil {
					t.Error(o)
				}
				if !o.Won() {
					return
				}
				for seat := range o.Reply().Elements() {
					if earlier, taken := owners.Swap(string(seat.Body), token); taken {
						t.Errorf("%s went to %s and %s", seat.Body, earlier, token)
					}
				}
			}
		})
	}
	crowd.Wait()
	t.Logf("sold out in %v", time.Since(began))
	same(t, writes.Load(), rows*width/2+buyers)
	for i := range rows * width {
		seat := fmt.Sprintf("{gig:7}:%d:%d", 1+i/width, 1+i%width)
		item, err := c.GetV(t.Context(), seat)
		must(t, err)
		owner, _ := owners.Load(seat)
		same(t, string(item.Value), owner)
	}
}

// BenchmarkLockScripts takes and releases locks in one group.
func BenchmarkLockScripts(b *testing.B) {
	const toggle client.Script = `if redis.call("get", KEYS[1]) == ARGV[1] then return redis.call("del", KEYS[1]) end
		return redis.call("set", KEYS[1], ARGV[1], "nx", "px", 30000)`
	c := dialLibrary(b, startCluster(b, local.Config{Groups: 1}), client.Options{})
	var cmd client.Command
	open := make(chan struct{}, 2000)
	done := func(o client.Outcome) {
		if !o.Won() {
			b.Error(o)
		}
		<-open
	}
	b.ResetTimer()
	for i := range b.N {
		open <- struct{}{}
		c.Start(cmd.Eval(toggle, [][]byte{fmt.Append(nil, "lock:", i%10000)}, []byte("0123456789abcdef")), done)
	}
	for range cap(open) {
		open <- struct{}{}
	}
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "scripts/s")
}
