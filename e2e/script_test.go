package e2e

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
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

const runaway = "redis.call('set', KEYS[1], 1) while true do local t = {a = 1} end"

// Were they run in one turn, these would take several election timeouts.
func TestRunawayScriptsCauseNoElection(t *testing.T) {
	mark.Large(t)
	t.Run("1 group", func(t *testing.T) { floodWithRunaways(t, 1, 150) })
	t.Run("64 groups", func(t *testing.T) { floodWithRunaways(t, 64, 150) })
	t.Run("after short scripts", burstOfRunaways)
}

// lostLeader leaves out the hand-overs that balance a new cluster.
var lostLeader = regexp.MustCompile(`predecessor=(timed-out|suspected)|too few voters answer|nothing commits`)

// termOf is for the key that is this number.
func (o operator) termOf(key int) uint64 {
	_, term, err := o.Leader(bounded(o.t), o.GroupOf(fmt.Sprint(key)))
	must(o.t, err)
	return term
}

// outlastElections returns the terms of so many keys, once no election up to those can cancel a script that is sent on conns.
func (o operator) outlastElections(keys int, conns ...*conn) (terms []uint64) {
	for key := range keys {
		terms = append(terms, o.termOf(key))
		for _, conn := range conns {
			conn.served("EXISTS", key) // so its server knows the leader
		}
	}
	time.Sleep(2 * o.status().Settings.ElectionTimeout)
	return terms
}

// rerunCancelled is for a script that an election has caught, and that was owed a verdict before it could run. A hand-over is an election.
func (o operator) rerunCancelled(conn *conn, key int, term uint64) {
	if o.termOf(key) == term {
		o.t.Fatalf("a script for key %d was not run, though its group has had no new leader", key)
	}
	same(o.t, strings.Contains(fmt.Sprint(conn.commit(newID(), "EVAL", runaway, 1, key)), "the script was stopped"), true)
}

// A group whose last script was short does not wait for its node's rest, so all of them start at once.
func burstOfRunaways(t *testing.T) {
	const groups = 64
	o := operate(t, local.Config{Groups: groups})
	o.awaitSettled()
	losses, conn := watchLosses(t, o.Cluster, lostLeader), dial(t, o.Addrs()[0])
	terms := o.outlastElections(groups, conn)
	var cancelled []int
	for _, script := range []string{"return 1", runaway} {
		for i := range groups {
			conn.send("REQ", newID(), "EVAL", script, 1, i)
		}
		must(t, conn.flush())
		for key := range groups {
			reply, err := conn.receive()
			must(t, err)
			if verdictOf(reply) != "committed" {
				same(t, reply, "[not-applied cancelled 0]")
				cancelled = append(cancelled, key)
			}
		}
	}
	for _, key := range cancelled {
		o.rerunCancelled(conn, key, terms[key])
	}
	same(t, losses(), 0)
}

func floodWithRunaways(t *testing.T, groups, scripts int) {
	o := operate(t, local.Config{Groups: groups})
	o.awaitSettled()
	losses, conns := watchLosses(t, o.Cluster, lostLeader), []*conn{dial(t, o.Addrs()[0]), dial(t, startSidecar(t, o.Cluster).addr)}
	terms := o.outlastElections(groups, conns...)
	for _, conn := range conns {
		var cancelled []int
		for i := range scripts {
			conn.send("REQ", newID(), "EVAL", runaway, 1, i%groups)
		}
		for i := range scripts { // these travel as sequences
			conn.send("REQ", newID(), "EVAL", runaway, 1, i%groups)
			conn.send("EXISTS", i%groups)
		}
		must(t, conn.flush())
		for i := range 3 * scripts {
			reply, err := conn.receive()
			must(t, err)
			if i >= scripts && (i-scripts)%2 == 1 {
				same(t, reply, 0)
			} else if fmt.Sprint(reply) == "[not-applied cancelled 0]" || isError(reply, "NOTREADY") {
				if i >= scripts {
					i = (i - scripts) / 2
				}
				cancelled = append(cancelled, i%groups)
			} else if !strings.Contains(fmt.Sprint(reply), "the script was stopped") {
				t.Fatalf("reply %d is %v", i, reply)
			}
		}
		for _, key := range cancelled {
			o.rerunCancelled(conn, key, terms[key])
		}
	}
	same(t, losses(), 0)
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
