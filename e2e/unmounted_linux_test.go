package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// The only node starts while its log gives EIO and its snapshots are not mounted.
func TestANodeThatLacksBothLogAndSnapshotsRefusesToStartAndLosesNothing(t *testing.T) {
	const unreadable = "/proc/self/mem" // nothing is mapped at its start
	if _, err := os.ReadFile(unreadable); !errors.Is(err, syscall.EIO) {
		t.Skip("this machine cannot fail a read")
	}
	t.Parallel()
	n := startCluster(t, local.Config{Nodes: 1}).Nodes()[0]
	dial(t, n.Addr).commit(newID(), "SET", "seat", "ann")
	n.Kill()

	segments, _ := filepath.Glob(filepath.Join(n.Data, "log", "*.wal"))
	for _, path := range segments {
		must(t, os.Rename(path, path+".kept"))
		must(t, os.Symlink(unreadable, path))
	}
	snapshots := filepath.Join(n.Data, "snapshots")
	must(t, os.Rename(snapshots, snapshots+".kept"))
	for range 2 {
		exitsWith(t, "snapshots are missing from "+snapshots, n.Argv()[1:]...)
	}

	must(t, os.RemoveAll(snapshots))
	for _, path := range append(segments, snapshots) {
		must(t, os.Rename(path+".kept", path))
	}
	must(t, n.Start())
	must(t, n.WaitReady(bounded(t)))
	same(t, dial(t, n.Addr).served("GET", "seat"), "ann")
}
