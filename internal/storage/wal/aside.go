package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

// This file sets a log aside, so that a later start can read it again. Its segments
// stay where they are, and the next log begins after them. See [Head.Aside].

// markSuffix names a file which says that the log that ends with its number has been
// followed by another. Without it, the old log would pass for the present one if that were lost.
// It is the old log's file of [endNote]s, or is empty.
const markSuffix = ".aside"

// Last returns a number that no segment exceeds and that is above every mark, or zero if there are neither.
func (r *Recovery) Last() uint64 {
	if len(r.scans) == 0 {
		return r.afterMarks()
	}
	return max(r.scans[len(r.scans)-1].number, r.afterMarks())
}

// afterMarks returns the least number with which the log can begin.
func (r *Recovery) afterMarks() uint64 {
	if len(r.marks) == 0 {
		return 0
	}
	return r.marks[len(r.marks)-1] + 1
}

// mark durably notes that a whole log follows segment last, unless that is zero or
// known. It removes the marks of logs that are gone.
func (r *Recovery) mark(last uint64) error {
	for _, m := range r.marks {
		if len(r.scans) == 0 || m < r.scans[0].number {
			if err := r.fs.Remove(r.numbered(m, markSuffix)); err != nil {
				return err
			}
		}
	}
	if last == 0 || last < r.afterMarks() {
		return nil
	}
	if err := r.fs.Rename(r.endPath(), r.numbered(last, markSuffix)); err == nil { // even if it cannot be read now
		return r.fs.SyncDir(r.dir)
	} else if !errors.Is(err, fs.ErrNotExist) && !vfs.Unreadable(err) {
		return err
	}
	file, err := r.fs.Create(r.numbered(last, markSuffix))
	if err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	return r.fs.SyncDir(r.dir)
}

// Aside reads the log that was set aside with the given last segment. Call it before [Recovery.Start].
func (r *Recovery) Aside(last uint64) (*Recovery, error) {
	var numbers []uint64
	for _, s := range r.scans {
		if s.number <= last {
			numbers = append(numbers, s.number)
		}
	}
	notes := slices.Clone(r.notes) // if the start that set the log aside died before it made its mark
	earlier, marked := slices.BinarySearch(r.marks, last)
	if marked {
		var err error
		notes, err = r.readNotes(r.numbered(last, markSuffix))
		if err != nil {
			return nil, err
		}
	}
	notes = slices.DeleteFunc(notes, func(e endNote) bool { return e.oldest > last }) // those are of a later log
	return r.recover(numbers, r.marks[:earlier], notes, r.covered, nil)
}

// setsAside reports whether groups set aside the very log that r has found.
func (r *Recovery) setsAside(groups map[cluster.GroupID]Found) bool {
	for _, f := range groups {
		if f.Head.Aside != 0 && f.Head.Aside == r.Last() {
			return true
		}
	}
	return false
}

// syncEnd makes the last batch that was read durable: its writer may have died before the sync.
// If a power cut took it from the old log and left its copy in the new, the old would never be taken back.
func (r *Recovery) syncEnd() error {
	if err := r.putBackCopy(); err != nil {
		return err
	}
	for _, s := range slices.Backward(r.scans) {
		if s.batches > 0 {
			return r.sync(s.number)
		}
	}
	return nil
}

// dropUnfinished empties the scans of a log that was to follow one set aside, but was not
// written to its end. No node has run on that, so the earlier one is still the log.
func (r *Recovery) dropUnfinished() (dropped bool) {
	last := r.groups.aside()
	first := slices.IndexFunc(r.scans, func(s scan) bool { return s.number > last })
	if last == 0 || last < r.oldest || first < 0 {
		return false
	}
	later := r.scans[first:]
	if slices.ContainsFunc(later, func(s scan) bool { return s.unreadable != nil }) {
		return false // its end may be there
	}
	for i := range later {
		dropped, later[i].batches = dropped || later[i].batches > 0, 0
	}
	return dropped
}

// noteUnreadable counts every segment that could hold a batch. That includes any
// beyond the spare one, though all before it look whole: a later log may begin there.
func (r *Recovery) noteUnreadable() {
	whole := !r.Empty && r.Damage == nil
	for _, s := range r.scans {
		spare := whole && s.number == r.end.segment+1
		if s.unreadable != nil && s.number >= r.oldest && !spare {
			r.Unreadable, r.Damage = true, fmt.Errorf("%s: %w", r.path(s.number), s.unreadable)
			return
		}
	}
}

// aside returns the last segment that is set aside, or zero.
func (gs groups) aside() (last uint64) {
	for _, g := range gs {
		last = max(last, g.head.Aside)
	}
	return last
}

// releaseAside gives up the old segments that no head names. The heads must be durable.
func (w *writer) releaseAside() {
	last := w.groups.aside()
	w.aside = slices.DeleteFunc(w.aside, func(s segment) bool {
		if s.number > last {
			w.preallocator.giveBack(s)
		}
		return s.number > last
	})
}
