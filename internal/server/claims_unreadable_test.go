package server

import (
	"errors"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tallyhoe/verdict/internal/storage/store"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

func TestANodeThatCannotReadWhatItKnowsOfRecoveriesSaysWhatToDo(t *testing.T) {
	for _, file := range []string{claimsFile, "given-up"} {
		r, mem := newRig(t, 0), crashfs.New()
		disk, _, err := store.Open("/data", store.Options{FS: mem})
		r.must(err)
		r.must(disk.WriteFile(file, []byte("{}")))
		disk.Close()

		mem.SetHook(func(op crashfs.Op, name string) error {
			if op == crashfs.Read && filepath.Base(name) == file {
				return syscall.EIO
			}
			return nil
		})
		if disk, _, err = store.Open("/data", store.Options{FS: mem}); err == nil {
			err = (&server{store: disk}).loadClaims()
			disk.Close()
		}
		if !errors.Is(err, syscall.EIO) || !strings.Contains(err.Error(), "empty the whole folder") {
			t.Errorf("without %s, the start says %v", file, err)
		}
	}
}
