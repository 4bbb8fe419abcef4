package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/message"
)

// An arrival is a snapshot that a fetch is bringing. Its chunks go to the disk
// and into a new state side by side, and Raft hears of it once both are whole.
type arrival struct {
	meta   disk.SnapshotMeta
	loader *kv.Loader
	writer disk.SnapshotWriter
	state  *kv.State // once the last chunk is in; the writer is then committed
	buf    []byte
}

func (r *Replica) arrival() *arrival {
	if f := r.catchUp.fetch; f != nil {
		return f.arrival
	}
	return nil
}

// advanceSnapshot moves along a fetch whose answer is a snapshot.
func (r *Replica) advanceSnapshot(f *fetch) (more bool, err error) {
	if f.arrival == nil {
		// A snapshot that is already committed to the disk must land first, or it could land last.
		if r.saving != nil && r.saving.source == nil {
			return false, nil
		}
		r.drain()
		meta := f.inbox[0].Meta
		if meta.Index <= r.state.Commit || meta.Index < r.saved {
			return false, errOvertaken
		}
		r.abortSave()
		f.arrival = &arrival{meta: meta, loader: kv.NewLoader(r.group, r.w.Memory, r.w.Rand.Uint64()), writer: r.w.Disk.BeginSnapshot(meta)}
	}
	a := f.arrival
	done, err := a.writer.Done()
	switch {
	case done && err == nil:
		r.restore(f)
		return true, nil
	case !done && !f.landing() && a.meta.Index <= r.state.Commit:
		return false, errOvertaken
	case !done && len(f.inbox) > 0 && a.writer.Ready() && r.incarnationsDurable():
		more, err = true, a.take(r.takeChunk(f), r.kv)
		r.catchUp.whole = r.catchUp.whole || err != nil
	}
	if err != nil {
		r.w.Log.Warn("cannot take a snapshot from another member, and will ask again", "group", r.group, "error", err)
	}
	return more, err
}

// take loads and writes a chunk. base is the state from which it may be a difference.
func (a *arrival) take(chunk *message.Chunk, base *kv.State) (err error) {
	data := chunk.Data
	if chunk.Form == message.Difference {
		if a.buf, err = base.Patch(a.buf, data); err != nil {
			return err
		}
		data = a.buf
	}
	if err := a.loader.Load(data); err != nil {
		return err
	}
	a.writer.Write(data)
	if !chunk.Last {
		return nil
	}
	if a.state, err = a.loader.Finish(); err == nil {
		a.writer.Commit()
	}
	return err
}

// restore offers the durable snapshot to Raft, which may by now have no use for it.
// Then it asks the same source for the entries that follow, since that has kept them.
func (r *Replica) restore(f *fetch) {
	meta := f.arrival.meta
	r.saved = meta.Index
	if r.drain(); r.lead == nil {
		if r.state.Term > f.request.Term {
			// The disk will take no older snapshot now, and the next source may have no newer one.
			r.w.Mark("snapshot.outlived-term")
		}
		at := message.EntryID{Term: meta.Term, Index: meta.Index}
		r.stepAsLeader(raftpb.MsgSnap, &raftpb.Message{Snapshot: describeSnapshot(at, meta.Members)})
		r.drain()
	}
	f.arrival.close()
	r.catchUp.failures, r.catchUp.whole = 0, false
	r.request(f.request.To, f.source)
}

// install replaces the replica's state with the arrival's, at Raft's bidding.
func (r *Replica) install() {
	r.w.Mark("snapshot.installed")
	a := r.arrival()
	r.kv, a.state = a.state, r.kv
	r.members, r.applied = a.meta.Members, message.EntryID{Term: a.meta.Term, Index: a.meta.Index}
	r.log.reset(r.applied)
	r.grant = grant{} // it spoke for another log
}

// close releases the arrival's memory, and gives up its snapshot unless that is durable.
func (a *arrival) close() {
	if done, _ := a.writer.Done(); !done {
		a.writer.Abort()
	}
	if a.state != nil {
		a.state.Close()
	} else {
		a.loader.Close()
	}
}
