package wholefile

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
)

// underFlock calls WithLock as if it ran under flock(1).
func underFlock(t *testing.T, path string, flag int) error {
	wrapper, err1 := os.OpenFile(path, flag, 0o600)
	file, err2 := os.OpenFile(path, flag, 0o600)
	if err := errors.Join(err1, err2, TryLock(wrapper)); err != nil {
		t.Fatal(err)
	}
	defer wrapper.Close()
	defer file.Close()
	return WithLock(file, func() error { return nil })
}

func TestAScriptsOwnLockHangsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		if err := underFlock(t, filepath.Join(dir, "out"), os.O_WRONLY|os.O_CREATE|os.O_APPEND); err != nil {
			t.Errorf("a file: %v", err)
		}
		if err := underFlock(t, dir, os.O_RDONLY); !errors.Is(err, ErrBusy) {
			t.Errorf("a folder: %v", err)
		}
	})
}
