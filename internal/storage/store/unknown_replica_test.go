package store

import (
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

// A start finds the log lost, while the snapshots are not mounted. So it has no replica to call blank.
func TestASnapshotThatReturnsAfterItsLogWasLostIsBlank(t *testing.T) {
	mem, s, _ := bootstrapped(t)
	must(t, s.Close())
	for _, path := range files(mem, "log", "") {
		must(t, mem.Remove(path))
	}
	snap, away := files(mem, "snapshots", ".snap")[0], testDir+"/away"
	must(t, mem.Rename(snap, away))
	s, _ = open(t, mem)
	must(t, s.Close())
	must(t, mem.Rename(away, snap))
	for range 2 {
		s, replicas := open(t, mem)
		must(t, s.Close())
		if !replicas[0].State.Blank {
			t.Fatalf("it has lost three entries, yet is %s", summary(replicas[0]))
		}
	}
}

// The power fails before a blank replica's first snapshot is listed. The next start has neither that nor the log.
func TestASnapshotThatWasNotListedYetComesBackBlank(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem := crashfs.New()
		s, _ := open(t, mem)
		write(t, s, disk.Record{Group: 7, State: disk.State{Replica: 1, Term: 2, Vote: 2, Blank: true}})
		var image *crashfs.FS
		mem.SetHook(func(op crashfs.Op, name string) error {
			if op == crashfs.Create && strings.HasSuffix(name, "needs-7-1") {
				image = mem.PowerLoss(rand.New(rand.NewPCG(1, 1)), 0)
			}
			return nil
		})
		must(t, save(t, s, metaAt(7, 1, 1, 9)))

		snap, away := files(image, "snapshots", ".snap")[0], testDir+"/away"
		must(t, image.Rename(snap, away))
		failReads(image, ".wal", syscall.EIO)
		if s, _, err := Open(testDir, Options{FS: image}); err == nil {
			must(t, s.Close())
		}
		must(t, image.Rename(away, snap))
		if r := reopen(t, image)[0]; !r.State.Blank {
			t.Errorf("got %s", summary(r))
		}
	})
}
