package store

import (
	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

// This file starts a node whose log has no room for a release of each group, as earlier releases could leave it.

// coverFullLog writes each replica's snapshot without telling the log, if that is out of room. The
// start's one batch then releases them all. It is as if the last run had died before each release.
func (r *recovery) coverFullLog() error {
	if !r.opts.Apply || r.found.Damage != nil || r.spareForLog() >= releaseRoom {
		return nil
	}
	for id, f := range r.found.Groups() {
		l, state := r.snapshots[id], f.Head.State
		if l == nil || l.state == nil || l.replica != state.Replica || state.Removed || f.Head.Aside != 0 || r.isGivenUp(id) {
			continue
		}
		if l.played.index > l.meta.Index && l.played.committedIn(f) {
			if err := r.cover(l); err != nil {
				return err
			}
		}
	}
	return nil
}

// cover makes l's played state its snapshot, if there is room for that.
func (r *recovery) cover(l *loaded) error {
	played, _ := l.played.replay.Result()
	meta := l.meta
	meta.Term, meta.Index, meta.Members = played.Term, played.Index, played.Members
	err := r.saveNow(meta, l.state, func(d *draft) error {
		name := r.snapshotSet.newDraft()
		chain, err := d.writeFile(name, d.store.fs.Create)
		if err == nil {
			err = r.fs.Rename(name, r.snapshotSet.path(l.owner))
		}
		if err != nil {
			_ = r.fs.Remove(name) // or else the next start does
			return err
		}
		l.meta, l.size, l.chain = meta, chain.Size, chain
		return nil
	})
	if vfs.NoRoom(err) {
		return nil
	} else if err != nil {
		return err
	}
	l.state.MarkSaved(meta.Index)
	l.played = newPlayback(l, r.opts.Apply)
	return r.fs.SyncDir(r.snapshotSet.dir)
}
