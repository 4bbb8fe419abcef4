package store

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

// measured lets synctest's clock pass the store's next measurement of its disk.
func measured() { time.Sleep(2 * time.Second) }

// tryAppend appends one entry, and reports whether it is durable a second later.
func tryAppend(s *Store, state disk.State, index uint64) bool {
	ticket := s.Append(disk.Record{Group: 7, State: state, PrevTerm: 1, Entries: entries(7, 1, index, 1)})
	s.Kick()
	if synctest.Wait(); s.Durable() < ticket {
		time.Sleep(time.Second)
	}
	return s.Durable() >= ticket
}

func expectEntriesUpTo(t *testing.T, mem *crashfs.FS, last uint64) {
	t.Helper()
	r := afterPowerLoss(t, mem)[0]
	_, err := describe(r)
	must(t, err)
	if got := r.Snapshot.Index + uint64(len(r.Entries)); got < last || r.State.Blank {
		t.Fatalf("a power loss leaves %+v and entries up to %d, but %d was durable", r.State, got, last)
	}
}

func TestTheReserveCarriesAFullDiskAndReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem, s, state := bootstrapped(t)
		mem.SetCapacity(1 << 30)
		measured()
		mem.SetCapacity(mem.Used())
		measured()
		if _, short := s.Room(); !short {
			t.Fatal("a full disk has room")
		}
		must(t, s.WriteFile("map", []byte("new")))
		must(t, save(t, s, metaAt(7, 1, 1, 11)))
		next := uint64(13)
		for ; tryAppend(s, state, next); next++ {
			if next == 1000 { // a start on the full disk
				must(t, s.Close())
				s, _ = open(t, mem)
			}
		}
		if err := s.Trouble(never); next < 2000 || !errors.Is(err, ErrStalled) {
			t.Fatalf("after entry %d, the trouble is %v", next, err)
		}
		expectEntriesUpTo(t, mem, next-1)

		mem.SetCapacity(1 << 30)
		measured()
		must(t, s.Trouble(never))
		if _, short := s.Room(); short || s.reserve.Held() != reserveSize {
			t.Errorf("short: %v, with a reserve of %d", short, s.reserve.Held())
		}
		expectEntriesUpTo(t, mem, next)
	})
}

// forgetful drops what a failed sync was to make durable, as Linux may. The next sync then succeeds without it.
type forgetful struct{ vfs.FS }

func (f forgetful) Open(name string) (vfs.File, error) {
	file, err := f.FS.Open(name)
	return &forgetfulFile{File: file}, err
}

func (f forgetful) Create(name string) (vfs.File, error) {
	file, err := f.FS.Create(name)
	return &forgetfulFile{File: file}, err
}

type forgetfulFile struct {
	vfs.File
	unsynced map[int64]int
}

func (f *forgetfulFile) WriteAt(p []byte, off int64) (int, error) {
	if f.unsynced == nil {
		f.unsynced = map[int64]int{}
	}
	f.unsynced[off] = len(p)
	return f.File.WriteAt(p, off)
}

func (f *forgetfulFile) Sync() error {
	err := f.File.Sync()
	for off, n := range f.unsynced {
		if err != nil {
			f.File.WriteAt(vfs.Buffer(n), off)
		}
	}
	f.unsynced = nil
	return err
}

func TestADiskThatKeepsFillingLosesNothingAndNeverFails(t *testing.T) {
	eachSeed(t, 10, func(t *testing.T, rng *rand.Rand) {
		synctest.Test(t, func(t *testing.T) {
			mem, s, state := bootstrapped(t)
			must(t, s.Close())
			s, _ = open(t, forgetful{mem})
			var fullFor atomic.Value
			fullFor.Store(crashfs.Op(""))
			mem.SetHook(func(op crashfs.Op, name string) error {
				if op == fullFor.Load() || strings.HasSuffix(name, "/end") { // the copy must not hide a lost batch
					return syscall.ENOSPC
				}
				return nil
			})
			ops := []crashfs.Op{crashfs.Create, crashfs.Write, crashfs.Resize, crashfs.Sync, crashfs.Rename}
			for index := uint64(13); index < 100; index++ {
				fullFor.Store(ops[rng.IntN(len(ops))])
				w := beginWith(s, metaAt(7, 1, 1, index-1))
				w.Commit()
				if err := s.WriteFile("map", []byte("new")); err != nil && !vfs.NoRoom(err) {
					t.Fatal(err)
				}
				tryAppend(s, state, index)
				fullFor.Store(crashfs.Op(""))
				measured()
				must(t, s.Trouble(never))
				expectEntriesUpTo(t, mem, index)
			}
		})
	})
}

// ownVolume gives one folder a volume of its own, with so many bytes free.
type ownVolume struct {
	vfs.FS
	dir  string
	free int64
}

func (v ownVolume) Free(dir string) (int64, error) {
	if dir == v.dir {
		return v.free, nil
	}
	return v.FS.Free(dir)
}

func (v ownVolume) Stat(name string) (vfs.Info, error) {
	if name == v.dir {
		return vfs.Info{Volume: 1}, nil
	}
	return v.FS.Stat(name)
}

func TestEachVolumeLimitsGrowth(t *testing.T) {
	for folder, most := range map[string]int64{"": 1 << 38, "/log": 1 << 30, "/snapshots": 1 << 29} {
		s, _ := open(t, ownVolume{crashfs.New(), testDir + folder, 1 << 30})
		if limit, short := s.Room(); short || limit < most/2 || limit > most {
			t.Errorf("with 1 GiB for %q, the limit is %d; short: %v", folder, limit, short)
		}
		s, _ = open(t, ownVolume{crashfs.New(), testDir + folder, lowWater / 2})
		if _, short := s.Room(); !short {
			t.Errorf("%q is nearly full, and data may grow", folder)
		}
	}
}

// The data never grows, and comes far faster than the disk is allowed to take it.
func TestSnapshotsCutACrowdedLogAheadOfItsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem, s, state := bootstrapped(t)
		mem.SetCapacity(reserveSize + lowWater + 8<<20)
		measured()
		const last = 12 + 8000
		var ticket disk.Ticket
		for index := uint64(13); index <= last; index += 100 {
			state.Commit = index + 99
			ticket = s.Append(disk.Record{Group: 7, State: state, PrevTerm: 1, Entries: entries(7, 1, index, 100)})
		}
		s.Kick()
		synctest.Wait()
		if s.Durable() >= ticket || !s.logThrottle.on.Load() {
			t.Fatalf("%d bytes of log have not been held", s.log.Size())
		}
		began, w := time.Now(), beginWith(s, metaAt(7, 1, 1, last-50))
		mem.SetHook(func(op crashfs.Op, name string) error {
			if op == crashfs.Sync && strings.HasSuffix(name, ".wal") {
				expectEntriesUpTo(t, mem, last-50)
			}
			return nil
		})
		w.Commit()
		for done := false; !done; time.Sleep(time.Millisecond) {
			done, _ = w.Done()
		}
		must(t, s.log.Sync())
		if took := time.Since(began); took > 100*time.Millisecond { // of synctest's clock
			t.Errorf("the snapshot has waited %v for the queue", took)
		}
		mem.SetHook(nil)
		expectEntriesUpTo(t, mem, last)
	})
}
