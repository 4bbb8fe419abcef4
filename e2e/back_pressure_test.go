package e2e

import (
	"bufio"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/lease"
)

// sendLongIncrements writes a pipeline in the background. The leader's rests alone make each of its scripts take over 10 ms.
// Each counts in a key of its own, and prefix returns the words that go before it.
func sendLongIncrements(t *testing.T, c *conn, scripts int, tag string, prefix func(i int) []any) {
	var sending sync.WaitGroup
	t.Cleanup(func() { c.Close(); sending.Wait() })
	sending.Go(func() {
		for i := range scripts {
			c.send(append(prefix(i), "EVAL", longIncrement, 1, fmt.Sprint(tag, i), strings.Repeat("x", 2000))...)
		}
		c.flush()
	})
}

func noPrefix(int) []any { return nil }

// The pipeline fills the window of TCP, and takes longer than the proxy's timeout. Its cases run side by side, so no other test does.
func TestAHealthyClusterRefusesNothingOfASlowPipeline(t *testing.T) {
	heavy(t)
	for _, form := range []string{"plain", "ONCE", "REQ"} {
		for _, via := range []string{"node", "proxy"} {
			t.Run(form+" at a "+via, func(t *testing.T) {
				t.Parallel()
				c := startWithSlowScripts(t, local.Config{Nodes: 1, Groups: 1})
				addr := c.Addrs()[0]
				if via == "proxy" {
					addr = startSidecar(t, c, "--timeout", "3s").addr
				}
				eventually(t, "a pipeline has met no stall", func() bool { return servesSlowPipeline(t, addr, form, via) })
			})
		}
	}
}

// servesSlowPipeline fails the test at a refusal, unless that follows a stall of the machine or its disk. The cluster is then not healthy.
func servesSlowPipeline(t *testing.T, addr, form, via string) bool {
	conn, beside := dial(t, addr), dial(t, addr)
	defer conn.Close()
	conn.store("first", 1) // after the election, which would give REQ a deadline
	var longest time.Duration
	last := time.Now()
	noteReply := func() { longest, last = max(longest, time.Since(last)), time.Now() }
	for idle := last; time.Since(idle) < lease.Bound; time.Sleep(5 * time.Millisecond) {
		beside.do("PING")
		noteReply()
	}
	const scripts = 300
	stall := lease.Bound / 2 // from which a proxy charges a silence to the timeouts of all that wait; a script takes 38 ms
	tag := "{n}" + newID().String()
	sendLongIncrements(t, conn, scripts, tag, func(int) []any {
		if form == "plain" {
			return nil
		}
		return []any{form, newID()}
	})
	sent := time.Now()
	for i := range scripts {
		reply, err := conn.receive()
		must(t, err)
		noteReply()
		if verdictOf(reply) == "committed" {
			reply = resultOf(reply)
		}
		if reply == int64(1) {
			continue
		}
		t.Logf("script %d got %v, and the longest wait was %v", i, reply, longest)
		refused := isLate(reply) || isError(reply, "NOTAPPLIED") || verdictOf(reply) == "not-applied"
		// A proxy begins about eight scripts before it has timed any, and cannot renew their leases under ONCE. They have 100 ms to spare.
		slowStart := form == "ONCE" && via == "proxy" && i < 10 && time.Since(sent) >= lease.Bound
		if !refused || longest < stall && !slowStart {
			t.FailNow()
		}
		checkRefusalIsTrue(t, beside, tag, i, scripts)
		return false
	}
	return true
}

// checkRefusalIsTrue is for the first refusal in a pipeline of long increments. A stall excuses no wrong answer.
func checkRefusalIsTrue(t *testing.T, c *conn, tag string, refused, scripts int) {
	mget := []any{"MGET"}
	for i := range scripts {
		mget = append(mget, fmt.Sprint(tag, i))
	}
	for i, runs := range c.served(mget...).([]any) {
		once, never := runs == "1" && i != refused, runs == nil && i >= refused
		if !once && !never {
			t.Fatalf("script %d was the first to be refused, and the key of script %d has %v", refused, i, runs)
		}
	}
}

// The pause is longer than the time from the election to the pipeline, and the later scripts wait through it for their turn.
func TestAPauseDoesNotDateAPipelineBeforeTheElection(t *testing.T) {
	heavy(t)
	t.Parallel()
	c := startWithSlowScripts(t, local.Config{Nodes: 1, Groups: 1})
	conn := dial(t, c.Addrs()[0])
	conn.store("first", 1)
	time.Sleep(lease.Bound)
	const scripts = 300
	sendLongIncrements(t, conn, scripts, "{n}", func(int) []any { return []any{"REQ", newID()} })
	for i := range scripts {
		reply, err := conn.receive()
		must(t, err)
		if verdictOf(reply) != "committed" {
			t.Fatalf("script %d got %v", i, reply)
		}
		if i == 20 {
			c.Nodes()[0].Pause()
			time.Sleep(1500 * time.Millisecond)
			c.Nodes()[0].Resume()
		}
	}
}

// A library gives up on its pipeline while that is being served, hangs up, and sends all of it again.
func TestAPipelineThatIsResentRunsNoWriteTwice(t *testing.T) {
	heavy(t)
	t.Parallel()
	for name, greeting := range map[string][]any{"a library": {"HELLO", 2}, "one without a greeting": {"PING"}} {
		for _, via := range []string{"node", "proxy"} {
			t.Run(name+" at a "+via, func(t *testing.T) {
				t.Parallel()
				c := startWithSlowScripts(t, local.Config{Nodes: 1, Groups: 1})
				addr := c.Addrs()[0]
				if via == "proxy" {
					addr = startSidecar(t, c).addr
				}
				const scripts = 200
				second, witness := dial(t, addr), dial(t, c.Addrs()[0])
				second.do(greeting...)
				var tag string
				// A stall of the machine can end the leases of the whole pipeline, which is then answered and not abandoned.
				eventually(t, "a pipeline is abandoned while it is served", func() bool {
					first := dial(t, addr)
					defer first.Close()
					first.do(greeting...)
					first.out = bufio.NewWriterSize(first.Conn, 1<<20) // in one write, since a pause would make two pipelines of it
					tag = "{n}" + newID().String()
					sendLongIncrements(t, first, scripts, tag, noPrefix)
					_, err := first.receive()
					must(t, err)
					time.Sleep(1500 * time.Millisecond) // the library's timeout
					return gainsKeys(witness)
				})

				sendLongIncrements(t, second, scripts, tag, noPrefix)
				refused := 0
				for i := range scripts {
					reply, err := second.receive()
					must(t, err)
					if isError(reply, "COPYREFUSED") && refused == i {
						refused++
					} else if reply != int64(1) && !isLate(reply) {
						t.Fatalf("script %d got %v, after %d were refused", i, reply, refused)
					}
				}
				reader := dial(t, addr) // the sender may still be using the second's buffer
				for i := range scripts {
					if n := reader.served("GET", fmt.Sprint(tag, i)); n != nil && n != "1" {
						t.Errorf("script %d ran %v times", i, n)
					}
				}
			})
		}
	}
}

// The sender pauses until its first script has been answered, but does not count on that reply.
func TestAResentPipelineRunsNoWriteTwiceThoughItsSenderPaused(t *testing.T) {
	heavy(t)
	t.Parallel()
	bug := mark.OpenBug(t, "ci-2", "ran again")
	c := startWithSlowScripts(t, local.Config{Nodes: 1, Groups: 1})
	first, second := dial(t, c.Addrs()[0]), dial(t, c.Addrs()[0])
	start := [][]any{{"EVAL", longIncrement, 1, newID()}}
	count := func(c *conn) any { return repliesInTime(c, start)[0].Value }
	same(t, count(first), 1)
	sendLongIncrements(t, first, 200, "{n}", noPrefix)
	time.Sleep(1500 * time.Millisecond) // the library's timeout
	first.Close()
	if reply := count(second); reply == int64(2) {
		bug.Errorf("the copy's first script ran again")
	}
}

// Each connection's first write has arrived before it is accepted, and the kernel does not date a Unix socket's input.
func TestAnOldPauseRefusesNoNewConnectionOfAUnixSocket(t *testing.T) {
	t.Parallel()
	c, p := startCluster(t, local.Config{Nodes: 1}), newSidecar(t)
	path := filepath.Join(binDir, newID().String()[24:])
	p.addr = "unix:" + path
	p.start(c.Addrs())
	p.awaitPage("/readyz", "ok\n")
	writeDuringPause := func(length time.Duration) string {
		must(t, p.Process.Signal(syscall.SIGSTOP))
		_, err := syscall.Wait4(p.Process.Pid, nil, syscall.WUNTRACED, nil)
		must(t, err)
		sock, err := net.Dial("unix", path)
		must(t, err)
		defer sock.Close()
		fmt.Fprint(sock, "SET seat ann\r\n")
		time.Sleep(length)
		must(t, p.Process.Signal(syscall.SIGCONT))
		var code, why string
		fmt.Fscanln(sock, &code, &why)
		return strings.TrimSpace(code + " " + why)
	}
	same(t, writeDuringPause(2*lease.Bound), "-NOTAPPLIED late")
	eventually(t, "a write that waited only a little is served", func() bool {
		time.Sleep(2 * lease.Bound) // so that the pauses are not taken for one
		return writeDuringPause(4*lease.Beat) == "+OK"
	})
}

// gainsKeys reports whether two more keys are written within a second. The first one's reply is then ready too.
func gainsKeys(c *conn) bool {
	enough := c.served("DBSIZE").(int64) + 2
	for began := time.Now(); time.Since(began) < time.Second; time.Sleep(5 * time.Millisecond) {
		if c.served("DBSIZE").(int64) >= enough {
			return true
		}
	}
	return false
}
