package store

import (
	"errors"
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

const never = time.Hour

func TestFailureIsForGood(t *testing.T) {
	for _, c := range []struct {
		op     crashfs.Op
		suffix string
	}{
		{crashfs.Write, ".wal"}, {crashfs.Sync, ".wal"},
		{crashfs.Write, ".tmp"}, {crashfs.Sync, ".tmp"}, {crashfs.Rename, ".tmp"}, {crashfs.SyncDir, "snapshots"},
	} {
		t.Run(string(c.op)+c.suffix, func(t *testing.T) {
			mem, s, state := bootstrapped(t)
			var failed atomic.Bool // the disk fails once, and would then work again
			mem.SetHook(func(op crashfs.Op, name string) error {
				if op == c.op && strings.HasSuffix(name, c.suffix) && !strings.HasSuffix(name, "next.tmp") && !failed.Swap(true) {
					return syscall.EIO
				}
				return nil
			})
			before := s.Durable()
			if c.suffix == ".wal" {
				s.Append(disk.Record{Group: 7, State: state})
			}
			if err := save(t, s, metaAt(7, 1, 1, 11)); !errors.Is(err, syscall.EIO) {
				t.Fatalf("the snapshot ended with %v", err)
			}
			if err := s.Trouble(never); !errors.Is(err, ErrFailed) || !errors.Is(err, syscall.EIO) {
				t.Fatalf("trouble is %v", err)
			}
			s.Append(disk.Record{Group: 7, State: disk.State{Replica: 1, Term: 5}})
			s.Kick()
			if err := s.Close(); !errors.Is(err, syscall.EIO) || s.Durable() != before {
				t.Fatalf("Close returned %v, and Durable went from %d to %d", err, before, s.Durable())
			}
			expect(t, afterPowerLoss(t, mem), state, "1/9 1 1 1")
		})
	}
}

func TestStalledDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem, s, state := bootstrapped(t)
		synctest.Wait()
		resume := make(chan struct{})
		mem.SetHook(func(crashfs.Op, string) error { <-resume; return nil })
		ticket := s.Append(disk.Record{Group: 7, State: state})
		s.Kick()
		time.Sleep(time.Second) // of synctest's clock
		must(t, s.Trouble(2*time.Second))
		if err := s.Trouble(time.Second / 2); !errors.Is(err, ErrStalled) {
			t.Errorf("trouble is %v", err)
		}
		if err := s.Close(); !errors.Is(err, ErrStalled) || s.Durable() >= ticket {
			t.Errorf("Close returned %v, with ticket %d of %d durable", err, s.Durable(), ticket)
		}
		if _, _, err := Open(testDir, Options{FS: mem}); !errors.Is(err, vfs.ErrLocked) {
			t.Errorf("Open while a write may still land: %v", err)
		}
		close(resume)
		synctest.Wait()
		open(t, mem)
	})
}

func TestNearlyFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem := crashfs.New()
		mem.SetCapacity(minFree / 2)
		s, _ := open(t, mem)
		if err := s.Trouble(never); !errors.Is(err, ErrFull) {
			t.Errorf("trouble is %v", err)
		}
		mem.SetCapacity(minFree * 2)
		time.Sleep(2 * time.Second) // of synctest's clock
		must(t, s.Trouble(never))
	})
}

// smallVolume has little room in one folder.
type smallVolume struct {
	vfs.FS
	dir string
}

func (v smallVolume) Free(dir string) (int64, error) {
	if dir == v.dir {
		return minFree / 2, nil
	}
	return 2 * minFree, nil
}

func TestEachVolumeMayBeTheOneThatIsNearlyFull(t *testing.T) {
	for _, dir := range []string{testDir, testDir + "/log", testDir + "/snapshots"} {
		s, _ := open(t, smallVolume{crashfs.New(), dir})
		if err := s.Trouble(never); !errors.Is(err, ErrFull) || !strings.Contains(err.Error(), dir+" has") || s.Stats().Free != minFree/2 {
			t.Errorf("%s: trouble is %v, with %d bytes free", dir, err, s.Stats().Free)
		}
	}
}

func TestSlowSnapshotPushesBackAndWakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem, s, _ := bootstrapped(t)
		resume := make(chan struct{})
		synctest.Wait()
		mem.SetHook(func(crashfs.Op, string) error { <-resume; return nil })
		var wakes atomic.Int32
		s.Notify(func() { wakes.Add(1) })

		w := s.BeginSnapshot(metaAt(7, 1, 1, 11))
		for n := 0; w.Ready(); n++ {
			if w.Write(make([]byte, pageSize)); n > maxPages {
				t.Error("the writer takes chunks without bound")
				break
			}
		}
		close(resume)
		synctest.Wait()
		if !w.Ready() || wakes.Load() == 0 {
			t.Errorf("ready: %v, after %d wakes", w.Ready(), wakes.Load())
		}
	})
}
