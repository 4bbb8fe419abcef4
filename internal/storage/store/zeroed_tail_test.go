package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
	"github.com/tallyhoe/verdict/internal/storage/wal"
)

// zeroFromEntry13 clears up to n bytes, from the start of the block that holds that entry plus skip.
func zeroFromEntry13(mem *crashfs.FS, skip, n int) {
	for _, path := range files(mem, "log", ".wal") {
		mem.Edit(path, func(b []byte) []byte {
			if at := bytes.Index(b, payload(7, 1, 13)); at >= 0 {
				at += skip - at%vfs.Block
				clear(b[at:min(at+n, len(b))])
			}
			return b
		})
	}
}

// withEntry13 returns a store whose last batch is that entry, and its disk before and after.
func withEntry13(t *testing.T) (s *Store, before, after *crashfs.FS) {
	after, s, state := bootstrapped(t)
	before = after.Kill()
	write(t, s, disk.Record{Group: 7, State: state, PrevTerm: 1, Entries: entries(7, 1, 13, 1)})
	return s, before, after
}

func expectBlankOrWhole(t testing.TB, r Replica) {
	t.Helper()
	if !r.State.Blank && len(r.Entries) < 4 {
		t.Errorf("lost an entry, yet is %s", summary(r))
	}
}

func TestOneBlocksLengthOfZerosIsNoticedAfterACleanStop(t *testing.T) {
	s, _, mem := withEntry13(t)
	must(t, s.Close())
	for skip := 0; skip < vfs.Block; skip += 256 {
		image := mem.Kill()
		zeroFromEntry13(image, skip, vfs.Block)
		expectBlankOrWhole(t, reopen(t, image)[0])
	}
}

// zeroWhatChanged clears every block of the log that has been written since before.
func zeroWhatChanged(mem, before *crashfs.FS) {
	for _, path := range files(mem, "log", ".wal") {
		old, _ := vfs.ReadFile(before, path, nil)
		mem.Edit(path, func(b []byte) []byte {
			for at := 0; at < len(b); at += vfs.Block {
				if block := b[at:][:vfs.Block]; at >= len(old) || !bytes.HasPrefix(old[at:], block) {
					clear(block)
				}
			}
			return b
		})
	}
}

func TestZerosOfAnyLengthAreNoticedAfterACleanStop(t *testing.T) {
	s, before, mem := withEntry13(t)
	must(t, s.Close())
	mem = mem.PowerLoss(rand.New(rand.NewPCG(1, 1)), 0)
	zeroWhatChanged(mem, before)
	c := crashEverywhere(mem, 1, func() promise { return promise{} })
	s, replicas := open(t, mem)
	must(t, s.Close())
	expectBlankOrWhole(t, replicas[0])
	for _, crash := range c.cut(c.promised) {
		expectBlankOrWhole(t, reopen(t, crash.image)[0])
	}
}

// The power is cut at every point of each write. Zeros then cover all that was written since some earlier one.
func TestZerosOverWhatWasSyncedBeforeAPowerCutAreNoticed(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T, rng *rand.Rand) {
		mem, s, state := bootstrapped(t)
		c := crashEverywhere(mem, rng.Uint64(), func() promise { return promise{} })
		earlier := []*crashfs.FS{mem.Kill()}
		for index := uint64(13); index < 30; index++ { // over several segments
			c.cut(c.promised)
			write(t, s, disk.Record{Group: 7, State: state, PrevTerm: 1, Entries: entries(7, 1, index, 1)})
			for _, crash := range c.cut(c.promised) {
				zeroWhatChanged(crash.image, earlier[max(len(earlier)-2-rng.IntN(2), 0)])
				if r := reopen(t, crash.image)[0]; !r.State.Blank && len(r.Entries) < int(index-10) {
					t.Fatalf("crash before %s: lost entry %d, yet is %s", crash.at, index-1, summary(r))
				}
			}
			earlier = append(earlier, mem.Kill())
		}
	})
}

// A sector that could not be read often holds zeros once it can. Either start may crash.
func TestZerosOverTheEndOfALogThatIsSetAsideAreNoticed(t *testing.T) {
	for _, unreadable := range []string{".wal", ".snap", ""} {
		for _, cleanly := range []bool{true, false} {
			synctest.Test(t, func(t *testing.T) {
				s, before, mem := withEntry13(t)
				if cleanly {
					must(t, s.Close())
				}
				mem = mem.Kill()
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
				for _, crash := range c.cut(c.promised) {
					expectBlankOrWhole(t, reopen(t, crash.image)[0])
				}
			})
		}
	}
}

// As TestCrashAtEveryPointLosesNothingDurable, but no start may report damage.
func TestNoCrashMakesTheNoteOfTheEndFalse(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T, rng *rand.Rand) {
		mem := crashfs.New()
		for range 4 {
			c := crashEverywhere(mem, rng.Uint64(), func() promise { return promise{} })
			s, replicas := open(t, mem)
			d := newDriver(t, rng, replicas, s)
			d.run(100)
			d.settle()
			must(t, s.Close())
			crashes := c.cut(c.promised)
			for _, crash := range crashes {
				found, err := wal.Recover(crash.image, s.logDir(), func(cluster.GroupID, cluster.ReplicaID) uint64 { return 0 }, nil)
				must(t, err)
				if found.Damage != nil {
					t.Fatalf("crash before %s: %v", crash.at, found.Damage)
				}
			}
			mem = crashes[rng.IntN(len(crashes))].image
		}
	})
}

// An older release neither reads nor changes the note. It goes on with the log, or finds it harmed and begins another.
func TestANoteThatAnOlderReleaseHasLeftDoesNoHarm(t *testing.T) {
	const note = testDir + "/log/end"
	mem, s, state := bootstrapped(t)
	for index := uint64(13); index < 40; index++ {
		write(t, s, disk.Record{Group: 7, State: state, PrevTerm: 1, Entries: entries(7, 1, index, 1)})
	}
	must(t, s.Close())
	stale, err := vfs.ReadFile(mem, note, nil)
	must(t, err)
	segments := files(mem, "log", ".wal")
	for kept := range len(segments) + 1 {
		image := mem.Kill()
		for _, path := range append(slices.Clone(segments[kept:]), note) {
			must(t, image.Remove(path))
		}
		s, _ := open(t, image)
		write(t, s, disk.Record{Group: 7, State: state}) // it has rejoined
		must(t, s.Close())
		for _, text := range [][]byte{stale, stale[:20], bytes.Repeat([]byte{1}, vfs.Block), nil} {
			image.Edit(note, func([]byte) []byte { return text })
			if r := reopen(t, image)[0]; r.State.Blank {
				t.Errorf("with %d of %d segments kept, and a note of %d bytes, it is blank", kept, len(segments), len(text))
			}
		}
	}
}

func TestTheLogGoesOnIfItsEndCannotBeNoted(t *testing.T) {
	mem, s, state := bootstrapped(t)
	mem.SetHook(func(_ crashfs.Op, name string) error {
		if filepath.Base(name) == "end" {
			return syscall.EIO
		}
		return nil
	})
	for range 2 {
		write(t, s, disk.Record{Group: 7, State: state})
		must(t, s.Trouble(time.Hour))
		must(t, s.Close())
		var replicas []Replica
		s, replicas = open(t, mem)
		expect(t, replicas, state, "1/9 1 1 1")
	}
}

// The start that follows may crash too.
func TestZerosOverTheLastBatchAreNoticedAfterACrash(t *testing.T) {
	_, _, mem := withEntry13(t)
	mem = mem.PowerLoss(rand.New(rand.NewPCG(1, 1)), 0)
	zeroFromEntry13(mem, 0, vfs.Block)
	c := crashEverywhere(mem, 1, func() promise { return promise{} })
	s, _ := open(t, mem)
	must(t, s.Close())
	for _, crash := range append(c.cut(c.promised), crash{image: mem}) {
		if r := reopen(t, crash.image)[0]; r.State.Blank || len(r.Entries) != 4 {
			t.Errorf("crash before %s: lost an entry, and is %s", crash.at, summary(r))
		}
	}
}

// A start leaves a note without a copy, and the first batch another for the same place.
func TestZerosOverTheFirstBatchAfterAStartAreNoticed(t *testing.T) {
	mem, s, state := bootstrapped(t)
	for index := uint64(13); index < 20; index++ {
		must(t, s.Close())
		s, _ = open(t, mem)
		before := mem.Kill()
		write(t, s, disk.Record{Group: 7, State: state, PrevTerm: 1, Entries: entries(7, 1, index, 1)})
		image := mem.Kill()
		zeroWhatChanged(image, before)
		if r := reopen(t, image)[0]; !r.State.Blank && len(r.Entries) < int(index-9) {
			t.Errorf("lost entry %d, yet is %s", index, summary(r))
		}
	}
}

// A process dies with only the copy written, and not synced. The next start takes it, and sets the log aside. Then the power fails.
func TestALogThatIsSetAsideKeepsTheBatchThatItsCopyGaveIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem, s, state := bootstrapped(t)
		synctest.Wait()
		killed := mem.Kill()
		write(t, s, disk.Record{Group: 7, State: state, PrevTerm: 1, Entries: entries(7, 1, 13, 1)})
		const end = testDir + "/log/end"
		notes, err := vfs.ReadFile(mem, end, nil)
		must(t, err)
		unsynced, err := killed.Open(end)
		must(t, err)
		_, err = unsynced.WriteAt(notes, 0)
		must(t, errors.Join(err, unsynced.Close()))

		const later = testDir + "/log/000000000099.wal"
		file, err := killed.Create(later)
		must(t, err)
		must(t, file.Close())
		next, _ := open(t, unreadableFile{killed, later})
		must(t, next.Close())
		expect(t, reopen(t, killed.PowerLoss(rand.New(rand.NewPCG(1, 1)), 0)), state, "1/9 1 1 1 1")
	})
}
