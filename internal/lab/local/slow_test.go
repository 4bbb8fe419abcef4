package local

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestDelaySyncsDelaysASyncAndLetsItSucceed(t *testing.T) {
	if !CanSlowDisks() {
		t.Skip("needs Linux with seccomp's user notification")
	}
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	const delay = 300 * time.Millisecond
	began := time.Now()
	err = onOwnThread(func() error {
		if err := delaySyncs(func() time.Duration { return delay }); err != nil {
			return err
		}
		return file.Sync()
	})
	if took := time.Since(began); err != nil || took < delay {
		t.Errorf("the sync took %v and returned %v; want at least %v, and no error", took, err, delay)
	}
}
