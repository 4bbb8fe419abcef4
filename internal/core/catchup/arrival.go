package catchup

import (
	"cmp"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
)

// An arrival is a snapshot that a fetch is bringing. Its chunks go to the disk
// and into a new state side by side, and Raft hears of it once both are whole.
//
// Loading a chunk can take milliseconds, so it is done beside the host, one chunk at a time.
type arrival struct {
	meta      disk.SnapshotMeta
	writer    disk.SnapshotWriter
	committed bool // the writer is

	// These belong to the task while it runs.
	task   world.Task
	buf    []byte
	loader *kv.Loader
	state  *kv.State // once the last chunk is in
	err    error
}

func (a *arrival) loading() bool { return a.task != nil && !a.task.Done() }

// Landing reports whether a fetched snapshot has been committed to the disk, and is about to replace
// the state. The replica may then save none of its own. Until then it must, or it would pin its node's log.
func (c *Receiver) Landing() bool {
	return c.fetch != nil && c.fetch.arrival != nil && c.fetch.arrival.committed
}

// Exchange returns the snapshot that [Follower.Restore] is offering, and takes over the state that it replaces.
func (c *Receiver) Exchange(old *kv.State) (*kv.State, disk.SnapshotMeta) {
	a := c.fetch.arrival
	state := a.state
	a.state = old
	return state, a.meta
}

// beginArrival makes ready for the snapshot whose first chunk has come.
func (c *Receiver) beginArrival(f *fetch) error {
	c.follower.Drain()
	meta := f.inbox[0].Meta
	if meta.Index <= c.state.Commit || meta.Index < c.saver.saved {
		return errOvertaken
	}
	_, _, own := c.sm.KV.Unsaved()
	writer := c.w.Disk.BeginFetched(meta, disk.FetchSizes{Bytes: c.notice.Bytes, OwnBytes: own})
	f.arrival = &arrival{meta: meta, loader: kv.NewLoader(c.group, c.w.Memory, c.w.Rand.Uint64()), writer: writer}
	return nil
}

// advanceArrival takes the next step with f's snapshot.
func (c *Receiver) advanceArrival(f *fetch) (more bool, err error) {
	a := f.arrival
	done, err := a.writer.Done()
	switch {
	case a.loading():
	case err != nil || a.err != nil:
		err = cmp.Or(err, a.err)
		c.w.Log.Warn("cannot take a snapshot from another member, and will ask again", "group", c.group, "error", err)
		c.whole = c.whole || a.err != nil
		return false, err
	case done:
		c.restore(f)
		return true, nil
	case a.committed:
	case a.meta.Index <= c.state.Commit:
		return false, errOvertaken
	case !c.follower.Status().MayStore:
	case a.state != nil:
		// A snapshot that is already committed to the disk must land first, or it could land last.
		if s := c.saver.saving; s != nil && s.source == nil {
			break
		}
		c.saver.Abort()
		a.writer.Commit()
		a.committed = true
	case len(f.inbox) > 0 && a.writer.Ready():
		a.take(c.w, c.takeChunk(f), c.sm.KV)
		return true, nil
	}
	return false, nil
}

// take writes a chunk, and begins to load it. base is the state from which it may be a difference.
func (a *arrival) take(w *world.World, chunk *message.Chunk, base *kv.State) {
	data := chunk.Data
	if chunk.Form == message.Difference {
		a.buf, a.err = base.Patch(a.buf, data)
		data = a.buf
	}
	if a.err != nil {
		return
	}
	a.writer.Write(data)
	a.task = w.Go(func() {
		a.err = a.loader.Load(data)
		if a.err == nil && chunk.Last {
			a.state, a.err = a.loader.Finish()
		}
	})
}

// restore offers the durable snapshot to Raft, which may by now have no use for it.
// Then it asks the same source for the entries that follow, since that has kept them.
func (c *Receiver) restore(f *fetch) {
	meta := f.arrival.meta
	c.saver.saved = meta.Index
	c.follower.Restore(meta, f.request.Term)
	f.arrival.close()
	c.failures, c.whole = 0, false
	c.request(f.request.To, f.source)
}

// close releases the arrival's memory, and gives up its snapshot unless that is durable.
func (a *arrival) close() {
	if done, _ := a.writer.Done(); !done {
		a.writer.Abort()
	}
	if a.loading() {
		a.task.Abandon(a.free)
	} else {
		a.free()
	}
}

func (a *arrival) free() {
	if a.state != nil {
		a.state.Close()
	} else {
		a.loader.Close()
	}
}
