package store

import (
	"syscall"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/disk"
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

func (b badInode) Stat(name string) (vfs.Info, error) {
	if name == b.name {
		return vfs.Info{}, syscall.EBADMSG
	}
	return b.FS.Stat(name)
}

func TestASnapshotWithADamagedInodeIsReplaced(t *testing.T) {
	t.Parallel() // failed reads are tried again after a wait
	mem, s, state := bootstrapped(t)
	must(t, s.Close())
	s, replicas := open(t, badInode{mem, seatFile})
	if !replicas[0].State.Blank {
		t.Fatal("the damage was not noticed")
	}
	must(t, save(t, s, metaAt(7, state.Replica, 1, 20)))
	write(t, s, disk.Record{Group: 7, State: state, PrevTerm: 1, Entries: entries(7, 1, 21, 2)})
	must(t, s.Close())

	s, replicas = open(t, badInode{mem, seatFile})
	expect(t, replicas, state, "1/20 1 1")
	must(t, save(t, s, metaAt(7, state.Replica, 1, 21)))
	expect(t, afterPowerLoss(t, mem), state, "1/21 1") // and after a repair, which brings back the old file

	state.Removed = true
	write(t, s, disk.Record{Group: 7, State: state})
	must(t, s.Close())
	for _, fs := range []vfs.FS{badInode{mem, seatFile}, badInode{mem, seatFile}, mem} {
		s, replicas = open(t, fs)
		expect(t, replicas, state, "0/0")
		must(t, s.Close())
	}
	if left := files(mem, "snapshots", ".snap"); len(left) > 0 {
		t.Errorf("the replica has left %v", left)
	}
}
