package store

import (
	"errors"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

func TestAStoreCarriesOnAfterAFoldersSyncFoundNoRoom(t *testing.T) {
	open := mark.OpenBug(t, "K46", "the store stays failed")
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
		open.Errorf("there is room again, but the store stays failed: %v", trouble)
	}
}
