package store

import (
	"fmt"
	"path/filepath"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
	"github.com/tallyhoe/verdict/internal/storage/wal"
)

// This file keeps a start from giving up a log that it cannot read, while snapshots are not mounted.
// Such a start would not know of their replicas, so it could not set the log aside for them.

const needName = "needs-%d-%d"

// allListed is no snapshot's owner. Its file says that the list is whole: older releases kept none.
var allListed = owner{}

// needs lists the snapshots that the log relies on, as the names of empty files beside it.
// A name is added before the log hears of its snapshot, and removed before that is.
type needs struct {
	fs     vfs.FS
	dir    string
	owners map[owner]bool
}

func (n *needs) load() error {
	names, err := n.fs.List(n.dir)
	n.owners = map[owner]bool{}
	for _, name := range names {
		var o owner
		if _, bad := fmt.Sscanf(name, needName, &o.group, &o.replica); bad == nil && filepath.Base(n.path(o)) == name {
			n.owners[o] = true
		}
	}
	return err
}

func (n *needs) path(o owner) string {
	return filepath.Join(n.dir, fmt.Sprintf(needName, o.group, o.replica))
}

func (n *needs) add(o owner) error {
	if n.owners[o] {
		return nil
	}
	file, err := n.fs.Create(n.path(o))
	if err != nil {
		return abortIfNoRoom(err)
	}
	if err := file.Close(); err != nil {
		return err
	}
	n.owners[o] = true
	return n.fs.SyncDir(n.dir)
}

func (n *needs) remove(o owner) error {
	if !n.owners[o] {
		return nil
	}
	if err := n.fs.Remove(n.path(o)); err != nil {
		return err
	}
	delete(n.owners, o)
	return n.fs.SyncDir(n.dir)
}

// checkNeeds fails if the log cannot be read, and may need a snapshot that is not there.
func (r *recovery) checkNeeds() error {
	n := &r.snapshotSet.needs
	if err := n.load(); err != nil || !r.found.Unreadable {
		return err
	}
	missing := false
	for o := range n.owners {
		l := r.snapshots[o.group]
		missing = missing || o != allListed && (l == nil || l.replica < o.replica)
	}
	if missing {
		return fmt.Errorf("the log cannot be read (%w), and snapshots are missing from %s. Mend either, and start again. "+
			"If both are lost for good, empty the whole data directory", r.found.Damage, r.snapshotSet.dir)
	}
	if !n.owners[allListed] {
		return fmt.Errorf("the log cannot be read (%w), and an older release kept no list of its snapshots. Mend the disk, and start again. "+
			"If you cannot, check that %s is mounted and complete, and create the empty file %s", r.found.Damage, r.snapshotSet.dir, n.path(allListed))
	}
	return nil
}

// listNeeds brings the list up to date with what this start has found.
func (r *recovery) listNeeds(groups map[cluster.GroupID]wal.Found) error {
	n := &r.snapshotSet.needs
	for o := range n.owners {
		if o != allListed && groups[o.group].Head.Supersedes(o.replica) {
			if err := n.remove(o); err != nil {
				return err
			}
		}
	}
	for _, o := range r.owners {
		change := n.remove
		if _, used := r.snapshotSet.files[o]; used {
			change = n.add
		}
		if err := change(o); err != nil {
			return err
		}
	}
	for _, f := range groups {
		if f.Head.Aside != 0 {
			return nil // it may need a snapshot that no start has listed
		}
	}
	return n.add(allListed)
}
