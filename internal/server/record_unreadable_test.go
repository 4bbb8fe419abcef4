package server

import (
	"log/slog"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/store"
	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

func TestAMapThatCannotBeReadIsKeptForTheNextStart(t *testing.T) {
	r := newRig(t, 0)
	mem := crashfs.New()
	disk, _, err := store.Open("/data", store.Options{FS: mem})
	r.must(err)
	defer disk.Close()
	s := &recordKeeper{identity: &identity{cfg: Config{Name: "n1"}, log: slog.New(slog.DiscardHandler)}, store: disk}
	withVersion := func(version uint64) *record {
		return &record{Name: "n1", Self: 1, Map: &cluster.Map{Version: version, Nodes: []cluster.Node{{ID: 1, Name: "n1"}}}}
	}
	r.must(s.setRecord(*withVersion(1)))
	r.must(s.writeRecord(withVersion(9), mapFile))

	mem.SetHook(func(op crashfs.Op, name string) error {
		if op == crashfs.Read && filepath.Base(name) == mapFile {
			return syscall.EIO
		}
		return nil
	})
	r.must(s.loadRecord(false))
	if got := s.published().Version; got != 1 {
		t.Fatalf("without its map it has version %d", got)
	}
	mem.SetHook(nil)
	r.must(s.loadRecord(false))
	if got := s.published().Version; got != 9 {
		t.Errorf("the map can be read again, and has version %d", got)
	}
}
