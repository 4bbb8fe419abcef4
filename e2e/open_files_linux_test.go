package e2e

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/network/auth"
)

func openFiles(n *local.Node) int {
	entries, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", n.PID()))
	return len(entries)
}

// Strangers open TCP connections to the client port of two nodes of three, say nothing, and leave. Those
// nodes may have 4,096 files each, which is the kernel's default hard limit, and half of the guest limiter's size.
func TestIdleStrangersDoNotFailTheDisk(t *testing.T) {
	mark.Large(t)
	const files = 4096
	v := startVault(t)
	leader, targets := roles(t, v.Cluster, "seat")
	v.node = leader
	gateway := v.dial(t, auth.Writer)
	gateway.expect("OK", "SET", "seat", "ann")

	for _, n := range targets {
		must(t, unix.Prlimit(n.PID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: files, Max: files}, nil))
	}
	var strangers []net.Conn
	for range files + 200 {
		for _, n := range targets {
			if c, err := net.DialTimeout("tcp", n.Addr, time.Second); err == nil {
				strangers = append(strangers, c)
			}
		}
	}
	time.Sleep(time.Second)
	t.Logf("open files: %d and %d", openFiles(targets[0]), openFiles(targets[1]))

	// Meanwhile a gateway that is already connected writes enough to fill a segment of the log.
	go func() {
		for range 16 {
			gateway.send("SET", "seat", strings.Repeat("x", 1<<20))
		}
		gateway.flush()
	}()
	time.Sleep(3 * time.Second)
	for _, c := range strangers {
		c.Close()
	}

	time.Sleep(15 * time.Second) // far more than any node needs to carry on
	for _, n := range targets {
		for line := range strings.Lines(n.Tail(1000)) {
			if strings.Contains(line, "will store nothing more") {
				t.Errorf("%s, with %d files open now: %s", n.Name, openFiles(n), line)
			}
		}
	}
	if out, err := v.Run(bounded(t), "set", "seat", "bob"); err != nil {
		t.Errorf("15 s after the strangers left, a write still fails: %s", out)
	}
}

// Idle connections use up the nodes' open files for a moment, while the log needs a new segment.
func TestAClusterServesAgainAfterItHasRunOutOfOpenFiles(t *testing.T) {
	heavy(t)
	const limit = 512
	o := operate(t, local.Config{Groups: 1})
	leader, _ := roles(t, o.Cluster, "seat")
	c := dial(t, leader.Addr)
	c.expect("OK", "SET", "seat", "ann")
	o.awaitSettled()

	var flood []net.Conn
	for _, n := range o.Nodes() {
		must(t, unix.Prlimit(n.PID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: limit}, nil))
		for range limit + 64 {
			idle, err := net.Dial("tcp", n.Addr)
			must(t, err)
			flood = append(flood, idle)
		}
		eventually(t, "the node has no file left", func() bool {
			open, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", n.PID()))
			return len(open) >= limit
		})
	}
	for range 8 {
		c.send("SET", "plan", strings.Repeat("x", 256<<10))
		must(t, c.flush())
		time.Sleep(200 * time.Millisecond)
	}
	for _, idle := range flood {
		idle.Close()
	}

	var reply any
	for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(time.Second) {
		c := dial(t, leader.Addr)
		answered := time.AfterFunc(5*time.Second, func() { c.Close() })
		c.send("SET", "seat", "bob")
		c.flush()
		if reply, _ = c.receive(); answered.Stop() && reply == "OK" {
			return
		}
	}
	t.Errorf("30 s after the last idle connection was closed, a write gets %v", reply)
	for _, n := range o.Nodes() {
		t.Logf("%s: %s", n.Name, readiness(n))
	}
}

// The node starts under a low limit, and clients then open more connections than that to each port.
func TestClientsCannotUseUpANodesFiles(t *testing.T) {
	heavy(t)
	const limit = 512
	c := startCluster(t, local.Config{Nodes: 1, Groups: 1})
	n := c.Nodes()[0]
	n.Kill()
	limited := exec.Command("sh", append([]string{"-c", fmt.Sprint("ulimit -n ", limit, ` && exec "$@"`), "sh"}, n.Argv()...)...)
	log, err := os.OpenFile(n.Log, os.O_WRONLY|os.O_APPEND, 0)
	must(t, err)
	defer log.Close()
	limited.Stderr, limited.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(t, limited.Start())
	defer limited.Wait()
	defer limited.Process.Kill()
	eventually(t, "the node serves", func() bool {
		return exec.Command(binary(t), "set", "seat", "ann", "--addr", n.Addr).Run() == nil
	})
	gateway := dial(t, n.Addr)
	gateway.expect("PONG", "PING")

	for _, addr := range []string{n.Addr, n.Admin, n.Peer} {
		for range limit + 64 {
			dial(t, addr)
		}
	}
	for range 16 { // enough for new segments of the log
		gateway.expect("OK", "SET", "plan", strings.Repeat("x", 1<<20))
	}
	if out, err := exec.Command(binary(t), "status", "--addr", n.Addr).CombinedOutput(); err != nil {
		t.Errorf("the operator is kept out: %v: %s", err, out)
	}
	dial(t, n.Addr).expectError("NOTREADY", "SET", "seat", "bob")
	if log := n.Tail(1000); strings.Contains(log, "too many open files") {
		t.Error("the node ran out of files")
	}
}
