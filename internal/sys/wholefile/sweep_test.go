package wholefile

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestASweepRemovesOnlyTheFilesOfKilledWriters(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	for _, suffix := range []string{"-old.partial-verdict-1", ".partial-1"} {
		if err := os.WriteFile(path+suffix, nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	err := Write(path, func(*os.File) error {
		Sweep(filepath.Dir(path))
		return nil
	})
	if left, _ := filepath.Glob(path + "*"); err != nil || !slices.Equal(left, []string{path, path + ".partial-1"}) {
		t.Errorf("left %q: %v", left, err)
	}
}
