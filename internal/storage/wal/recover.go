package wal

import (
	"fmt"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/vfs"
)

// A Recovery is what was found in a log's folder. Nothing there has changed yet.
type Recovery struct {
	// Empty means that there is no trace of a log.
	Empty bool

	// Damage is nil, or the first thing wrong other than a torn tail. Records of
	// any group may then be lost. Heads are the latest that could be read, but
	// entries and commit indexes are from before the damage: a later commit
	// index may speak of entries that had replaced these.
	Damage error

	// Unreadable says that the disk would not give some segment, which may yet be intact. Damage is then set too.
	Unreadable bool

	folder
	covered Covered
	salt    uint64
	groups  groups
	scans   []scan
	marks   []uint64 // the last segments of logs that others have followed, in order
	oldest  uint64
	end     position // where the next intact batch should be
	endSum  uint64   // of the records before end
	notes   []endNote
	noted   endNote // the furthest that is of this log
	copied  []byte  // the last batch, if only that note has it
}

type position struct {
	segment uint64
	offset  int64
}

// A Found is one group's part of a log.
type Found struct {
	Head Head
	Run  Run // the entries above Head.Snapshot
}

// Recover reads the log in dir. Damage is not an error.
func Recover(fs vfs.FS, dir string, covered Covered) (*Recovery, error) {
	f := folder{fs, dir}
	numbers, err := f.list()
	if err != nil {
		return nil, err
	}
	marks, err := f.listNumbered(markSuffix)
	if err != nil {
		return nil, err
	}
	notes, err := f.readNotes(f.endPath())
	if err != nil {
		return nil, err
	}
	return f.recover(numbers, marks, notes, covered)
}

func (f folder) recover(numbers, marks []uint64, notes []endNote, covered Covered) (*Recovery, error) {
	r := &Recovery{folder: f, covered: covered, marks: marks, notes: notes}
	s, err := r.survey(numbers)
	if err != nil {
		return nil, err
	}
	if r.scans, err = r.scanAll(numbers, s, covered); err != nil {
		return nil, err
	}
	r.replay()
	for r.dropUnfinished() {
		r.replay()
	}
	if !r.Empty && r.oldest < r.afterMarks() {
		r.damaged("was followed by another log, which is missing", r.afterMarks()-1)
	}
	r.salt = s.saltOf(r.end.segment)
	r.checkEnd()
	r.noteUnreadable()
	return r, nil
}

// Groups returns what the log holds of each group.
func (r *Recovery) Groups() map[cluster.GroupID]Found {
	found := make(map[cluster.GroupID]Found, len(r.groups))
	for id, g := range r.groups {
		run := g.tail
		run.Entries = slices.Clone(run.Entries)
		found[id] = Found{g.head, run}
	}
	return found
}

func (r *Recovery) replay() {
	r.Empty, r.Damage, r.groups, r.oldest = true, nil, groups{}, 0
	for _, s := range r.scans {
		if n := len(s.batches); n > 0 {
			r.Empty, r.oldest = false, s.batches[n-1].oldest
		}
	}
	if r.Empty {
		return
	}
	r.end = position{segment: r.oldest}
	for _, s := range r.scans {
		if s.number >= r.oldest {
			r.replaySegment(s)
		}
	}
	if tail := r.scan(r.end.segment); tail == nil || tail.fileSize < minCapacity {
		r.damaged("is missing or cut short", r.end.segment)
	}
}

func (r *Recovery) replaySegment(s scan) {
	for _, b := range s.batches {
		if r.end != (position{s.number, b.offset}) {
			r.damaged(fmt.Sprintf("is missing, or unreadable from byte %d", r.end.offset), r.end.segment)
		}
		for _, rec := range b.records {
			r.replayRecord(rec, s.number)
		}
		r.endSum = b.sum
		if r.end = (position{s.number, b.end()}); b.last {
			r.end = position{segment: s.number + 1}
		}
	}
	if n := len(s.batches); n > 0 && !s.batches[n-1].last && s.fileSize < s.batches[n-1].capacity {
		r.damaged(fmt.Sprintf("is cut short at byte %d", s.fileSize), s.number)
	}
}

// replayRecord takes a copy, since a second replay may find no damage before the record.
func (r *Recovery) replayRecord(rec record, segment uint64) {
	g := r.groups.get(rec.group)
	if r.Damage != nil {
		rec.run, rec.head.State.Commit = Run{}, 0
		if rec.head.State.Replica == g.head.State.Replica {
			rec.head.State.Commit = g.head.State.Commit
		}
	}
	g.apply(&rec, segment)
}

func (r *Recovery) damaged(how string, segment uint64) {
	if r.Damage == nil {
		r.Damage = fmt.Errorf("%s %s", r.path(segment), how)
	}
}

func (r *Recovery) scan(number uint64) *scan {
	if i := slices.IndexFunc(r.scans, func(s scan) bool { return s.number == number }); i >= 0 {
		return &r.scans[i]
	}
	return nil
}
