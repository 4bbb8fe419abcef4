package store

import (
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

// Group 7 has set the log aside, and group 8 has acknowledged an entry since. Then the new log is lost.
func TestALogThatWasSetAsideDoesNotPassForTheOneThatFollowedIt(t *testing.T) {
	for name, harm := range map[string]func(mem *crashfs.FS, paths []string){
		"removed":   func(mem *crashfs.FS, paths []string) { mem.Remove(paths[0]) },
		"cut short": func(mem *crashfs.FS, paths []string) { mem.Edit(paths[0], func([]byte) []byte { return nil }) },
		"removed with its spare": func(mem *crashfs.FS, paths []string) {
			for _, path := range paths {
				mem.Remove(path)
			}
		},
	} {
		for _, unreadable := range []string{"nothing", "1.wal", "8-1.snap"} {
			t.Run(name+", and a start cannot read "+unreadable, func(t *testing.T) {
				t.Parallel()
				mem, s, _ := bootstrapped(t)
				other := metaAt(8, 1, 1, 9)
				r, err := s.Bootstrap(other, stateAt(other))
				must(t, err)
				must(t, s.Close())
				old := files(mem, "log", ".wal")
				mem, s = startBlank(t, mem, "7-1.snap")
				write(t, s, disk.Record{Group: 8, State: r.State, PrevTerm: 1, Entries: entries(8, 1, 10, 1)})
				must(t, s.Close())
				harm(mem, files(mem, "log", ".wal")[len(old):])

				failReads(mem, unreadable, syscall.EIO)
				for start := range 3 {
					s, replicas := open(t, mem)
					must(t, s.Close())
					mem.SetHook(nil)
					if got := replicaOf(replicas, 8); !got.State.Blank {
						t.Fatalf("at start %d, group 8 has lost an entry, yet is %s", start, summary(got))
					}
				}
			})
		}
	}
}

// A start has missed a file, and the other groups have carried on. Then any file is damaged.
func TestDamageWhileALogIsSetAsideIsHarmlessOrMakesBlank(t *testing.T) {
	eachSeed(t, 20, func(t *testing.T, rng *rand.Rand) {
		synctest.Test(t, func(t *testing.T) {
			mem, want := usedDisk(t, rng)
			for range 1 + rng.IntN(2) {
				paths := append(files(mem, "log", ".wal"), files(mem, "snapshots", ".snap")...)
				s, replicas, err := Open(testDir, Options{FS: unreadableFile{mem, paths[rng.IntN(len(paths))]}, LogBudget: testBudget})
				must(t, err)
				want = carryOn(t, rng, s, replicas, want)
			}
			for range 30 {
				image := mem.Kill()
				what := harm(image, rng)
				if strings.HasPrefix(what, "zero") {
					continue // that may end the last two batches, which no log can tell from a torn tail
				}
				for range 2 {
					s, replicas := open(t, image)
					must(t, s.Close())
					for _, r := range replicas {
						if w := replicaOf(want, int(r.Group)); r.KV != nil && !r.State.Blank && summary(r) != summary(w) {
							t.Fatalf("%s: got %s, want %s", what, summary(r), summary(w))
						}
					}
				}
			}
		})
	})
}

// usedDisk returns a disk that a node has used for a while, and what it holds.
func usedDisk(t *testing.T, rng *rand.Rand) (*crashfs.FS, []Replica) {
	mem := crashfs.New()
	s, _ := open(t, mem)
	earnSnapshots()
	d := newDriver(t, rng, nil, s)
	d.run(300)
	d.settle()
	must(t, s.Close())
	return mem, reopen(t, mem)
}

// Setting a log aside takes room, and so does bringing it back. Starts may fail for lack of it.
func TestAFullDiskLosesNothingThatIsSetAside(t *testing.T) {
	eachSeed(t, 20, func(t *testing.T, rng *rand.Rand) {
		synctest.Test(t, func(t *testing.T) {
			mem, want := usedDisk(t, rng)
			for life := range 8 {
				var fs vfs.FS = mem
				if paths := append(files(mem, "log", ".wal"), files(mem, "snapshots", ".snap")...); rng.IntN(3) > 0 {
					fs = unreadableFile{mem, paths[rng.IntN(len(paths))]}
				}
				var writes atomic.Int32
				room := rng.Int32N(24)
				mem.SetHook(func(op crashfs.Op, _ string) error {
					if (op == crashfs.Create || op == crashfs.Resize || op == crashfs.Write) && writes.Add(1) > room {
						return syscall.ENOSPC
					}
					return nil
				})
				s, _, err := Open(testDir, Options{FS: fs, LogBudget: testBudget})
				if err == nil {
					err = s.Close()
				}
				got := reopen(t, mem)
				for _, w := range want {
					if r := replicaOf(got, int(w.Group)); w.KV != nil && summary(r) != summary(w) {
						t.Fatalf("life %d (%v): got %s, want %s", life, err, summary(r), summary(w))
					}
				}
			}
		})
	})
}
