package store

import (
	"fmt"
	"path/filepath"

	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

// This file gives a snapshot a second name, since a file system will neither replace nor remove a name whose inode is damaged.
//
// Once a file has the second name, it is the replica's snapshot. Earlier releases do not see it, and fetch the
// replica again. If this one then finds an older snapshot than the log needs, it does the same.

const firstName, secondName = "%d-%d.snap", "%d-%d.2.snap"

func (s *snapshotSet) named(format string, o owner) string {
	return filepath.Join(s.dir, fmt.Sprintf(format, o.group, o.replica))
}

func (s *snapshotSet) path(o owner) string {
	if _, second := s.second.Load(o); second {
		return s.named(secondName, o)
	}
	return s.named(firstName, o)
}

// ownerOf returns whose snapshot a file is, if any's, and notes which name that has.
func (s *snapshotSet) ownerOf(name string) (o owner, ok bool) {
	if _, err := fmt.Sscanf(name, "%d-%d", &o.group, &o.replica); err != nil {
		return o, false
	}
	if name == filepath.Base(s.named(secondName, o)) {
		s.second.Store(o, true)
		return o, true
	}
	return o, name == filepath.Base(s.named(firstName, o))
}

// rename makes a draft o's snapshot. The folder must then be synced.
func (s *snapshotSet) rename(draft string, o owner) error {
	err := s.fs.Rename(draft, s.path(o))
	if vfs.BadInode(err) {
		if err = s.fs.Rename(draft, s.named(secondName, o)); err == nil {
			s.second.Store(o, true)
		}
	}
	return err
}

// unlessBadInode is for the error of taking away a name that is no longer used. Each start tries that again.
func unlessBadInode(err error) error {
	if vfs.BadInode(err) {
		return nil
	}
	return err
}
