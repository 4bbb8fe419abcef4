package wal

import (
	"errors"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

const (
	busyBatch = 128 << 10 // a log that has had a larger batch is worth a buffer of huge pages
	fullBatch = 4 << 20   // a batch this large takes no further record
)

// A writer turns the queue into batches. One goroutine owns it.
//
// Invariants:
//  1. groups reflects all that is durable, and the batch being built.
//  2. A segment is given up only after a durable batch has said so.
type writer struct {
	log          *Log
	preallocator *preallocator
	salt         uint64
	groups       groups

	sealed     []segment // oldest first
	aside      []segment // no longer part of the log, but kept for a [Head.Aside]
	current    openSegment
	oldest     uint64
	end        endNote // of the last batch
	noteWriter noteWriter
	keepAll    bool // the log is being rewritten, and the old one must outlast that

	counted  map[cluster.GroupID]bool // the groups that Options.Counts has been told of, or is about to be
	counting []cluster.GroupID        // the latter

	batch   []byte // the start of a vfs.Buffer
	changed bool   // the batch is a reason to call Options.Changed
}

func (w *writer) run() {
	defer close(w.log.done)
	err := w.serve()
	w.log.Fail(err)
	w.current.file.Close()
	w.noteWriter.close()
	w.preallocator.close()
}

func (w *writer) serve() error {
	var steps []step
	for closing := false; !closing; {
		<-w.log.kick
		if err := w.log.Err(); err != nil {
			return err
		}
		steps, closing = w.log.take(steps)
		if err := w.write(steps); err != nil {
			return err
		}
	}
	w.noteWriter.write(w.end)
	// An empty batch proves that the one before it was whole, so that damage
	// to it will not be taken for a torn tail. The first is so close that one
	// short run of damage can reach both, so there are two.
	for range 2 {
		w.begin()
		if err := w.commit(0, 0); err != nil {
			return err
		}
	}
	return ErrClosed
}

// write stores steps, and any releases that come meanwhile.
func (w *writer) write(steps []step) error {
	for {
		releases, mayHold := w.log.takeReleases()
		if len(releases)+len(steps) == 0 {
			return nil
		}
		held, full := mayHold && w.log.opts.Hold(), w.refusal(steps)
		held = held || full != nil
		if held && len(releases) == 0 {
			if err := w.wait(full); err != nil {
				return err
			}
			continue
		}
		w.begin()
		for i := range releases {
			w.addStep(&releases[i])
		}
		if full != nil { // no new segment will carry them
			w.carryStuck()
		}
		n := 0
		for !held && n < len(steps) && (n == 0 || !w.full()) {
			w.addStep(&steps[n])
			n++
		}
		if err := w.commit(n, len(releases)); err != nil {
			return err
		}
		steps = steps[n:]
	}
}

// refusal returns why the next batch of steps must not be begun, or nil. Only its last record can exceed the segment.
func (w *writer) refusal(steps []step) error {
	if len(steps) == 0 || w.log.opts.Refuse == nil {
		return nil
	}
	var size int64
	room := w.current.capacity - w.current.size
	for i := 0; i < len(steps) && size < min(room, fullBatch); i++ {
		for _, e := range steps[i].Entries {
			size += int64(len(e.Data))
		}
	}
	return w.log.opts.Refuse(max(size-room, 0))
}

// wait is what the writer does while records are held, because the disk is full if that is not nil.
func (w *writer) wait(full error) error {
	w.log.pause()
	if full == nil {
		return nil
	}
	if err := w.preallocator.yield(); err != nil || w.log.opts.again(full) {
		return err
	}
	return full
}

// begin starts a batch.
func (w *writer) begin() {
	if w.batch == nil || cap(w.batch) > 4*fullBatch {
		w.batch = vfs.Buffer(vfs.Block)
	}
	w.batch = w.batch[:headerSize]
	if w.current.size == 0 {
		w.changed = true
		for id, g := range w.groups {
			w.add(&record{group: id, head: g.head})
		}
		w.carryStuck()
	}
}

func (w *writer) full() bool { return len(w.batch) >= fullBatch || w.room() <= 0 }

func (w *writer) room() int64 { return w.current.capacity - w.current.size - int64(len(w.batch)) }

func (w *writer) addStep(s *step) {
	if s.do != nil {
		s.do(w)
		return
	}
	r := record{group: s.Group, head: w.groups.get(s.Group).head}
	generation := max(r.head.State.Generation, s.State.Generation)
	switch {
	case r.head.Supersedes(s.State.Replica):
		w.changed = w.changed || s.snapshot > 0 // its file is litter
		return
	case s.State.Replica > r.head.State.Replica || s.State.Removed:
		r.head, w.changed = Head{State: s.State}, true
	}
	if s.snapshot > 0 {
		r.head.Snapshot, w.changed = s.snapshot, true
	} else {
		r.head.State = s.State
	}
	r.head.State.Generation = generation
	if r.head.Aside != 0 && !r.head.State.Blank {
		r.head.Aside, w.changed = 0, true
	}
	if !r.head.State.Blank && !r.head.State.Removed && !w.counted[s.Group] {
		w.counted[s.Group], w.counting = true, append(w.counting, s.Group)
	}
	if len(s.Entries) > 0 && !s.State.Removed {
		r.run = Run{First: s.Entries[0].GetIndex(), PrevTerm: s.PrevTerm, Entries: s.Entries}
	}
	w.add(&r)
}

func (w *writer) add(r *record) {
	g, list := w.groups.get(r.group), r.head.State.Incarnations
	unchanged := len(list) > 0 && len(list) == len(g.written) && &list[0] == &g.written[0] // a list is never modified
	sameReplica := r.head.State.Replica == g.head.State.Replica && !r.head.State.Removed
	if unchanged && sameReplica && w.current.size > 0 {
		r.sameIncarnations, r.head.State.Incarnations = true, nil
	}
	if need := len(w.batch) + r.maxSize(); need > cap(w.batch) {
		if need > busyBatch {
			need = max(need, vfs.HugePage)
		}
		w.batch = append(vfs.Buffer(2 * need)[:0], w.batch...)
	}
	w.batch = r.appendTo(w.batch)
	g.apply(r, w.current.number)
	g.written = list
	if !g.carried {
		g.tail.Trim(g.head.State.Commit)
	}
}

// commit makes the batch durable, and with it so many more tickets and releases.
func (w *writer) commit(tickets, releases int) error {
	start := time.Now()
	w.log.busySince.Store(&start)
	defer w.log.busySince.Store(nil)

	if len(w.counting) > 0 && w.log.opts.Counts != nil {
		if err := w.log.opts.Counts(w.counting); err != nil {
			return err
		}
	}
	w.counting = nil

	var next openSegment
	last := w.room() < vfs.Block
	if last {
		var err error
		next, err = w.preallocator.take(w.log.opts.again)
		if err != nil {
			return err
		}
	}
	if w.changed && !w.keepAll {
		w.oldest = w.oldestNeeded()
	}
	small := w.noteWriter.copies(len(w.batch))
	size, err := w.flush(last, small)
	if last {
		err = errors.Join(err, w.rotate(next))
	}
	if err != nil {
		return err
	}
	w.end = endNote{salt: w.salt, oldest: w.oldest, position: position{w.current.number, w.current.size}, before: recordsSum(w.batch)}
	if !small || w.noteWriter.failing && len(w.batch) > alwaysCopied { // a full disk may still have room for a note
		w.noteWriter.write(w.end)
	}
	if w.log.opts.Ended != nil {
		w.log.opts.Ended(w.end.position.marked(w.salt, w.end.before))
	}
	w.log.size.Add(int64(size))
	if w.changed {
		w.changed = false
		w.dropUnneeded()
		w.log.opts.Changed(w.view())
	}
	if err := w.log.advance(tickets, releases); err != nil {
		return err
	}
	w.log.opts.Synced(size, time.Since(start))
	return nil
}

func (w *writer) flush(last, small bool) (size int, err error) {
	c := &w.current
	header{salt: w.salt, segment: c.number, offset: c.size, oldest: w.oldest, capacity: c.capacity, last: last}.seal(w.batch)
	batch := c.next(vfs.Pad(w.batch))
	if headerSize < len(w.batch) && small { // nothing is lost with an empty batch
		err = w.noteWriter.writeBeside(batch, w.end, w.batch)
	} else {
		err = batch.Store()
	}
	for w.log.opts.again(err) {
		err = batch.Store()
	}
	if err != nil {
		return 0, err
	}
	c.size += int64(len(batch.Data))
	return len(batch.Data), nil
}

func (w *writer) rotate(next openSegment) error {
	old := w.current
	w.sealed, w.current = append(w.sealed, old.segment), next
	w.preallocator.largeBatches.Store(len(w.batch) >= largeBatch)
	w.preallocator.order(next.number+1, w.log.Size())
	return old.file.Close()
}
