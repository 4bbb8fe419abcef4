package e2e

import (
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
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

// The pipeline fills the window of TCP, and takes longer than the proxy's timeout.
func TestAHealthyClusterRefusesNothingOfASlowPipeline(t *testing.T) {
	heavy(t)
	t.Parallel()
	for _, form := range []string{"plain", "ONCE", "REQ"} {
		for _, via := range []string{"node", "proxy"} {
			t.Run(form+" at a "+via, func(t *testing.T) {
				t.Parallel()
				c := startCluster(t, local.Config{Nodes: 1, Groups: 1})
				conn := dial(t, c.Addrs()[0])
				if via == "proxy" {
					conn = dial(t, startSidecar(t, c, "--timeout", "3s").addr)
				}
				conn.store("first", 1) // after the election, which would give REQ a deadline
				time.Sleep(lease.Bound)
				const scripts = 300
				sendLongIncrements(t, conn, scripts, "{n}", func(int) []any {
					if form == "plain" {
						return nil
					}
					return []any{form, newID()}
				})
				for i := range scripts {
					reply, err := conn.receive()
					must(t, err)
					if verdictOf(reply) == "committed" {
						reply = resultOf(reply)
					}
					if reply != int64(1) {
						t.Fatalf("script %d got %v", i, reply)
					}
				}
			})
		}
	}
}

// The pause is longer than the time from the election to the pipeline, and the later scripts wait through it for their turn.
func TestAPauseDoesNotDateAPipelineBeforeTheElection(t *testing.T) {
	heavy(t)
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 1, Groups: 1})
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
				c := startCluster(t, local.Config{Nodes: 1, Groups: 1})
				addr := c.Addrs()[0]
				if via == "proxy" {
					addr = startSidecar(t, c).addr
				}
				const scripts = 200
				first, second := dial(t, addr), dial(t, addr)
				first.do(greeting...)
				second.do(greeting...)
				sendLongIncrements(t, first, scripts, "{n}", noPrefix)
				_, err := first.receive()
				must(t, err)
				time.Sleep(1500 * time.Millisecond) // the library's timeout
				first.Close()

				sendLongIncrements(t, second, scripts, "{n}", noPrefix)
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
				for i := range scripts {
					if n := second.served("GET", fmt.Sprint("{n}", i)); n != nil && n != "1" {
						t.Errorf("script %d ran %v times", i, n)
					}
				}
			})
		}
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
