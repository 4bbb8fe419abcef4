package e2e

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
)

const longIncrement = "for i = 1, 60000 do local x = i + 1 end return redis.call('INCR', KEYS[1])"

// startWithSlowScripts starts a cluster whose nodes rest for 38 ms after a longIncrement, however fast the machine is.
func startWithSlowScripts(t *testing.T, cfg local.Config) *local.Cluster {
	cfg.ServeFlags = slices.Concat(cfg.ServeFlags, []string{"--slow-scripts"})
	return startCluster(t, cfg)
}

func TestAProxyDoesNotAnswerFateWithUnknownDuringTheGracePeriod(t *testing.T) {
	heavy(t)
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 5, Groups: 1, ElectionTimeout: time.Second, Grace: time.Hour})
	p := startSidecar(t, c, "--timeout", "1s")
	conn := dial(t, p.addr)
	local.Kill(c.Nodes()...)
	for _, n := range c.Nodes()[1:] {
		must(t, n.Start())
	}
	eventually(t, "the proxy knows that the group is down", func() bool {
		conn.do("GET", "n")
		return strings.Contains(p.page("/metrics"), "verdict_proxy_groups_down 1\n")
	})
	if reply := fmt.Sprint(conn.do("FATE", "n", "TERM", 1000, newID())); strings.Contains(reply, "unknown") {
		t.Errorf("four of five nodes are up, and the proxy says %s", reply)
	}
}

// The leader's rests alone make these scripts take twice the proxy's timeout.
func TestAProxyCancelsWhatTheLeaderHasNoTimeFor(t *testing.T) { floodWithScripts(t) }

// With their padding, they are also more than the node takes from one connection once they queue.
func TestAProxysCancellationsReachANodeThatIsFull(t *testing.T) {
	floodWithScripts(t, strings.Repeat("x", 24<<10))
}

func floodWithScripts(t *testing.T, padding ...any) {
	heavy(t)
	t.Parallel()
	c := startWithSlowScripts(t, local.Config{Nodes: 1, Groups: 1, ElectionTimeout: 2 * time.Second})
	p := startSidecar(t, c, "--timeout", "8s")
	buyers := make([]*conn, 500)
	for i := range buyers {
		buyers[i] = dial(t, p.addr)
	}
	for _, buyer := range buyers {
		buyer.send(append([]any{"REQ", newID(), "EVAL", longIncrement, 1, "n"}, padding...)...)
		must(t, buyer.flush())
	}
	answers := map[any]int{}
	for _, buyer := range buyers {
		reply, err := buyer.receive()
		must(t, err)
		answers[verdictOf(reply)]++
	}
	if answers["unknown"] > 0 || answers["not-applied"] == 0 {
		t.Fatalf("got %v, want some not-applied and no unknown", answers)
	}
	same(t, resultOf(dial(t, c.Addrs()[0]).decided("REQ", newID(), "INCRBY", "n", 0)), answers["committed"])
}

func TestAProxySendsAPipelineOfFailFastWritesTogether(t *testing.T) {
	t.Parallel()
	conn := dial(t, startSidecar(t, startCluster(t, local.Config{Nodes: 1, Groups: 1, ElectionTimeout: 2 * time.Second})).addr)
	term := conn.do("REQ", newID(), "SET", "n", 0).([]any)[2].(int64)
	var writes [][]any
	for _, fence := range [][]any{{}, {"TERM", term + 9}, {"TERM", term}} {
		for range 300 {
			writes = append(writes, slices.Concat([]any{"REQ", newID(), "FAILFAST"}, fence, []any{"INCR", "n"}))
		}
	}
	committed, entries := 0, map[any]bool{}
	for i, reply := range typedReplies(conn, writes) {
		if verdictOf(reply.Value) != "committed" || i/300 == 1 {
			same(t, verdictOf(reply.Value), "not-applied")
			continue
		}
		committed++
		same(t, resultOf(reply.Value), committed)
		entries[reply.Value.([]any)[3]] = true
	}
	if len(entries) > 1+committed/2 {
		t.Errorf("%d writes took %d rounds", committed, len(entries))
	}
	same(t, conn.served("GET", "n"), fmt.Sprint(committed))
}

func TestAProxyDoesNotSayUnknownDuringTheGracePeriod(t *testing.T) {
	heavy(t)
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 5, Groups: 1, ElectionTimeout: time.Second, Grace: time.Hour})
	conn, id := dial(t, startSidecar(t, c, "--timeout", "1s").addr), newID()
	local.Kill(c.Nodes()...)
	for _, n := range c.Nodes()[1:] {
		must(t, n.Start())
	}
	eventually(t, "the proxy says that a write has reached no leader", func() bool {
		id = newID()
		return isError(conn.do("REQ", id, "INCR", "n"), "NOTREADY")
	})
	must(t, c.Nodes()[0].Start())
	must(t, c.WaitReady(bounded(t)))
	same(t, verdictOf(dial(t, c.Addrs()[1]).decided("CANCEL", "n", id)), "not-applied")
}

// The leader's rests alone make these scripts take many election timeouts, so most cannot commit in time.
func TestAPipelineOfScriptsThatAnElectionCatchesIsCutShort(t *testing.T) {
	heavy(t)
	t.Parallel()
	for _, via := range []string{"node", "proxy"} {
		t.Run(via, func(t *testing.T) {
			t.Parallel()
			c := startWithSlowScripts(t, local.Config{Nodes: 3, Groups: 1, ElectionTimeout: time.Second, ServeFlags: withoutSuspicion})
			leader, others := roles(t, c, "n")
			conn := dial(t, others[0].Addr)
			if via == "proxy" {
				conn = dial(t, startSidecar(t, c).addr)
			}
			const scripts = 300
			for range scripts {
				conn.send("REQ", newID(), "EVAL", longIncrement, 1, "n")
			}
			must(t, conn.flush())
			leader.Pause()
			defer leader.Resume()
			committed := 0
			for range scripts {
				reply, err := conn.receive()
				must(t, err)
				if !isError(reply, "NOTREADY") && verdictOf(reply) == "committed" {
					committed++
				}
			}
			if committed == scripts {
				t.Error("all of them were run")
			}
		})
	}
}

func TestAProxyDoesNotSayUnknownForALeaderThatIsOnlySlow(t *testing.T) {
	if !local.CanSlowDisks() {
		t.Skip("this machine cannot slow a disk")
	}
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 1, Groups: 1, SlowDisks: true})
	p := startSidecar(t, c, "--timeout", "1s")
	writes := [][]any{{"REQ", newID(), "INCR", "n"}, {"ONCE", newID(), "INCR", "n"}, {"INCR", "n"}}
	var conns []*conn
	for range writes {
		conns = append(conns, dial(t, p.addr))
	}
	conns[0].store("n", 0)
	heal := c.Nodes()[0].SlowDisk(2 * time.Second)
	for i, write := range writes {
		conns[i].send(write...)
		must(t, conns[i].flush())
	}
	ran := 0
	for i, conn := range conns {
		reply, err := conn.receive()
		must(t, err)
		if _, counted := reply.(int64); counted || verdictOf(reply) == "committed" {
			ran++
		} else if !wasNotRun(reply) && verdictOf(reply) != "not-applied" {
			t.Errorf("%v got %v, though nothing is cut off", writes[i], reply)
		}
	}
	heal()
	same(t, resultOf(conns[0].commit(newID(), "INCRBY", "n", 0)), ran)
}

// The leader's rests leave time for fewer than 40 of these scripts in two election timeouts. Their padding is more than a node reads without credit.
func TestNoScriptOfACaughtPipelineRunsLongAfterTheElection(t *testing.T) {
	mark.Large(t)
	t.Parallel()
	open := mark.OpenBugAtTimes(t, "history-9", "scripts ran after the election")
	c := startWithSlowScripts(t, local.Config{Nodes: 3, Groups: 1})
	leader, others := roles(t, c, "n")
	conn := dial(t, others[0].Addr)
	term := conn.do("LOCATE", "n").([]any)[1]
	const scripts = 300
	var sending sync.WaitGroup
	defer sending.Wait()
	sending.Go(func() {
		for range scripts {
			conn.send("REQ", newID(), "EVAL", longIncrement, 1, "n", strings.Repeat("x", 8<<10))
		}
		conn.flush()
	})
	late := 0
	for i := range scripts {
		reply, err := conn.receive()
		must(t, err)
		if i == 0 {
			leader.Kill()
		}
		if verdict, _ := reply.([]any); len(verdict) > 2 && verdict[0] == "committed" && verdict[2] != term {
			late++
		}
	}
	if late > 40 {
		open.Errorf("%d scripts ran after the election", late)
	}
}

func TestAHandoverRefusesNoQuickScriptThatHasALoop(t *testing.T) {
	mark.Large(t)
	open := mark.OpenBugAtTimes(t, "encore-1", "scripts were refused")
	o := operate(t, local.Config{Nodes: 3, Groups: 1, Zones: []string{"a", "b", "c"}})
	conn, ran, refused := dial(t, o.Addrs()[0]), 0, 0
	eventually(t, "a plain write is served", func() bool { return conn.do("SET", "n", 0) == "OK" })
	const scripts = 100_000
	pipeline := func() {
		var sending sync.WaitGroup
		sending.Go(func() {
			for range scripts {
				conn.send("EVAL", "for _, key in ipairs(KEYS) do return redis.call('INCR', key) end", 1, "n")
			}
			conn.flush()
		})
		for range scripts {
			reply, err := conn.receive()
			must(t, err)
			if isError(reply, "NOTREADY") {
				refused++
				continue
			}
			ran++
			same(t, reply, ran)
		}
		sending.Wait()
	}
	for i, zone := range []string{"a", "b", "c"} {
		o.run("prefer", zone)
		eventually(t, "that zone leads", func() bool {
			pipeline()
			return o.status().Nodes[i].Leaders == 1
		})
	}
	if refused > 0 {
		open.Errorf("%d scripts were refused", refused)
	}
}
