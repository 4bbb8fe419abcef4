package store

import (
	"testing"
	"testing/synctest"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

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
