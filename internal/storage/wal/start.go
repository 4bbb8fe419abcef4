package wal

import (
	"math/rand/v2"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// Start opens the log for writing, and uses r up. Groups is what the caller made
// of [Recovery.Groups]: it may change a Head, add a group, trim a Log or empty
// it. All that is durable when Start returns, and damage is gone from the log.
//
// If it gives a Head the Aside [Recovery.Last], the log is written afresh, and the old one is kept as it is.
func (r *Recovery) Start(groups map[cluster.GroupID]Found, o Options) (*Log, error) {
	l := &Log{opts: o, roles: map[cluster.GroupID]role{}, kick: make(chan struct{}, 1), done: make(chan struct{})}
	l.progress.L = &l.mu
	w := &writer{log: l, salt: r.salt, groups: r.groups, oldest: r.oldest, noteWriter: noteWriter{failed: o.CopyFailed}}
	w.counted = map[cluster.GroupID]bool{}
	w.preallocator = &preallocator{folder: r.folder, budget: o.Budget, erode: o.Erode, ready: make(chan delivery, 1)}
	for w.salt == 0 {
		w.salt = rand.Uint64()
	}
	setAside := r.groups.aside() // an earlier start may have died before it made its mark
	open, restate := r.resume, w.amend
	if r.Empty || r.Damage != nil || r.setsAside(groups) {
		open = r.startAfresh
		restate = func(groups map[cluster.GroupID]Found) error { return w.rewrite(groups, r) }
	}
	if r.setsAside(groups) {
		if err := r.syncEnd(); err != nil {
			return nil, err
		}
	}
	if err := open(w); err != nil {
		return nil, err
	}
	for _, s := range w.sealed {
		l.size.Add(s.size)
	}
	l.size.Add(w.current.size)
	w.preallocator.order(w.current.number+1, l.Size())
	err := r.endOlderSegment(w)
	if err == nil {
		err = restate(groups)
	}
	if err == nil {
		err = r.mark(max(setAside, w.groups.aside()))
	}
	if err != nil {
		w.current.file.Close()
		w.preallocator.close()
		return nil, err
	}
	w.noteWriter.start(r.folder, w.end) // not before the mark, which takes the notes of a log that is set aside
	for id, g := range w.groups {
		l.noteRole(&disk.Record{Group: id, State: g.head.State}, 0)
	}
	go w.run()
	return l, nil
}

// resume points w at the end of an intact log, over any torn batch.
func (r *Recovery) resume(w *writer) (err error) {
	// The last process may have died before its syncs. What was read must be
	// durable before anything is built on it.
	if err := r.fs.SyncDir(r.dir); err != nil {
		return err
	}
	if err := r.putBackCopy(); err != nil {
		return err
	}
	for _, s := range r.scans {
		switch {
		case s.number < r.oldest:
			w.aside = append(w.aside, segment{s.number, s.fileSize})
		case s.number < r.end.segment:
			w.sealed = append(w.sealed, segment{s.number, s.last.end()})
		case s.number > r.end.segment:
			err = r.fs.Remove(r.path(s.number))
		}
		if err == nil && s.number >= r.oldest && (s.number == r.end.segment || s.number == r.end.segment-1) {
			err = r.sync(s.number)
		}
		if err != nil {
			return err
		}
	}
	w.releaseAside()
	tail := r.scan(r.end.segment)
	w.current = openSegment{segment: segment{tail.number, r.end.offset}, capacity: tail.fileSize}
	if tail.batches > 0 {
		w.current.capacity = tail.first.capacity
	}
	w.current.file, err = r.fs.Open(r.path(tail.number))
	return err
}

// endOlderSegment ends w's segment with an empty batch, if an older version began it.
// The first records of this version then begin a segment, where that one looks for them.
func (r *Recovery) endOlderSegment(w *writer) error {
	tail := r.scan(w.current.number)
	if tail == nil || tail.batches == 0 || tail.first.version == Version {
		return nil
	}
	w.current.capacity = w.current.size
	w.begin()
	return w.commit(0, 0)
}

func (f folder) sync(number uint64) error {
	file, err := f.fs.Open(f.path(number))
	if err != nil {
		return err
	}
	defer file.Close()
	return file.Sync()
}

// amend writes one batch that makes the log say what groups says.
func (w *writer) amend(groups map[cluster.GroupID]Found) error {
	for id, f := range groups {
		g := w.groups.get(id)
		g.apply(&record{head: f.Head}, w.current.number)
		if f.Log.Len == 0 {
			g.tail = Run{} // lest begin should carry what is void
		}
	}
	w.begin()
	for id, f := range groups {
		r := record{group: id, head: f.Head}
		if f.Log.Len == 0 {
			r.run.First = 1
		}
		w.add(&r)
	}
	w.changed = true
	return w.commit(0, 0)
}

// startAfresh points w at a new segment. It skips a number, so that the log goes
// on looking damaged until it has been rewritten.
func (r *Recovery) startAfresh(w *writer) (err error) {
	for _, s := range r.scans {
		w.sealed = append(w.sealed, segment{s.number, s.fileSize})
	}
	number := uint64(1)
	if last := max(r.Last(), r.noted.segment); last > 0 {
		number = last + 2
	}
	if r.Empty {
		w.oldest = number
	}
	w.current, err = w.preallocator.prepare(number, capacityFor(0, w.log.opts.Budget()))
	return err
}

// rewrite writes all that found names, and only then gives up the old segments.
func (w *writer) rewrite(found map[cluster.GroupID]Found, old *Recovery) error {
	w.groups = groups{}
	for id, f := range found {
		w.groups.get(id).head = f.Head
	}
	w.keepAll = true
	w.begin()
	err := old.Read(found, func(id cluster.GroupID, run Run) error {
		for i, prevTerm := 0, run.PrevTerm; i < len(run.Entries); i++ {
			if w.full() {
				if err := w.commit(0, 0); err != nil {
					return err
				}
				w.begin()
			}
			w.add(&record{group: id, head: found[id].Head, run: Run{run.First + uint64(i), prevTerm, run.Entries[i : i+1]}})
			prevTerm = run.Entries[i].GetTerm()
		}
		return nil
	})
	if err != nil {
		return err
	}
	w.keepAll, w.changed = false, true
	return w.commit(0, 0)
}
