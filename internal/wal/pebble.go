//go:build pebblelog

package wal

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"os"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tallyhoe/verdict/internal/cluster"
)

func init() { recoverRival = recoverPebble }

// A pebbleWriter keeps the log in one Pebble database, with one synced batch
// for all that is queued. Its segments are only counts of bytes, from which the
// store plans snapshots as usual.
//
//	'e' | group:2 | index:8 → a record of one entry
//	'h' | group:2           → a record of none
type pebbleWriter struct {
	writer
	db      *pebble.DB
	pending *pebble.Batch
	last    map[cluster.GroupID]uint64 // no entry is stored above this
	heads   map[cluster.GroupID]bool   // to be written with this batch
	key     []byte
}

func entryKey(dst []byte, g cluster.GroupID, index uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(append(dst, 'e'), uint16(g)), index)
}

// openPebble tunes for data that is never read and soon deleted: compaction is
// put off until most of it is dead.
func openPebble(dir string) (*pebble.DB, error) {
	megabytes, _ := strconv.Atoi(os.Getenv("PEBBLE_MEMTABLE_MB"))
	o := &pebble.Options{
		FormatMajorVersion: pebble.FormatNewest,
		MemTableSize:       uint64(cmp.Or(megabytes, 64)) << 20, MemTableStopWritesThreshold: 8,
		L0CompactionThreshold: 64, L0CompactionFileThreshold: 5000, L0StopWritesThreshold: 1000,
		LBaseMaxBytes: 8 << 30, FlushSplitBytes: 1 << 30,
	}
	o.TargetFileSizes[0] = 64 << 20
	for i := range o.Levels {
		o.Levels[i].BlockSize = 64 << 10
		o.Levels[i].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	return pebble.Open(dir, o)
}

func recoverPebble(dir string) (*Recovery, error) {
	db, err := openPebble(dir)
	if err != nil {
		return nil, err
	}
	w := &pebbleWriter{db: db, last: map[cluster.GroupID]uint64{}, heads: map[cluster.GroupID]bool{}}
	w.groups, w.current.number = groups{}, 1
	iter, err := db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	for iter.First(); iter.Valid(); iter.Next() {
		records, ok := parseRecords(iter.Value(), func(cluster.GroupID, cluster.ReplicaID) uint64 { return 0 })
		if !ok {
			return nil, errors.Join(errors.New("a record of the log cannot be read"), iter.Close())
		}
		r := &records[0]
		if w.groups.get(r.group).apply(r, 1); r.run.First > 0 {
			w.last[r.group] = r.run.First
		}
	}
	return &Recovery{Empty: len(w.groups) == 0, groups: w.groups, startRival: w.start}, iter.Close()
}

func (w *pebbleWriter) start(found map[cluster.GroupID]Found, l *Log) error {
	w.log, w.pending, w.changed = l, w.db.NewBatch(), true
	for id, f := range found {
		r := record{group: id, head: f.Head}
		if len(f.Run.Entries) == 0 {
			r.run.First = 1
		}
		w.add(&r)
	}
	if err := w.commit(0); err != nil {
		return err
	}
	go func() {
		defer close(l.done)
		l.Fail(w.serve())
		w.db.Close()
	}()
	return nil
}

func (w *pebbleWriter) serve() error {
	var steps []step
	for closing := false; !closing; {
		<-w.log.kick
		if err := w.log.Err(); err != nil {
			return err
		}
		if steps, closing = w.log.take(steps); len(steps) == 0 {
			continue
		}
		for i := range steps {
			if r, ok := w.recordOf(&steps[i]); ok {
				w.add(&r)
			}
		}
		if err := w.commit(len(steps)); err != nil {
			return err
		}
	}
	return ErrClosed
}

// add cannot fail, since the batch has no index.
func (w *pebbleWriter) add(r *record) {
	id, g := r.group, w.groups.get(r.group)
	drop := func(from, to uint64) { _ = w.pending.DeleteRange(entryKey(nil, id, from), entryKey(nil, id, to), nil) }
	if r.head.State.Replica != g.head.State.Replica || r.head.State.Removed {
		drop(0, math.MaxUint64)
	} else if r.head.Snapshot > g.head.Snapshot {
		drop(g.head.Snapshot, r.head.Snapshot+1)
	}
	if r.run.First > 0 {
		if w.last[id] >= r.run.end() {
			drop(r.run.end(), math.MaxUint64)
		}
		w.last[id] = r.run.end() - 1
	}
	prevTerm := r.run.PrevTerm
	for i, e := range r.run.Entries {
		one := record{id, r.head, Run{r.run.First + uint64(i), prevTerm, r.run.Entries[i : i+1]}}
		w.key, w.batch = entryKey(w.key[:0], id, one.run.First), one.appendTo(w.batch[:0])
		_ = w.pending.Set(w.key, w.batch, nil)
		prevTerm = e.GetTerm()
	}
	// An entry's record repeats the head, but is deleted in time.
	w.heads[id] = true
	g.apply(r, w.current.number)
	g.tail.Trim(g.head.State.Commit)
}

func (w *pebbleWriter) commit(tickets int) error {
	start := time.Now()
	w.log.busySince.Store(&start)
	defer w.log.busySince.Store(nil)
	for id := range w.heads {
		w.key = binary.BigEndian.AppendUint16(append(w.key[:0], 'h'), uint16(id))
		w.batch = (&record{group: id, head: w.groups[id].head}).appendTo(w.batch[:0])
		_ = w.pending.Set(w.key, w.batch, nil)
	}
	clear(w.heads)
	size := w.pending.Len()
	if err := w.pending.Commit(pebble.Sync); err != nil {
		return err
	}
	w.pending.Reset()
	w.account(int64(size))
	if err := w.log.advance(tickets); err != nil {
		return err
	}
	w.log.opts.Synced(size, time.Since(start))
	return nil
}

func (w *pebbleWriter) account(size int64) {
	c := &w.current
	if c.size += size; c.size >= capacityFor(w.log.size.Add(size), w.log.opts.Budget()) {
		w.sealed, c.segment, w.changed = append(w.sealed, c.segment), segment{number: c.number + 1}, true
	}
	if !w.changed {
		return
	}
	for oldest := w.oldestNeeded(); len(w.sealed) > 0 && w.sealed[0].number < oldest; w.sealed = w.sealed[1:] {
		w.log.size.Add(-w.sealed[0].size)
	}
	w.changed = false
	w.log.opts.Changed(w.view())
}
