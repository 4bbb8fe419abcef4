package e2e

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// background starts a command that ends with the test at the latest.
func background(t *testing.T, argv ...string) *exec.Cmd {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	cmd.Stderr = t.Output()
	must(t, cmd.Start())
	t.Cleanup(func() { cmd.Wait() })
	return cmd
}

func listening(addr string) bool {
	conn, err := net.Dial("tcp", addr)
	if err == nil {
		conn.Close()
	}
	return err == nil
}

func TestLocalCommand(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	t.Cleanup(func() { reviewLogs(t, dir) })
	var m local.Manifest
	start := func() *exec.Cmd {
		old := m
		cmd := background(t, binary(t), "local", "--dir", dir, "--nodes", "3", "--groups", "2", "--base-port", "0", "--election-timeout", "500ms")
		eventually(t, "there is a new cluster.json", func() bool {
			var err error
			m, err = local.ReadManifest(dir)
			return err == nil && (old.Nodes == nil || m.Nodes[0].PID != old.Nodes[0].PID)
		})
		return cmd
	}
	allGone := func() bool {
		return !slices.ContainsFunc(m.Nodes, func(n local.ManifestNode) bool { return listening(n.Addr) })
	}

	cmd := start()
	if m.ElectionTimeoutMS != 500 || len(m.Nodes) != 3 {
		t.Fatalf("cluster.json says %+v", m)
	}
	victim := m.Nodes[1]
	dial(t, victim.Addr).commit(newID(), "SET", "seat", "sold")
	must(t, syscall.Kill(victim.PID, syscall.SIGKILL))
	eventually(t, "the node is gone", func() bool { return errors.Is(syscall.Kill(victim.PID, 0), syscall.ESRCH) })
	revived := background(t, victim.Argv...)
	eventually(t, "its argv has restarted it", func() bool { return listening(victim.Addr) })
	if value := dial(t, victim.Addr).served("GET", "seat"); value != "sold" {
		t.Errorf("the restarted node shows %v", value)
	}
	must(t, revived.Process.Kill())
	must(t, cmd.Process.Signal(syscall.SIGINT))
	must(t, cmd.Wait())
	eventually(t, "an interrupt has ended the nodes", allGone)

	cmd = start()
	if value := dial(t, m.Nodes[0].Addr).served("GET", "seat"); value != "sold" {
		t.Errorf("the resumed cluster shows %v", value)
	}
	must(t, syscall.Kill(m.Nodes[0].PID, syscall.SIGSTOP))
	must(t, cmd.Process.Kill())
	eventually(t, "the nodes have followed their crashed parent", allGone)
}

func TestLocalResumesWithoutARemovedNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, local.Config{Nodes: 4, Groups: 1, Replicas: 3, ElectionTimeout: 500 * time.Millisecond})
	stays, gone := c.Nodes()[0], c.Nodes()[1]
	dial(t, stays.Addr).commit(newID(), "SET", "seat", "sold")
	for _, order := range []string{"drain", "remove"} {
		_, err := c.Run(bounded(t), order, gone.Name)
		must(t, err)
	}
	eventually(t, "the removed node stops", func() bool { return gone.State() == local.Down })
	c.Close()

	c, err := local.Start(bounded(t), c.Config())
	must(t, err)
	defer c.Close()
	if m, err := local.ReadManifest(c.Config().Dir); err != nil || len(m.Nodes) != 3 || m.Nodes[1].Name != "n3" {
		t.Errorf("cluster.json says %+v, %v", m, err)
	}
	if value := dial(t, stays.Addr).served("GET", "seat"); value != "sold" {
		t.Errorf("the resumed cluster shows %v", value)
	}
	if n, err := c.Add(bounded(t)); err != nil || n.Name != "n5" {
		t.Errorf("the next node is %+v, %v", n, err)
	}
}

func TestLocalNodesStopWipeAndJoin(t *testing.T) {
	t.Parallel()
	c := startCluster(t, local.Config{})
	dial(t, c.Addrs()[0]).commit(newID(), "SET", "seat", "sold")
	stopped, wiped := c.Nodes()[0], c.Nodes()[1]

	must(t, stopped.Stop(bounded(t)))
	must(t, stopped.Start())
	must(t, c.WaitReady(bounded(t)))
	must(t, wiped.Wipe())
	must(t, wiped.Start())
	must(t, c.WaitReady(bounded(t)))
	_, err := c.Add(bounded(t))
	must(t, err)

	for _, n := range c.Nodes() {
		if value := dial(t, n.Addr).served("GET", "seat"); value != "sold" {
			t.Errorf("%s shows %v", n.Name, value)
		}
	}
}

func TestBenchHistoryPassesCheck(t *testing.T) {
	t.Parallel()
	c := startCluster(t, local.Config{})
	for _, shape := range []string{"--sample=1", "--plain --connections=50"} {
		record := filepath.Join(t.TempDir(), "history")
		args := append(strings.Fields(shape), "--keys=2000", "--rate=2000", "--warmup=0s", "--duration=3s", "--hold-time=500ms", "--record", record)
		out, err := c.Run(bounded(t), "bench", args...)
		t.Logf("%s", out)
		must(t, err)
		out, err = exec.CommandContext(bounded(t), binary(t), "check", record).CombinedOutput()
		t.Logf("%s", out)
		must(t, err)
	}
}

func TestBenchStartsWithoutALeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, local.Config{ElectionTimeout: 500 * time.Millisecond})
	leader, others := roles(t, c, "seat")
	leader.Pause() // its groups still name it for an election timeout
	out, err := exec.CommandContext(bounded(t), binary(t), "bench", "--addr", others[0].Addr,
		"--keys=2000", "--rate=1000", "--warmup=0s", "--duration=1s", "--timeout=30s").CombinedOutput()
	leader.Resume()
	t.Logf("%s", out)
	must(t, err)
}

func TestDemo(t *testing.T) {
	heavy(t)
	t.Parallel()
	cmd, temp := exec.CommandContext(bounded(t), binary(t), "demo"), t.TempDir()
	cmd.Env = append(cmd.Environ(), "TMPDIR="+temp)
	out, err := cmd.CombinedOutput()
	if err != nil || !strings.Contains(string(out), "takes over") || !strings.Contains(string(out), "Audit passed") {
		t.Errorf("%v:\n%s", err, out)
	}
	if left, _ := filepath.Glob(filepath.Join(temp, "*")); len(left) > 0 {
		t.Errorf("the demo left %v behind", left)
	}
}

// A wrapper of the binary fails init, as Ctrl-C would, before or after it has done its work.
func TestLocalStartsAgainAfterItsFirstStartWasInterrupted(t *testing.T) {
	for name, work := range map[string]string{"before init": ":", "after init": `"$verdict" "$@"`} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			wrapper := filepath.Join(t.TempDir(), "verdict")
			script := fmt.Sprintf("#!/bin/sh\nverdict='%s'\n[ \"$1\" = init ] || exec \"$verdict\" \"$@\"\n%s\nexit 1\n", binary(t), work)
			syscall.ForkLock.RLock() // or another test's child may hold the file open for writing, and it cannot be run
			err := os.WriteFile(wrapper, []byte(script), 0o755)
			syscall.ForkLock.RUnlock()
			must(t, err)

			cfg := local.Config{Binary: wrapper, Dir: t.TempDir(), Nodes: 3, Groups: 2}
			if c, err := local.Start(bounded(t), cfg); err == nil {
				c.Close()
				t.Fatal("the first start was not interrupted")
			}
			dial(t, startCluster(t, cfg).Addrs()[0]).commit(newID(), "SET", "seat", "ann")
		})
	}
}
