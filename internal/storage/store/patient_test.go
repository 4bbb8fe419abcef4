package store

import (
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

func TestAStoreCarriesOnAfterAFoldersSyncFoundNoRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem, s, _ := bootstrapped(t)
		mem.SetHook(func(op crashfs.Op, _ string) error {
			if op == crashfs.SyncDir {
				return syscall.ENOSPC
			}
			return nil
		})
		w := beginWith(s, metaAt(7, 1, 1, 11))
		w.Commit()
		measured()
		if trouble := s.Trouble(never); !vfs.NoRoom(trouble) {
			t.Errorf("while the sync finds no room, the trouble is %v", trouble)
		}
		mem.SetHook(nil)
		measured()
		must(t, outcomeOf(t, w))
		must(t, s.Trouble(never))
		if index := afterPowerLoss(t, mem)[0].Snapshot.Index; index != 11 {
			t.Errorf("a power loss leaves the snapshot of entry %d", index)
		}
	})
}

func TestARecoveryWaitsForRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem, s, state := bootstrapped(t)
		mem.SetCapacity(mem.Used())
		w := beginWith(s, metaAt(7, 99, 5, 99))
		w.Commit()
		measured()
		if trouble := s.Trouble(never); !vfs.NoRoom(trouble) {
			t.Errorf("while the snapshot finds no room, the trouble is %v", trouble)
		}
		expect(t, afterPowerLoss(t, mem), state, "1/9 1 1 1")
	})
	synctest.Test(t, func(t *testing.T) {
		mem, s, _ := bootstrapped(t)
		mem.SetCapacity(mem.Used())
		w := beginWith(s, metaAt(7, 99, 5, 99))
		w.Commit()
		measured()
		mem.SetCapacity(1 << 40)
		measured()
		must(t, outcomeOf(t, w))
		must(t, s.Trouble(never))
		expect(t, afterPowerLoss(t, mem), disk.State{Replica: 99}, "5/99")
	})
}
