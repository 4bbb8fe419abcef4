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
// has left the snapshot folder, so the start is about to drop them. They are not applied to the
// retired state, whose keys have aged since: they would not do there what they did.
func (r *recovery) keepReturnedEntries(id cluster.GroupID, f wal.Found) error {
	o := owner{id, f.Head.State.Replica}
	hasSnapshot := r.snapshots[id] != nil && r.snapshots[id].owner == o
	if hasSnapshot || f.Log.Len == 0 || !r.snapshotSet.retired.covers(o, 0) || r.snapshotSet.retired.covers(o, f.Log.End()-1) {
		return nil
	}
	stem := retiredStem(o)
	before := disk.SnapshotMeta{Group: id, Replica: o.replica, Term: f.Log.PrevTerm, Index: f.Log.First - 1}
	err := r.snapshotSet.retired.keepUnapplied(stem, before, func(keep func([]*raftpb.Entry) error) error {
		return r.found.Read(map[cluster.GroupID]wal.Found{id: f}, func(_ cluster.GroupID, run wal.Run) error { return keep(run.Entries) })
	})
	if err == nil {
		err = r.fs.SyncDir(r.snapshotSet.dir)
	}
	if err != nil {
		return fmt.Errorf("cannot keep the log of group %d's retired replica: %w", id, err)
	}
	r.opts.Logger.Warn("this log was away when its replica was retired; its entries are kept, until an operator removes them",
		"group", id, "committed_up_to", f.Head.State.Commit, "file", filepath.Join(r.snapshotSet.dir, stem+unappliedSuffix))
	return nil
}
