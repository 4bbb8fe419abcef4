package store

import (
	"fmt"
	"path/filepath"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/wal"
)

// keepReturnedEntries saves the entries of a replica that was retired while this log was away. Its snapshot
// has left the shelf, so the start is about to drop them. They are not applied to the
// retired state, whose keys have aged since: they would not do there what they did.
func (r *recovery) keepReturnedEntries(id cluster.GroupID, f wal.Found) error {
	o := owner{id, f.Head.State.Replica}
	shelved := r.snapshots[id] != nil && r.snapshots[id].owner == o
	if shelved || f.Log.Len == 0 || !r.shelf.retired.covers(o, 0) || r.shelf.retired.covers(o, f.Log.End()-1) {
		return nil
	}
	stem := retiredStem(o)
	before := disk.SnapshotMeta{Group: id, Replica: o.replica, Term: f.Log.PrevTerm, Index: f.Log.First - 1}
	err := r.keepUnapplied(stem, before, func(keep func([]*raftpb.Entry) error) error {
		return r.found.Read(map[cluster.GroupID]wal.Found{id: f}, func(_ cluster.GroupID, run wal.Run) error { return keep(run.Entries) })
	})
	if err == nil {
		err = r.opts.FS.SyncDir(r.shelf.dir)
	}
	if err != nil {
		return fmt.Errorf("cannot keep the log of group %d's retired replica: %w", id, err)
	}
	r.opts.Logger.Warn("this log was away when its replica was retired; its entries are kept, until an operator removes them",
		"group", id, "committed_up_to", f.Head.State.Commit, "file", filepath.Join(r.shelf.dir, stem+unappliedSuffix))
	return nil
}
