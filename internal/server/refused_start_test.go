package server

import (
	"context"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// contents returns the files under dir, by their paths.
func (r *rig) contents(dir string) map[string]string {
	all := map[string]string{}
	r.must(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && entry.Name() != "LOCK" {
			var data []byte
			data, err = os.ReadFile(path)
			all[path] = string(data)
		}
		return err
	}))
	return all
}

// The log is mounted but the data folder is not, or the node has the wrong name. Renaming stands in for the mount.
func TestAStartThatIsRefusedForItsFolderChangesNothing(t *testing.T) {
	r := survivors(t)
	r.stops[0]()
	ctx, cancel := context.WithCancel(r.ctx)
	cancel()
	refuse := func(cfg Config, why string) {
		before := r.contents(cfg.Data)
		if err := Run(ctx, cfg); err == nil || !strings.Contains(err.Error(), why) {
			t.Fatalf("the start says %v", err)
		}
		if !maps.Equal(before, r.contents(cfg.Data)) {
			t.Errorf("a folder that %s was changed", why)
		}
	}
	misnamed, beneath := r.cfgs[0], r.cfgs[0]
	misnamed.Name = "other"
	refuse(misnamed, "belongs to node")

	beneath.Data = t.TempDir()
	r.must(os.Rename(filepath.Join(r.cfgs[0].Data, "log"), filepath.Join(beneath.Data, "log")))
	refuse(beneath, "holds replicas but does not say whose")
}
