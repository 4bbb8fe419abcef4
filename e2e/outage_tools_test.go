package e2e

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

func TestARestoreKeepsTheReplicasAndTheLeadersZone(t *testing.T) {
	t.Parallel()
	old, backup := operate(t, local.Config{Nodes: 4, Replicas: 3, Groups: 1, Zones: []string{"a", "b", "c"}}), filepath.Join(t.TempDir(), "backup")
	old.run("prefer", "b")
	old.run("backup", backup)
	old.Close()
	var peers []string
	var addr string
	for _, name := range []string{"a", "b", "c", "d"} {
		n := newLoneNode(t)
		n.start(t, "--name", name, "--zone", name)
		peers, addr = append(peers, n.peer), n.addr
	}
	out := mustRun(t, "restore", backup, "--beside-old", "--json", "--addr", addr, "--nodes", strings.Join(peers, ","))
	_, m, _ := strings.Cut(out, `"map":`)
	expectText(t, []byte(m), `"replicas":3`)
	expectText(t, []byte(m), `"leader_zone":"b"`)
}

func TestACommandPassesOverAnEmptyNode(t *testing.T) {
	t.Parallel()
	c, empty := startCluster(t, local.Config{Nodes: 1, Groups: 1}), newLoneNode(t)
	empty.start(t)
	mustRun(t, "status", "--addr", empty.addr+","+c.Addrs()[0])
}

func TestAnExportEndsWhenItsClusterIsReplaced(t *testing.T) {
	t.Parallel()
	old, cursor := startCluster(t, local.Config{Nodes: 1, Groups: 1}).Nodes()[0], filepath.Join(t.TempDir(), "cursor")
	var said strings.Builder
	export := exec.CommandContext(bounded(t), binary(t), "changes", "--addr", old.Addr, "--cursor-file", cursor, "--timeout", "5s")
	export.Stderr = &said
	must(t, export.Start())
	eventually(t, "the export has a cursor", func() bool { return savedCursors(cursor) == 1 })
	old.Kill()
	next := loneNode{old.Addr, old.Peer, old.Admin, t.TempDir()}
	next.start(t)
	mustRun(t, "init", "--addr", next.addr, "--groups", "1")
	if export.Wait(); export.ProcessState.ExitCode() != 1 || !strings.Contains(said.String(), "run this command again") {
		t.Errorf("it ended with %v, and said %s", export.ProcessState, &said)
	}
}
