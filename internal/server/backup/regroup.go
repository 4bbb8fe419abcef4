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
	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/storage/snapshot"
)

// A regrouper turns a backup's groups into another number of them. Both own ranges of slots
// in order, so it reads each old group once, and holds only that and the new ones which it overlaps.
type regrouper struct {
	readOld  groupReader
	from, to int // groups
	plan     *server.FoundingPlan

	next  cluster.GroupID // of the old ones
	begun map[cluster.GroupID]*kv.State
}

// regroup returns a reader of c's groups, given one of from groups. Once all have been read, c.Regrouped is complete.
func regroup(read groupReader, from int, c *server.FoundingPlan) groupReader {
	to := len(c.Map.Groups)
	if from == to {
		return read
	}
	c.Regrouped = new(server.Highest)
	r := &regrouper{readOld: read, from: from, to: to, plan: c, begun: map[cluster.GroupID]*kv.State{}}
	return r.read
}

func (r *regrouper) read(g cluster.GroupID) (io.ReaderAt, error) {
	_, lastSlot := cluster.SlotRange(g, r.to)
	for ; r.next <= cluster.GroupOf(lastSlot, r.from); r.next++ {
		if err := r.distribute(r.next); err != nil {
			return nil, err
		}
	}
	state, highest := r.begun[g], r.plan.Regrouped
	delete(r.begun, g)
	defer state.Close()

	var out bytes.Buffer
	out.Grow(int(state.Stats().Bytes))
	err := writeState(&out, disk.SnapshotMeta{Group: g, Term: highest.Term, Index: highest.Index}, state)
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
	highest := r.plan.Regrouped
	*highest = server.Highest{Term: max(highest.Term, meta.Term), Index: max(highest.Index, meta.Index), Issued: highest.Max(old.Issued())}
	first, last := cluster.SlotRange(g, r.from)
	for id := cluster.GroupOf(first, r.to); id <= cluster.GroupOf(last, r.to); id++ {
		if r.begun[id] == nil {
			r.begun[id] = kv.NewRegrouped(id, kv.Heap, rand.Uint64(), r.plan.Restored)
		}
		r.begun[id].Inherit(old.Issued())
	}
	whole := old.Distribute(func(slot int) *kv.State {
		if slot < first || slot > last {
			return nil
		}
		return r.begun[cluster.GroupOf(slot, r.to)]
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
