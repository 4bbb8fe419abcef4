package store

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

// failSuccessor returns a disk on which replica 1 is whole, and the snapshot of its successor has a name and no record.
func failSuccessor(t *testing.T) (*crashfs.FS, disk.State) {
	mem, s, state := bootstrapped(t)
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
		"snapshot cut short":  func(image *crashfs.FS) { image.Edit(older, func(b []byte) []byte { return b[:len(b)-1] }) },
		"log damaged": func(image *crashfs.FS) {
			for _, path := range files(image, "log", ".wal") {
				image.Edit(path, func(b []byte) []byte { return b[:len(b)/2] })
			}
		},
		"log unreadable": func(image *crashfs.FS) { failReads(image, ".wal", syscall.EIO) },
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
	mem, s, _ := bootstrapped(t)
	must(t, save(t, s, metaAt(7, 99, 5, 99)))
	expect(t, afterPowerLoss(t, mem), disk.State{Replica: 99}, "5/99")
}

// The older replica's snapshot is slow to remove. The node is killed, and starts once on a copy of its log from before the recovery.
func TestASuccessorWhoseSnapshotIsDoneOutlastsAStartOnAnOldLog(t *testing.T) {
	mem, s, _ := bootstrapped(t)
	old := mem.Kill()
	mem.SetHook(func(op crashfs.Op, _ string) error {
		if op == crashfs.Remove {
			time.Sleep(100 * time.Millisecond)
		}
		return nil
	})
	must(t, save(t, s, metaAt(7, 99, 5, 99)))
	current := mem.Kill()

	wrong := mountLog(t, current, old)
	s, _ = open(t, wrong)
	must(t, s.Close())
	expect(t, reopen(t, mountLog(t, wrong, current)), disk.State{Replica: 99}, "5/99")
}

// The node is killed between the successor's record and the removal of the older snapshot,
// and starts once on a copy of its log from before the recovery. Nobody has heard of the successor, but both are kept, for a recovery or a salvage to start from.
func TestAnUnfinishedRecoveryAndAStartOnAnOldLogLeaveAReplica(t *testing.T) {
	mem, s, _ := bootstrapped(t)
	old := mem.Kill()
	var current *crashfs.FS
	mem.SetHook(func(op crashfs.Op, name string) error {
		if op == crashfs.Remove && strings.HasSuffix(name, "7-1.snap") {
			current = mem.Kill()
		}
		return nil
	})
	must(t, save(t, s, metaAt(7, 99, 5, 99)))
	must(t, s.Close())
	expect(t, reopen(t, current), disk.State{Replica: 99}, "5/99") // the kill alone loses nothing

	wrong := mountLog(t, current, old)
	s, _ = open(t, wrong)
	must(t, s.Close())
	s, _ = open(t, mountLog(t, wrong, current))
	left := map[cluster.ReplicaID]bool{}
	for _, kept := range s.Retired() {
		left[kept.Replica] = s.VerifyRetired(kept.Name)
	}
	if !left[1] || !left[99] {
		t.Errorf("of replicas 1 and 99, the retired files have %v", left)
	}
}

// In each case another log may have the successor's record, or the older replica has lost something.
func TestASuccessorsSnapshotIsKeptUnlessTheLogIsCurrentAndFitsTheOlderOne(t *testing.T) {
	const older, newer = testDir + "/snapshots/7-1.snap", testDir + "/snapshots/7-99.snap"
	failed, _ := failSuccessor(t)
	for name, age := range map[string]func(*crashfs.FS) *crashfs.FS{
		"log given up": func(mem *crashfs.FS) *crashfs.FS {
			old := mem.Kill()
			s, _ := open(t, mem)
			must(t, s.MarkCurrent())
			must(t, s.Close())
			return mountLog(t, mem, old)
		},
		"log set aside": func(mem *crashfs.FS) *crashfs.FS {
			mem, s := startBlank(t, mem, ".wal")
			must(t, s.Close())
			return mem
		},
		"snapshot too old": func(mem *crashfs.FS) *crashfs.FS {
			s, _ := open(t, mem)
			must(t, save(t, s, metaAt(7, 1, 1, 11)))
			must(t, s.Close())
			return mem
		},
	} {
		mem, _, _ := bootstrapped(t)
		mem = age(mem.Kill())
		for _, path := range []string{older, newer} {
			data, err := vfs.ReadFile(failed, path, nil)
			must(t, err)
			if path == newer {
				_, err = mem.Create(path)
				must(t, err)
			}
			mem.Edit(path, func([]byte) []byte { return data })
		}
		if r := reopen(t, mem)[0]; r.Snapshot.Replica != 99 || !r.State.Blank {
			t.Errorf("%s: got %s", name, summary(r))
		}
	}
}

// The start that drops the snapshot crashes at any point.
func TestNoCrashOfAStartBringsBackASuccessorWhoseSnapshotFailed(t *testing.T) {
	image, state := failSuccessor(t)
	c := crashEverywhere(image, 1, func() promise { return promise{} })
	s, _ := open(t, image)
	must(t, s.Close())
	for _, crash := range c.cut(c.promised) {
		expect(t, reopen(t, crash.image), state, "1/9 1 1 1")
	}
}
