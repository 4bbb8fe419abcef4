package catchup

import (
	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A Saver writes snapshots of a replica's own state, so that the disk can drop its log.
type Saver struct {
	w      *world.World
	group  cluster.GroupID
	saved  uint64  // the index of the snapshot on disk
	saving *saving // nil unless one is under way
}

// NewSaver returns the Saver of a replica whose snapshot on disk has the given index.
func NewSaver(w *world.World, group cluster.GroupID, saved uint64) Saver {
	return Saver{w: w, group: group, saved: saved}
}

// Active reports whether a snapshot is under way.
func (v *Saver) Active() bool { return v.saving != nil }

// Covers reports whether the snapshot on disk reaches index.
func (v *Saver) Covers(index uint64) bool { return v.saved >= index }

// BeginIfWanted begins a snapshot of sm, if it has changed and the disk wants one.
func (v *Saver) BeginIfWanted(sm *machine.Machine, self cluster.ReplicaID) {
	if v.saving == nil && sm.Applied.Index > v.saved && v.w.Disk.WantsSnapshot(v.group) {
		v.Begin(sm, self)
	}
}

// Begin begins a snapshot of sm, unless it has not changed or one is under way, and reports whether it has.
func (v *Saver) Begin(sm *machine.Machine, self cluster.ReplicaID) bool {
	if v.saving != nil || sm.Applied.Index <= v.saved {
		return false
	}
	v.saving = beginSaving(v.w, sm.SnapshotMeta(self), sm.KV)
	return true
}

// Flush moves the snapshot along, if one is under way.
func (v *Saver) Flush() (more bool) {
	s := v.saving
	if s == nil {
		return false
	}
	done, err := s.writer.Done()
	if !done {
		return s.step(v.w)
	}
	if err != nil {
		v.w.Log.Warn("cannot save a snapshot; the log grows until it can", "group", v.group, "error", err)
	} else {
		v.w.Mark("snapshot.saved")
		v.saved = s.meta.Index
	}
	s.closeSource()
	v.saving = nil
	return false
}

// Abort gives up the snapshot that is under way, if any.
func (v *Saver) Abort() {
	if s := v.saving; s != nil {
		s.closeSource()
		s.writer.Abort()
		v.saving = nil
	}
}

// A saving copies a snapshot to disk, a chunk at a time between other work.
type saving struct {
	meta   disk.SnapshotMeta
	source *kv.Snapshot // nil once all of it has been written
	writer disk.SnapshotWriter
}

// beginSaving saves only what has changed, if the disk takes that. If this snapshot
// fails, the disk lacks the one that the next delta would follow, and so gets a whole one.
func beginSaving(w *world.World, meta disk.SnapshotMeta, state *kv.State) *saving {
	s := &saving{meta: meta}
	var delta disk.Delta
	delta.Since, delta.Bytes, delta.WholeBytes = state.Unsaved()
	s.writer = w.Disk.BeginDelta(meta, delta)
	if s.writer != nil {
		w.Mark("snapshot.delta")
		s.source = state.Delta()
	} else {
		s.source, s.writer = state.Snapshot(), w.Disk.BeginSnapshot(meta)
	}
	state.MarkSaved(meta.Index)
	return s
}

// step writes a chunk if the disk can take one, and reports whether it did.
func (s *saving) step(w *world.World) bool {
	if s.source == nil || !s.writer.Ready() {
		return false
	}
	if cap(w.Chunk) != w.ChunkSize {
		w.Chunk = make([]byte, 0, w.ChunkSize)
	}
	chunk, last := s.source.Next(w.Chunk)
	s.writer.Write(chunk)
	if last {
		s.writer.Commit()
		s.closeSource()
	}
	return true
}

func (s *saving) closeSource() {
	if s.source != nil {
		s.source.Close()
		s.source = nil
	}
}
