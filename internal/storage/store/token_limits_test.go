package store

import (
	"bytes"
	"errors"
	"path/filepath"
	"runtime/debug"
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

// The small files were once copied to a volume, and later the log was replaced. One start lacks that volume.
// It may be refused, or find its replica blank, but the next start has everything again.
func TestAnOldDataFolderLeavesALaterLogCurrent(t *testing.T) {
	mem, s, state := bootstrapped(t)
	must(t, s.Close())
	beneath := mem.Kill()
	runOnce(t, mem, state)

	mem = mountLog(t, mem, crashfs.New())
	s, _ = open(t, mem)
	write(t, s, disk.Record{Group: 7, State: state, PrevTerm: 1, Entries: entries(7, 1, 10, 3)})
	must(t, s.Close())
	expect(t, reopen(t, mem), state, "1/9 1 1 1")

	beneath = mountLog(t, beneath, mem)
	if s, _, err := Open(testDir, Options{FS: beneath, LogBudget: testBudget}); err == nil {
		must(t, s.Close())
	}
	if r := reopen(t, mountLog(t, mem, beneath))[0]; r.State.Blank {
		t.Errorf("the current log is blank: %s", summary(r))
	}
}

// For a second after the start, the data folder has no room for a name. The log has room throughout.
func TestAStoreCarriesOnOnceThereIsRoomToNameItsLog(t *testing.T) {
	var trouble error
	synctest.Test(t, func(t *testing.T) {
		mem, s, state := bootstrapped(t)
		must(t, s.Close())
		var room atomic.Bool
		mem.SetHook(func(op crashfs.Op, name string) error {
			if op == crashfs.Rename && filepath.Dir(name) == testDir && !room.Load() {
				return syscall.ENOSPC
			}
			return nil
		})
		s, _ = open(t, mem)
		must(t, s.MarkCurrent())
		ticket := s.Append(disk.Record{Group: 7, State: state})
		s.Kick()
		time.Sleep(time.Second)
		if s.Durable() >= ticket {
			t.Error("the replica counts in a log that the data folder does not name")
		}

		room.Store(true)
		time.Sleep(time.Minute)
		trouble = s.Trouble(time.Hour)
		if trouble == nil && s.Durable() < ticket {
			t.Error("the record is not durable")
		}
		s.Close() // it returns the trouble
		mem.SetHook(nil)
		runOnce(t, mem, state) // a restart mends it
	})
	if trouble != nil {
		t.Error(trouble)
	}
}

// failNames fails op for the names of the current log, while the result is true.
func failNames(mem *crashfs.FS, op crashfs.Op, err error) *atomic.Bool {
	var failing atomic.Bool
	failing.Store(true)
	mem.SetHook(func(got crashfs.Op, name string) error {
		if got == op && failing.Load() && (name == testDir || strings.HasPrefix(name, testDir+"/current-")) {
			return err
		}
		return nil
	})
	return &failing
}

// Room comes, and the store crashes at every point from then on. The log was copied before that start.
func TestARecordThatHasWaitedForRoomStillGivesUpOtherLogs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem, s, state := bootstrapped(t)
		must(t, s.Close())
		old := mem.Kill()
		failNames(mem, crashfs.Rename, syscall.ENOSPC)
		s, _ = open(t, mem)
		s.Append(disk.Record{Group: 7, State: state, PrevTerm: 1, Entries: entries(7, 1, 13, 1)})
		s.Kick()
		time.Sleep(time.Minute)
		if err := s.Trouble(time.Second); !errors.Is(err, ErrStalled) {
			t.Errorf("while it waits: %v", err)
		}
		waiting := crash{image: mem.Kill(), at: "room came"}
		c := crashEverywhere(mem, 1, func() promise { return promise{} })
		must(t, s.log.Sync())
		must(t, s.Close())
		for _, crash := range append(c.cut(c.promised), waiting, crash{image: mem}) {
			own, other := reopen(t, crash.image)[0], reopen(t, mountLog(t, crash.image, old))[0]
			if own.State.Blank || len(own.Entries) > 3 && !other.State.Blank {
				t.Fatalf("crash before %s: got %s, and %s in the copy", crash.at, summary(own), summary(other))
			}
		}
	})
}

func TestNothingWaitsForRoomThatCannotBeStopped(t *testing.T) {
	appendTo := func(s *Store, state disk.State) {
		s.Append(disk.Record{Group: 7, State: state})
		s.Kick()
		time.Sleep(time.Second)
	}
	for name, try := range map[string]func(*testing.T, *crashfs.FS, disk.State) error{
		"a stop": func(t *testing.T, mem *crashfs.FS, state disk.State) error {
			failNames(mem, crashfs.Rename, syscall.ENOSPC)
			s, _ := open(t, mem)
			appendTo(s, state)
			return s.Close()
		},
		"a failed sync": func(t *testing.T, mem *crashfs.FS, state disk.State) error {
			s, _ := open(t, mem)
			failNames(mem, crashfs.SyncDir, syscall.ENOSPC)
			appendTo(s, state)
			if s.Durable() > 0 {
				t.Error("a record is durable, though the name that it needs is not")
			}
			return s.Close()
		},
		"planting": func(t *testing.T, mem *crashfs.FS, _ disk.State) error {
			failing := failNames(mem, crashfs.Create, syscall.ENOSPC)
			defer time.AfterFunc(time.Minute, func() { failing.Store(false) }).Stop()
			s, _ := open(t, mem)
			other := metaAt(8, 1, 1, 9)
			_, err := s.Bootstrap(other, stateAt(other))
			return err
		},
		"a start that brings back what was set aside": func(t *testing.T, mem *crashfs.FS, _ disk.State) error {
			mem, s := startBlank(t, mem, ".snap")
			must(t, s.Close())
			failing := failNames(mem, crashfs.Rename, syscall.ENOSPC)
			defer time.AfterFunc(time.Minute, func() { failing.Store(false) }).Stop()
			s, _, err := Open(testDir, Options{FS: mem, LogBudget: testBudget})
			if err == nil {
				s.Close()
			}
			return err
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			mem, s, state := bootstrapped(t)
			must(t, s.Close())
			if err := try(t, mem, state); !vfs.NoRoom(err) {
				t.Errorf("%s: got %v", name, err)
			}
		})
	}
}

// A second sync could succeed though the first has lost the names.
func TestAStartFailsIfASyncOfItsNamesFindsNoRoom(t *testing.T) {
	for failing := int32(1); ; failing++ {
		mem, s, _ := bootstrapped(t)
		must(t, s.Close())
		s, _ = open(t, mem)
		var syncs atomic.Int32
		mem.SetHook(func(op crashfs.Op, _ string) error {
			// The log prepares its next file meanwhile, and syncs its folder for that.
			if op == crashfs.SyncDir && bytes.Contains(debug.Stack(), []byte(".MarkCurrent(")) && syncs.Add(1) == failing {
				return syscall.ENOSPC
			}
			return nil
		})
		err := s.MarkCurrent()
		mem.SetHook(nil)
		must(t, s.Close())
		if syncs.Load() < failing {
			if failing == 1 {
				t.Error("no sync was seen")
			}
			return
		}
		if err == nil {
			t.Errorf("the start goes on after sync %d has failed", failing)
		}
	}
}

// tokenFiles returns the paths of the log's tokens.
func tokenFiles(mem *crashfs.FS) (paths []string) {
	for _, path := range files(mem, "log", "") {
		if strings.HasPrefix(filepath.Base(path), tokenPrefix) {
			paths = append(paths, path)
		}
	}
	return paths
}

func TestStartsDoNotUseUpInodes(t *testing.T) {
	const starts = 100
	mem, s, state := bootstrapped(t)
	must(t, s.Close())
	for range starts {
		runOnce(t, mem, state)
	}
	if n := len(tokenFiles(mem)); n > starts/2 {
		t.Errorf("the log has %d tokens after %d starts", n, starts)
	}
}

// A log that has lost its old tokens is still the current one.
func TestTokensThatNoFolderNamesMayBeRemoved(t *testing.T) {
	mem, s, state := bootstrapped(t)
	must(t, s.Close())
	old := mem.Kill()
	for range 3 {
		runOnce(t, mem, state)
	}
	for _, path := range tokenFiles(mem) {
		token := strings.TrimPrefix(filepath.Base(path), tokenPrefix)
		if len(files(mem, "", "-"+token)) == 0 {
			must(t, mem.Remove(path))
		}
	}
	if left := tokenFiles(mem); len(left) != 1 {
		t.Fatalf("the log has %v", left)
	}
	runOnce(t, mem, state)
	if r := reopen(t, mountLog(t, mem, old))[0]; !r.State.Blank {
		t.Errorf("the old log gives %s", summary(r))
	}
}
