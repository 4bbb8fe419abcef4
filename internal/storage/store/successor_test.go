package store

import (
	"strings"
	"syscall"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

// failSuccessor returns a disk on which replica 1 is whole, and the snapshot of its successor has a name and no record.
func failSuccessor(t *testing.T) (*crashfs.FS, disk.State) {
	mem, s, state := planted(t)
	mem.SetHook(func(op crashfs.Op, name string) error {
		if op == crashfs.Create && strings.HasSuffix(name, "needs-7-99") {
			return syscall.ENOSPC
		}
		return nil
	})
	if save(t, s, metaAt(7, 99, 5, 99)) == nil || len(files(mem, "snapshots", ".snap")) != 2 {
		t.Fatal("the snapshot has not failed after it got its name")
	}
	return mem.Kill(), state
}

func TestASuccessorWhoseSnapshotFailedIsGoneAtTheNextStart(t *testing.T) {
	image, state := failSuccessor(t)
	for range 2 {
		s, replicas := open(t, image)
		must(t, s.Close())
		expect(t, replicas, state, "1/9 1 1 1")
		if left := files(image, "snapshots", ".snap"); len(left) != 1 {
			t.Fatalf("the snapshots are %v", left)
		}
	}
}

func TestASuccessorsSnapshotIsKeptUnlessTheOlderReplicaIsWhole(t *testing.T) {
	const older = testDir + "/snapshots/7-1.snap"
	for name, lose := range map[string]func(*crashfs.FS){
		"snapshot lost":       func(image *crashfs.FS) { must(t, image.Remove(older)) },
		"snapshot unreadable": func(image *crashfs.FS) { failReads(image, "7-1.snap", syscall.EIO) },
		"log unreadable":      func(image *crashfs.FS) { failReads(image, ".wal", syscall.EIO) },
	} {
		image, _ := failSuccessor(t)
		lose(image)
		_, replicas := open(t, image)
		if r := replicas[0]; r.Snapshot.Replica != 99 || !r.State.Blank {
			t.Errorf("%s: got %s", name, summary(r))
		}
	}
}

// Other nodes give up their replicas once they hear of the successor, which is as soon as its snapshot is done.
func TestASuccessorWhoseSnapshotIsDoneOutlastsAPowerLoss(t *testing.T) {
	mem, s, _ := planted(t)
	must(t, save(t, s, metaAt(7, 99, 5, 99)))
	expect(t, afterPowerLoss(t, mem), disk.State{Replica: 99}, "5/99")
}
