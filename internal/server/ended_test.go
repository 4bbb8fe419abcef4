package server

import (
	"io/fs"
	"slices"
	"syscall"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/store"
)

func TestAMarkOfASalvageThatCannotBeReadIsNotTakenForAbsent(t *testing.T) {
	m := &cluster.Map{Groups: make([]cluster.Group, 2)}
	for fault, frozen := range map[error][]cluster.GroupID{fs.ErrNotExist: nil, store.ErrDamaged: m.GroupIDs(), syscall.EIO: nil} {
		var s server
		read := func(string) ([]byte, error) { return nil, fault }
		if err := s.frozen.load(read, m); (err != nil) != (fault == syscall.EIO) || !slices.Equal(s.frozen.list(), frozen) {
			t.Errorf("%v: groups %v are frozen, and the start fails with %v", fault, s.frozen.list(), err)
		}
		if err := s.checkNotSucceeded(read); (err == nil) != (fault == fs.ErrNotExist) {
			t.Errorf("%v: the check for a successor gives %v", fault, err)
		}
	}
}
