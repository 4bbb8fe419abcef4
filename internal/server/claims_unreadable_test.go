package server

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/disk"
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

func TestDamagedClaimsAreNotForgottenWhileASpareIsKept(t *testing.T) {
	r, dir := newRig(t, 0), t.TempDir()
	st, _, err := store.Open(dir, store.Options{})
	r.must(err)
	defer st.Close()
	r.must(os.WriteFile(filepath.Join(dir, claimsFile), []byte("damaged"), 0o600))
	if err := (&server{store: st}).loadClaims(); err != nil {
		t.Errorf("without a spare, the start says %v", err)
	}
	r.must(st.KeepSpare(disk.SnapshotMeta{Index: 1}, 0, func() ([]byte, bool, error) { return []byte("x"), true, nil }))
	if err := (&server{store: st}).loadClaims(); !errors.Is(err, store.ErrDamaged) {
		t.Errorf("with a spare, the start says %v", err)
	}
	r.must(os.Remove(filepath.Join(dir, claimsFile)))
	if err := (&server{store: st}).loadClaims(); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("with a spare and no claims at all, the start says %v", err)
	}
}
