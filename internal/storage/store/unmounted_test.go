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

// Replicas are made, saved, replaced and removed. No snapshot is ever missing.
func TestNoCrashMakesAStartRefuseALogThatItCannotRead(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T, rng *rand.Rand) {
		mem := crashfs.New()
		c := crashEverywhere(mem, rng.Uint64(), func() promise { return promise{} })
		s, _ := open(t, mem)
		d := newDriver(t, rng, nil, s)
		d.run(300)
		d.settle()
		must(t, s.Close())
		synctest.Test(t, func(t *testing.T) { // failed reads are tried again after a wait
			for _, crash := range c.cut(c.promised) {
				image := crash.image.Kill()
				failReads(image, ".wal", syscall.EIO)
				s, _, err := Open(testDir, Options{FS: image, LogBudget: testBudget})
				if err != nil {
					t.Fatalf("crash before %s: %v", crash.at, err)
				}
				must(t, s.Close())
			}
		})
	})
}

func TestALostSnapshotIsNotNeededOnceItsReplicaIsRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem, s, _ := bootstrapped(t)
		must(t, s.Close())
		must(t, mem.Remove(files(mem, "snapshots", ".snap")[0]))
		s, _ = open(t, mem)
		write(t, s, disk.Record{Group: 7, State: disk.State{Replica: 1, Removed: true}})
		synctest.Wait()
		must(t, s.Close())
		failReads(mem, ".wal", syscall.EIO)
		open(t, mem)
	})
}

// An older release kept no list, so nothing shows that one of two snapshots is missing.
func TestTheFirstStartAfterAnUpgradeKeepsALogThatItCannotRead(t *testing.T) {
	mem, s, state := bootstrapped(t)
	other := metaAt(8, 1, 1, 9)
	_, err := s.Bootstrap(other, stateAt(other))
	must(t, err)
	must(t, s.Close())
	for o := range s.snapshotSet.needs.owners {
		must(t, mem.Remove(s.snapshotSet.needs.path(o)))
	}
	startWithoutLogOrSnapshot(t, mem)
	expect(t, reopen(t, mem)[:1], state, "1/9 1 1 1")
}

func TestAnOlderFolderStartsWithoutItsLogOnceTheOperatorDoesAsTold(t *testing.T) {
	mem, s, state := bootstrapped(t)
	must(t, s.Close())
	for o := range s.snapshotSet.needs.owners {
		must(t, mem.Remove(s.snapshotSet.needs.path(o)))
	}
	failReads(mem, ".wal", syscall.EIO)
	_, _, err := Open(testDir, Options{FS: mem})
	if err == nil {
		t.Fatal("the start was not refused")
	}
	_, path, _ := strings.Cut(err.Error(), "create the empty file ")
	file, err := mem.Create(path)
	must(t, err)
	must(t, file.Close())
	mem, s = startBlank(t, mem, ".wal")
	must(t, s.Close())
	expect(t, reopen(t, mem), state, "1/9 1 1 1")
}
