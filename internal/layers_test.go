package internal

import (
	"go/build"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// layers lists the folders of internal, from the top.
var layers = []string{"lab", "server", "front", "node", "storage", "network", "core", "settle", "model", "sys"}

func layerOf(path string) int {
	folder, _, _ := strings.Cut(filepath.ToSlash(path), "/")
	return slices.Index(layers, folder)
}

func TestImportsPointDownOnly(t *testing.T) {
	err := filepath.WalkDir(".", func(dir string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() || dir == "." {
			return err
		}
		if layerOf(dir) < 0 {
			t.Errorf("%s is in no layer: add it to this test and to docs/architecture.md", dir)
		}
		pkg, _ := build.ImportDir(dir, 0) // a folder without Go files has no imports
		for _, path := range pkg.Imports {
			imported, ours := strings.CutPrefix(path, "github.com/tallyhoe/verdict/internal/")
			if ours && layerOf(imported) < layerOf(dir) {
				t.Errorf("%s imports %s, which is in a higher layer", dir, imported)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}
