package store

import (
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

// The snapshots' volume is not mounted, and the folder beneath it holds a snapshot from an earlier such start.
func TestAnOlderSnapshotDoesNotVoidTheLog(t *testing.T) {
	mem, s, state := bootstrapped(t)
	path := files(mem, "snapshots", ".snap")[0]
	older, err := vfs.ReadFile(mem, path, nil)
	must(t, err)
	must(t, save(t, s, metaAt(7, 1, 1, 10)))
	state.Commit = 11
	write(t, s, disk.Record{Group: 7, State: state})
	must(t, s.Close())

	var newer []byte
	mem.Edit(path, func(b []byte) []byte { newer = b; return older })
	for range 2 {
		s, replicas := open(t, mem)
		if !replicas[0].State.Blank || !slices.Equal(s.SetAside(), []cluster.GroupID{7}) {
			t.Errorf("got %s, with %v set aside", summary(replicas[0]), s.SetAside())
		}
		must(t, s.Close())
	}
	mem.Edit(path, func([]byte) []byte { return newer })
	expect(t, reopen(t, mem), state, "1/10 1 1")
}
