package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
)

// No systemd runs here: see confinement. A call that a unit does not list kills the proxy, the backup and two
// of the nodes, so that it is noticed. The third has the unit's own penalty, and lacks the calls that are optional.
func TestBusyProcessesLiveUnderTheirUnits(t *testing.T) {
	mark.Large(t)
	dir := t.TempDir()
	node, proxy := readUnit(t, "verdict.service"), readUnit(t, "verdict-proxy.service")
	strict := node.wrap(t, dir, true)
	c := startCluster(t, local.Config{Dir: dir, Groups: 1, NodeBinary: strict})
	soft := c.Node("n3")
	must(t, soft.Stop(bounded(t)))
	soft.Binary = node.wrap(t, dir, false)
	must(t, soft.Start())
	must(t, c.WaitReady(bounded(t)))
	p := newSidecar(t)
	p.Cmd = background(t, proxy.wrap(t, t.TempDir(), true), "proxy", "--addr", strings.Join(c.Addrs(), ","), "--listen", p.addr, "--admin", p.admin)
	p.awaitPage("/readyz", "ok\n")

	t.Run("load", func(t *testing.T) {
		for name, pid := range map[string]int{p.addr: p.Process.Pid, c.Node("n1").Addr: c.Node("n1").PID(), soft.Addr: soft.PID()} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				keepBusy(t, name, pid)
			})
		}
	})
	if t.Failed() {
		t.Fatalf("the nodes ended with %v and %v", c.Node("n1").ExitError(), soft.ExitError())
	}
	floodUntilSnapshots(t, c)
	must(t, c.WaitReady(bounded(t)))
	must(t, background(t, strict, "backup", filepath.Join(dir, "backup"), "--addr", soft.Addr).Wait())
	archive := filepath.Join(dir, "archive")
	archiver := background(t, readUnit(t, "verdict-archive.service").wrap(t, dir, true), "archive", archive, "--addr", soft.Addr)
	eventually(t, "the archive has a cut", func() bool { return exec.Command(binary(t), "archive", "--verify", archive).Run() == nil })
	must(t, archiver.Process.Signal(syscall.SIGTERM))
	must(t, archiver.Wait())
	for _, n := range c.Nodes() {
		must(t, n.Stop(bounded(t)))
		must(t, n.Start())
		must(t, c.WaitReady(bounded(t)))
	}
	must(t, p.Process.Signal(syscall.SIGHUP))
	must(t, p.Process.Signal(syscall.SIGTERM))
	must(t, p.Wait())
}

// keepBusy loads a process until it has used four more seconds of processor time.
func keepBusy(t *testing.T, addr string, pid int) {
	c, goal := dial(t, addr), local.ProcessUsage(pid).CPUSeconds+4
	for local.ProcessUsage(pid).CPUSeconds < goal {
		c.send("SET", "seat", "ann")
		for i := range 20_000 {
			c.send("GET", i)
		}
		must(t, c.flush())
		for range 20_001 {
			_, err := c.receive()
			must(t, err)
		}
	}
}

// A unit is the settings of a service, each as its words.
type unit map[string][]string

func readUnit(t *testing.T, name string) unit {
	applied := strings.Fields(`LimitNOFILE UMask CapabilityBoundingSet NoNewPrivileges RestrictAddressFamilies
		SystemCallFilter SystemCallErrorNumber ProtectSystem ProtectControlGroups ProtectKernelModules ProtectKernelTunables PrivateTmp`)
	notApplied := strings.Fields(`Description After Wants WantedBy Type ExecStart ExecReload Restart RestartSec RestartPreventExitStatus TimeoutStopSec
		User StateDirectory StateDirectoryMode RuntimeDirectory RuntimeDirectoryMode RuntimeDirectoryPreserve Environment EnvironmentFile PrivateDevices ProtectHome`)
	u := unit{}
	for line := range strings.Lines(textOf(t, "../deploy", name)) {
		key, value, isSetting := strings.Cut(line, "=")
		if !isSetting || line[0] == '#' {
			continue
		}
		if !slices.Contains(applied, key) && !slices.Contains(notApplied, key) {
			t.Fatalf("%s sets %s, which this test must learn to apply", name, key)
		}
		u[key] = append(u[key], strings.Fields(value)...)
	}
	return u
}

// expandCalls expands the groups among names, as systemd does.
func expandCalls(t *testing.T, names ...string) (calls []string) {
	for _, name := range names {
		if name[0] != '@' {
			calls = append(calls, name)
			continue
		}
		list := exec.Command("systemd-analyze", "syscall-filter", name)
		list.Env = append(os.Environ(), "SYSTEMD_COLORS=0")
		out, err := list.Output()
		if err != nil {
			t.Fatalf("%v: %v", list, err)
		}
		for _, line := range strings.Split(string(out), "\n")[1:] {
			if line = strings.TrimSpace(line); line != "" && line[0] != '#' {
				calls = append(calls, expandCalls(t, line)...)
			}
		}
	}
	return calls
}
