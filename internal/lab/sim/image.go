package sim

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
)

// An image is what a disk holds, by group. It follows the rules of package store.
type image []groupImage

// A groupImage is what a disk holds of one group.
type groupImage struct {
	state    disk.State
	snapshot snapshot
	tenure   tenure     // as of the last record
	retired  []snapshot // never changed in place

	prevTerm uint64          // of the entry before entries[0]
	entries  []*raftpb.Entry // consecutive; never changed in place
}

type snapshot struct {
	disk.SnapshotMeta
	chunks [][]byte
	deltas int // among those
}

func (im image) clone() image {
	im = slices.Clone(im)
	for g := range im {
		im[g].entries = slices.Clip(im[g].entries)
	}
	return im
}

func (sh *groupImage) record(r disk.Record) {
	if r.State.Replica > sh.state.Replica || r.State.Removed {
		sh.entries = nil
	}
	r.State.Generation = max(r.State.Generation, sh.state.Generation)
	sh.state = r.State
	if sh.supersedes(sh.snapshot.SnapshotMeta) {
		sh.snapshot = snapshot{}
	}
	if len(r.Entries) == 0 {
		return
	}
	switch prev := sh.entry(r.Entries[0].GetIndex() - 1); {
	case prev == nil || prev.GetTerm() != r.PrevTerm:
		sh.prevTerm, sh.entries = r.PrevTerm, nil
	case prev != sh.entries[len(sh.entries)-1]:
		sh.entries = slices.Clip(sh.entries[:prev.GetIndex()-sh.entries[0].GetIndex()+1])
	}
	sh.entries = append(sh.entries, r.Entries...)
}

func (sh *groupImage) supersedes(meta disk.SnapshotMeta) bool {
	return sh.state.Replica > meta.Replica || sh.state.Replica == meta.Replica && sh.state.Removed
}

// setSnapshot makes snap the group's snapshot, unless something newer has overtaken it.
func (sh *groupImage) setSnapshot(snap snapshot) bool {
	old := sh.snapshot
	if sh.supersedes(snap.SnapshotMeta) || old.Replica > snap.Replica || old.Replica == snap.Replica && old.Index > snap.Index {
		return false
	}
	sh.snapshot = snap
	return true
}

func (sh *groupImage) entry(index uint64) *raftpb.Entry {
	if len(sh.entries) > 0 {
		if i := index - sh.entries[0].GetIndex(); i < uint64(len(sh.entries)) {
			return sh.entries[i]
		}
	}
	return nil
}

// reconcile drops what does not fit the snapshot, as a start does.
func (sh *groupImage) reconcile() {
	snap := sh.snapshot
	if snap.Replica > sh.state.Replica {
		sh.state, sh.entries = disk.State{Replica: snap.Replica, Generation: sh.state.Generation}, nil
	}
	if e := sh.entry(snap.Index); e != nil {
		sh.prevTerm, sh.entries = e.GetTerm(), sh.entries[snap.Index-sh.entries[0].GetIndex()+1:]
	}
	if snap.Index == 0 || sh.prevTerm != snap.Term || sh.entry(snap.Index+1) == nil {
		sh.entries = nil
	}
}

func takeSnapshot(meta disk.SnapshotMeta, state *kv.State) snapshot {
	return copyOut(meta, state.Snapshot())
}

func copyOut(meta disk.SnapshotMeta, source *kv.Snapshot) snapshot {
	snap := snapshot{SnapshotMeta: meta}
	for last := false; !last; {
		var chunk []byte
		chunk, last = source.Next(nil)
		snap.chunks = append(snap.chunks, chunk)
	}
	return snap
}

// load returns the snapshot's state, or nil if there is no snapshot.
func (snap snapshot) load(mem kv.Memory, seed uint64) *kv.State {
	if snap.Index == 0 {
		return nil
	}
	loader := kv.NewLoader(snap.Group, mem, seed)
	for _, chunk := range snap.chunks {
		if err := loader.Load(chunk); err != nil {
			panic(err)
		}
	}
	state, err := loader.Finish()
	if err != nil {
		panic(err)
	}
	state.MarkSaved(snap.Index)
	return state
}
