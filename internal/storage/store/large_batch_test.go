package store

import (
	"math/rand/v2"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

// These are the tests of zeroed_tail_test.go for batches that are too large to be copied.

// largeBatch is a number of entries that take some 30 kB.
const largeBatch = 50

func writeLarge(t *testing.T, s *Store, state disk.State, first uint64) {
	write(t, s, disk.Record{Group: 7, State: state, PrevTerm: 1, Entries: entries(7, 1, first, largeBatch)})
}

func expectBlankOrUpTo(t *testing.T, at string, r Replica, last uint64) {
	t.Helper()
	if !r.State.Blank && r.Snapshot.Index+uint64(len(r.Entries)) < last {
		t.Fatalf("%s: lost entry %d, yet is %s", at, last, summary(r))
	}
}

func TestALargeBatchIsWrittenOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // so that no sync seems slow
		mem, s, state := bootstrapped(t)
		for first := uint64(13); first < 500; first += largeBatch {
			writeLarge(t, s, state, first)
		}
		notes, err := vfs.ReadFile(mem, testDir+"/log/end", nil)
		must(t, err)
		if len(notes) > 4*vfs.Block {
			t.Errorf("the notes take %d bytes", len(notes))
		}
	})
}

func TestOnASlowDiskALargeBatchIsCopiedAndItsLossNoticed(t *testing.T) {
	expectLargeBatchesCopied(t, 50*time.Millisecond)
}

func TestALargeBatchIsCopiedIfASyncTakesAMillisecond(t *testing.T) {
	expectLargeBatchesCopied(t, time.Millisecond)
}

func expectLargeBatchesCopied(t *testing.T, syncTime time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		mem, s, state := bootstrapped(t)
		mem.SetHook(func(op crashfs.Op, name string) error {
			if op == crashfs.Sync && filepath.Base(name) == "end" {
				time.Sleep(syncTime)
			}
			return nil
		})
		for first := uint64(13); first < 500; first += largeBatch {
			before := mem.Kill()
			s.Append(disk.Record{Group: 7, State: state, PrevTerm: 1, Entries: entries(7, 1, first, largeBatch)})
			must(t, s.Sync())
			image := mem.PowerLoss(rand.New(rand.NewPCG(first, 1)), 0)
			if reopen(t, image.Kill())[0].State.Blank {
				t.Fatal("a power cut passed for damage")
			}
			zeroWhatChanged(image, before)
			expectBlankOrUpTo(t, "after the write", reopen(t, image)[0], first+largeBatch-1)
		}
		notes, err := vfs.ReadFile(mem, testDir+"/log/end", nil)
		must(t, err)
		if len(notes) <= 4*vfs.Block {
			t.Errorf("the notes take %d bytes, so each batch waited for two syncs", len(notes))
		}
	})
}

func TestALargeBatchIsNotDurableBeforeItsNote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem, s, state := bootstrapped(t)
		var waits atomic.Bool
		resume := make(chan struct{})
		mem.SetHook(func(op crashfs.Op, name string) error {
			if op == crashfs.Sync && filepath.Base(name) == "end" {
				waits.Store(true)
				<-resume
			}
			return nil
		})
		ticket := s.Append(disk.Record{Group: 7, State: state, PrevTerm: 1, Entries: entries(7, 1, 13, largeBatch)})
		s.Kick()
		synctest.Wait()
		if !waits.Load() || s.Durable() >= ticket {
			t.Errorf("the note waits: %v; ticket %d is durable, and the batch has %d", waits.Load(), s.Durable(), ticket)
		}
		close(resume)
		must(t, s.Sync())
	})
}

// The power is cut at every point of each write, large or small, over several segments. That alone
// is no damage, and loses nothing durable. Zeros then cover all that was written since some earlier write.
func TestZerosOverLargeBatchesAreNoticedAfterAPowerCut(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T, rng *rand.Rand) {
		mem, s, state := bootstrapped(t)
		c := crashEverywhere(mem, rng.Uint64(), func() promise { return promise{} })
		earlier, last := []*crashfs.FS{mem.Kill()}, uint64(12)
		for range 12 {
			n := []int{1, largeBatch, largeBatch}[rng.IntN(3)]
			write(t, s, disk.Record{Group: 7, State: state, PrevTerm: 1, Entries: entries(7, 1, last+1, n)})
			for _, crash := range c.cut(c.promised) {
				r := reopen(t, crash.image)[0]
				if expectBlankOrUpTo(t, crash.at, r, last); r.State.Blank {
					t.Fatalf("a crash before %s passed for damage", crash.at)
				}
				zeroWhatChanged(crash.image, earlier[max(len(earlier)-2-rng.IntN(2), 0)])
				expectBlankOrUpTo(t, crash.at, reopen(t, crash.image)[0], last)
			}
			last += uint64(n)
			image := mem.PowerLoss(rng, 0)
			zeroWhatChanged(image, earlier[len(earlier)-1])
			expectBlankOrUpTo(t, "after the write", reopen(t, image)[0], last)
			earlier = append(earlier, mem.Kill())
		}
	})
}

// The batch is the first after a start. The start that follows may crash too, or set the log aside.
func TestZerosOverALargeLastBatchCountAsALostDisk(t *testing.T) {
	for _, unreadable := range []string{"nothing", ".wal", ".snap"} {
		synctest.Test(t, func(t *testing.T) {
			mem, s, state := bootstrapped(t)
			must(t, s.Close())
			s, _ = open(t, mem)
			before := mem.Kill()
			writeLarge(t, s, state, 13)
			mem = mem.PowerLoss(rand.New(rand.NewPCG(1, 1)), 0)
			zeroWhatChanged(mem, before)
			var fs vfs.FS = mem
			for _, path := range append(files(mem, "log", unreadable), files(mem, "snapshots", unreadable)...) {
				fs = unreadableFile{fs, path}
			}
			c := crashEverywhere(mem, 1, func() promise { return promise{} })
			for _, fs := range []vfs.FS{fs, mem} {
				s, _ = open(t, fs)
				must(t, s.Close())
			}
			for _, crash := range append(c.cut(c.promised), crash{image: mem}) {
				if r := reopen(t, crash.image)[0]; !r.State.Blank {
					t.Errorf("%s unreadable, crash before %s: it is %s", unreadable, crash.at, summary(r))
				}
			}
		})
	}
}
