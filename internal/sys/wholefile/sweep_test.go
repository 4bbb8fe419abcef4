package wholefile

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestASweepRemovesOnlyTheFilesOfKilledWriters(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	for _, suffix := range []string{".partial-1", ".partial-notes"} {
		if err := os.WriteFile(path+suffix, nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	err := Write(path, func(*os.File) error {
		Sweep(path)
		return nil
	})
	if left, _ := filepath.Glob(path + "*"); err != nil || !slices.Equal(left, []string{path, path + ".partial-notes"}) {
		t.Errorf("left %q: %v", left, err)
	}
}
