package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

func TestAStoreCarriesOnAfterAFoldersSyncFoundNoRoom(t *testing.T) {
	var trouble error
	synctest.Test(t, func(t *testing.T) {
		mem, s, _ := bootstrapped(t)
		measured()
		mem.SetHook(func(op crashfs.Op, _ string) error {
			if op == crashfs.SyncDir {
				return syscall.ENOSPC
			}
			return nil
		})
		if save(t, s, metaAt(7, 1, 1, 11)) == nil {
			t.Error("the snapshot needed no sync of its folder")
		}
		mem.SetHook(nil)
		measured()
		trouble = s.Trouble(never)
	})
	if errors.Is(trouble, ErrFailed) {
		t.Errorf("there is room again, but the store stays failed: %v", trouble)
	}
}

// The disk drops what a failed sync was to store, as one without a journal may. It is full for each sync in turn.
func TestNothingReliesOnAFoldersSyncThatFoundNoRoom(t *testing.T) {
	for first := int32(1); ; first++ {
		var syncs atomic.Int32
		t.Run(fmt.Sprint("sync ", first), func(t *testing.T) {
			mem, s, state := bootstrapped(t)
			must(t, s.Close())
			s, _ = open(t, mem)
			mem.SetHook(func(op crashfs.Op, dir string) error {
				if op != crashfs.SyncDir {
					return nil
				}
				if n := syncs.Add(1); n < first || n > first+2 {
					return nil
				}
				mem.DropChanges(dir)
				return syscall.ENOSPC
			})
			last := useEveryFolder(t, s, state)
			mem.SetHook(nil)
			must(t, s.Trouble(never))

			lost := mem.PowerLoss(rand.New(rand.NewPCG(1, 1)), 0)
			for _, folder := range []string{"", "log", "snapshots"} {
				if got, want := lastingFiles(lost, folder), lastingFiles(mem, folder); !slices.Equal(got, want) {
					t.Errorf("a power cut leaves %v of %v", got, want)
				}
			}
			after, replicas := open(t, lost)
			if text, err := after.ReadFile("note"); err != nil || string(text) != "second" {
				t.Errorf("the small file has %q: %v", text, err)
			}
			state.Commit = last
			expect(t, replicas[:1], state, fmt.Sprintf("1/%d 1", last-1))
			expect(t, replicas[1:], disk.State{Replica: 2, Term: 1}, "1/6")
		})
		if syncs.Load() < first {
			if first < 10 {
				t.Errorf("there were only %d syncs", syncs.Load())
			}
			return
		}
	}
}

// useEveryFolder makes each kind of change to a running store's folders, and repeats those that may be refused.
func useEveryFolder(t *testing.T, s *Store, state disk.State) (last uint64) {
	persist := func(try func() error) {
		t.Helper()
		for err := try(); err != nil; err = try() {
			if !vfs.NoRoom(err) || s.log.Err() != nil {
				t.Fatal(err)
			}
		}
	}
	saveAndWait := func(meta disk.SnapshotMeta) error { return s.saveNow(meta, stateAt(meta), (*draft).save) }
	for _, text := range []string{"first", "second"} {
		persist(func() error { return s.WriteFile("note", []byte(text)) })
	}
	for replica := range cluster.ReplicaID(2) { // the second takes the place of the first
		s.Append(disk.Record{Group: 8, State: disk.State{Replica: replica + 1, Term: 1}})
		persist(func() error { return saveAndWait(metaAt(8, replica+1, 1, 5+uint64(replica))) })
	}
	for last = 12; s.Stats().LogWritten < 2*testBudget; {
		last++
		state.Commit = last
		s.Append(disk.Record{Group: 7, State: state, PrevTerm: 1, Entries: entries(7, 1, last, 1)})
		must(t, s.log.Sync())
	}
	persist(func() error { return saveAndWait(metaAt(7, 1, 1, last-1)) })
	return last
}

// lastingFiles leaves out the names that no sync is promised for.
func lastingFiles(fs vfs.FS, folder string) []string {
	return slices.DeleteFunc(files(fs, folder, ""), func(path string) bool { return isScratch(path) || strings.HasSuffix(path, ".wal") })
}
