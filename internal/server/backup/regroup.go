package backup

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/snapshot"
)

// A regrouper turns a backup's groups into another number of them. Both own ranges of slots
// in order, so it reads each old group once, and holds only that and the new ones which it overlaps.
type regrouper struct {
	readOld  groupReader
	from, to int   // groups
	now      int64 // by which the old cluster has ended, in Unix milliseconds

	next  cluster.GroupID // of the old ones
	begun map[cluster.GroupID]*newGroup
}

type newGroup struct {
	meta  disk.SnapshotMeta // has the highest term and index of the groups that it takes slots from
	state *kv.State
}

// regroup returns a reader of to groups, given one of from groups.
func regroup(read groupReader, from, to int, now int64) groupReader {
	if from == to {
		return read
	}
	r := &regrouper{readOld: read, from: from, to: to, now: now, begun: map[cluster.GroupID]*newGroup{}}
	return r.read
}

func (r *regrouper) read(g cluster.GroupID) (io.ReaderAt, error) {
	_, lastSlot := cluster.SlotRange(g, r.to)
	for ; r.next <= cluster.GroupOf(lastSlot, r.from); r.next++ {
		if err := r.distribute(r.next); err != nil {
			return nil, err
		}
	}
	group := r.begun[g]
	delete(r.begun, g)
	defer group.state.Close()

	var out bytes.Buffer
	out.Grow(int(group.state.Stats().Bytes))
	w, source := snapshot.NewWriter(&out, group.meta), group.state.Snapshot()
	var chunk []byte
	for last := false; !last; {
		chunk, last = source.Next(chunk[:0])
		w.Write(chunk)
	}
	err := w.Close()
	return bytes.NewReader(out.Bytes()), err
}

// distribute gives the keys of old group g to the new groups that own its slots.
func (r *regrouper) distribute(g cluster.GroupID) error {
	data, err := r.readOld(g)
	if err != nil {
		return err
	}
	meta, old, err := loadState(data)
	if err != nil {
		return fmt.Errorf("group %d of the backup: %w", g, err)
	}
	defer old.Close()
	first, last := cluster.SlotRange(g, r.from)
	for id := cluster.GroupOf(first, r.to); id <= cluster.GroupOf(last, r.to); id++ {
		group := r.begun[id]
		if group == nil {
			group = &newGroup{disk.SnapshotMeta{Group: id}, kv.NewRegrouped(id, kv.Heap, rand.Uint64(), r.now)}
			r.begun[id] = group
		}
		group.meta.Term, group.meta.Index = max(group.meta.Term, meta.Term), max(group.meta.Index, meta.Index)
		group.state.Inherit(old)
	}
	whole := old.Distribute(func(slot int) *kv.State {
		if slot < first || slot > last {
			return nil
		}
		return r.begun[cluster.GroupOf(slot, r.to)].state
	})
	if !whole {
		return fmt.Errorf("group %d of the backup has a key of another group", g)
	}
	return nil
}

func loadState(data io.ReaderAt) (disk.SnapshotMeta, *kv.State, error) {
	r, err := snapshot.NewReader(io.NewSectionReader(data, 0, math.MaxInt64))
	if err != nil {
		return disk.SnapshotMeta{}, nil, err
	}
	loader := kv.NewLoader(r.Meta.Group, kv.Heap, rand.Uint64())
	defer loader.Close()
	for {
		chunk, err := r.Next()
		if err == io.EOF {
			state, err := loader.Finish()
			return r.Meta, state, err
		}
		if err == nil {
			err = loader.Load(chunk)
		}
		if err != nil {
			return r.Meta, nil, err
		}
	}
}
