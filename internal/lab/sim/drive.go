package sim

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/syncmark"
)

// A drive is a node's disk during one start. It implements [disk.Disk].
//
// Invariant: written is the node's image, with the pending records on top.
type drive struct {
	n       *node
	mark    *syncmark.Mark
	chain   uint64 // of that
	written image
	pending []pendingRecord
	durable disk.Ticket
	syncing time.Duration // since when, or idle
	drafts  []*draft      // those that may yet land
	lost    bool          // to a crash
}

type pendingRecord struct {
	disk.Record
	tenure tenure
}

const idle time.Duration = -1

func (d *drive) Append(r disk.Record) disk.Ticket {
	d.n.s.groups[r.Group].appended(d.n, r)
	r.Entries = slices.Clone(r.Entries)
	d.written[r.Group].record(r)
	d.n.process.noteLog(r.Group, r.Entries)
	d.pending = append(d.pending, pendingRecord{r, d.n.process.tenureForDisk(r.Group)})
	return d.durable + disk.Ticket(len(d.pending))
}

func (d *drive) Durable() disk.Ticket { return d.durable }

func (d *drive) SetProof(g cluster.GroupID, p disk.Proof) { d.mark.SetProof(g, p) }

// kick starts a sync of all that is pending, unless one is running.
func (d *drive) kick() {
	batch := len(d.pending)
	if batch == 0 || d.syncing != idle {
		return
	}
	d.syncing = d.n.s.now
	d.work(func() {
		d.keep(batch)
		d.synced()
		d.syncing = idle
		d.kick()
	})
}

// work calls done when the disk has had time for one write and sync.
func (d *drive) work(done func()) {
	n := d.n
	n.s.underway(n.s.between(50*time.Microsecond, time.Millisecond)+n.diskBacklog+n.s.upTo(n.diskDelay), func() {
		switch {
		case d.lost:
		case n.diskStalled:
			n.s.after(timeout/4, func() { d.work(done) })
		default:
			done()
			n.process.wake()
		}
	})
}

// keep makes the first records durable.
func (d *drive) keep(records int) {
	for _, r := range d.pending[:records] {
		d.n.image[r.Group].record(r.Record)
		d.n.image[r.Group].tenure = r.tenure
	}
	if records > 0 {
		d.n.log.extend(d.n.s.now)
	}
	d.pending, d.durable = d.pending[records:], d.durable+disk.Ticket(records)
}

// cutPower keeps any part of the work that was under way, and usually none.
func (d *drive) cutPower() {
	s := d.n.s
	d.lost = true
	if !d.n.diskStalled && s.chance(0.4) {
		d.keep(s.rand.IntN(len(d.pending) + 1))
		for _, dr := range d.drafts {
			d.n.image[dr.Group].setSnapshot(dr.snapshot)
		}
	}
	if len(d.pending) > 0 {
		s.mark("disk.unsynced-lost")
	}
}

func (d *drive) WantsSnapshot(g cluster.GroupID) bool {
	sh := &d.written[g]
	return sh.entry(sh.snapshot.Index+d.n.s.snapshotEvery) != nil
}

// Shelve does at once what package store does in the background. The image keeps all entries in any case.
func (d *drive) Shelve(g cluster.GroupID) {
	sh := d.n.image[g]
	sh.reconcile()
	if len(d.drafts) > 0 || len(sh.entries) == 0 {
		return
	}
	saved := disk.Saved{Group: g, State: sh.state, Snapshot: sh.snapshot.SnapshotMeta, Entries: sh.entries}
	state := sh.snapshot.load(kv.Heap, 1)
	saved.State.Commit = replayed(saved, state, 0).Replayed.Index
	state.Close()
	state = sh.snapshot.load(kv.Heap, 1)
	defer state.Close()
	if played := replayed(saved, state, 0).Replayed; played.Index > saved.Snapshot.Index {
		meta := saved.Snapshot
		meta.Term, meta.Index, meta.Members = played.Term, played.Index, played.Members
		(&draft{d: d, snapshot: takeSnapshot(meta, state)}).Commit()
	}
}

func (d *drive) BeginSnapshot(meta disk.SnapshotMeta) disk.SnapshotWriter {
	return &draft{d: d, snapshot: snapshot{SnapshotMeta: meta}}
}

func (d *drive) BeginFetched(meta disk.SnapshotMeta, _ disk.FetchSizes) disk.SnapshotWriter {
	return d.BeginSnapshot(meta)
}

// BeginDelta takes a delta whatever its size, up to a few in a row.
func (d *drive) BeginDelta(meta disk.SnapshotMeta, delta disk.Delta) disk.SnapshotWriter {
	base := d.written[meta.Group].snapshot
	if base.Replica != meta.Replica || base.Index != delta.Since || base.Index == 0 || base.deltas == 3 {
		return nil
	}
	return &draft{d: d, snapshot: snapshot{meta, slices.Clip(base.chunks), base.deltas + 1}}
}

// A draft is a snapshot on its way to a drive. It implements [disk.SnapshotWriter].
type draft struct {
	snapshot
	d      *drive
	queued int // chunks
	done   bool
	err    error
}

func (dr *draft) Ready() bool { return dr.queued < 4 }

func (dr *draft) Write(chunk []byte) {
	dr.chunks = append(dr.chunks, bytes.Clone(chunk))
	dr.queued++
	dr.d.work(func() { dr.queued-- })
}

func (dr *draft) Commit() {
	d := dr.d
	d.drafts = append(d.drafts, dr)
	d.work(func() {
		dr.done, d.drafts = true, slices.DeleteFunc(d.drafts, func(other *draft) bool { return other == dr })
		if d.n.diskDelay > 0 && d.n.s.chance(0.1) || !d.n.image[dr.Group].setSnapshot(dr.snapshot) {
			dr.err = errors.New("the disk did not take the snapshot")
			return
		}
		d.written[dr.Group].setSnapshot(dr.snapshot)
		d.n.log.extend(d.n.s.now)
		d.synced()
		d.n.s.groups[dr.Group].checkSnapshot(d.n, dr.snapshot)
		if stored := d.n.image[dr.Group].state; stored.Replica == dr.Replica {
			d.n.s.groups[dr.Group].requireIncarnations(d.n, message.EntryID{Term: dr.Term, Index: dr.Index}, stored.Incarnations)
		}
	})
}

func (dr *draft) Done() (bool, error) { return dr.done, dr.err }

// Abort does nothing: a committed draft may land all the same, and another never does.
func (dr *draft) Abort() {}
