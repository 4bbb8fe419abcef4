package store

import (
	"syscall"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

// A badInode is a disk on which one name can be neither opened, moved, replaced nor removed, as on a damaged ext4.
type badInode struct {
	vfs.FS
	name string
}

func (b badInode) Open(name string) (vfs.File, error) {
	if name == b.name {
		return nil, syscall.EBADMSG
	}
	return b.FS.Open(name)
}

func (b badInode) Rename(from, to string) error {
	if from == b.name || to == b.name {
		return syscall.EBADMSG
	}
	return b.FS.Rename(from, to)
}

func (b badInode) Remove(name string) error {
	if name == b.name {
		return syscall.EBADMSG
	}
	return b.FS.Remove(name)
}

func TestASnapshotWithADamagedInodeIsReplaced(t *testing.T) {
	t.Parallel() // failed reads are tried again after a wait
	marked := mark.OpenBug(t, "bounds-4", "cannot be stored: .*bad message")
	mem, s, state := bootstrapped(t)
	must(t, s.Close())
	s, replicas := open(t, badInode{mem, files(mem, "snapshots", ".snap")[0]})
	if !replicas[0].State.Blank {
		t.Fatal("the damage was not noticed")
	}
	if err := save(t, s, metaAt(7, state.Replica, 1, 20)); err != nil {
		marked.Fatalf("the fetched snapshot cannot be stored: %v", err)
	}
}
