package wal

import (
	"fmt"
	"math"
	"slices"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/storage/syncmark"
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
	covered   Covered
	committed Committed
	salt      uint64
	groups    groups
	scans     []scan
	marks     []uint64 // the last segments of logs that others have followed, in order
	oldest    uint64
	end       position // where the next intact batch should be
	endSum    uint64   // of the records before end
	prior     position // end, before the last batch
	priorSum  uint64
	notes     []endNote
	noted     endNote // the furthest that is of this log
	copied    []byte  // the last batch, if only that note has it
}

type position struct {
	segment uint64
	offset  int64
}

func (p position) marked(salt, sum uint64) syncmark.End {
	return syncmark.End{Salt: salt, Segment: p.segment, Offset: uint64(p.offset), Sum: sum}
}

// Ends returns where an intact log ends, and where it did before its last batch.
func (r *Recovery) Ends() []syncmark.End {
	if r.Empty || r.Damage != nil {
		return nil
	}
	return []syncmark.End{r.end.marked(r.salt, r.endSum), r.prior.marked(r.salt, r.priorSum)}
}

// A Found is one group's part of a log.
type Found struct {
	Head Head
	Log  Outline // the entries above Head.Snapshot
}

// Committed is given a replica's entries as soon as a record, whose state it also gets, shows them committed.
// It may keep the run. Entries may come twice or with gaps, and need not be in the [Found] at the end.
type Committed func(cluster.GroupID, *disk.State, Run)

// Recover reads the log in dir, and holds only the entries that are not committed. Damage is not an error.
// committed may be nil.
func Recover(fs vfs.FS, dir string, covered Covered, committed Committed) (*Recovery, error) {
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
	return f.recover(numbers, marks, notes, covered, committed)
}

func (f folder) recover(numbers, marks []uint64, notes []endNote, covered Covered, committed Committed) (*Recovery, error) {
	r := &Recovery{folder: f, covered: covered, committed: committed, marks: marks, notes: notes}
	s, err := r.survey(numbers)
	if err != nil {
		return nil, err
	}
	r.scans = s.scans(numbers)
	for again := true; again; {
		stands, err := r.replay()
		if err != nil {
			return nil, err
		}
		again = !stands || r.dropUnfinished()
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
		found[id] = Found{g.head, g.log}
	}
	return found
}

// findOldest asks the last intact batch where the log begins.
func (r *Recovery) findOldest() error {
	r.Empty, r.oldest = true, 0
	everything := func(cluster.GroupID, cluster.ReplicaID) uint64 { return math.MaxUint64 }
	for i := len(r.scans) - 1; i >= 0 && r.Empty; i-- {
		s := &r.scans[i]
		if !s.known {
			if err := r.read(s, everything, func(batch) {}); err != nil {
				return err
			}
		}
		if s.batches > 0 {
			r.Empty, r.oldest = false, s.last.oldest
		}
	}
	return nil
}

// replay goes through the log once. Its result does not stand if it has taken batches from a segment that then proved unreadable.
func (r *Recovery) replay() (stands bool, err error) {
	r.Damage, r.groups = nil, groups{}
	if err := r.findOldest(); err != nil || r.Empty {
		return true, err
	}
	r.end, stands = position{segment: r.oldest}, true
	for i := range r.scans {
		s := &r.scans[i]
		if s.number < r.oldest || s.known && s.batches == 0 {
			continue
		}
		if err := r.read(s, r.covered, r.replayBatch); err != nil {
			return false, err
		}
		stands = stands && s.unreadable == nil
		r.checkSize(s)
	}
	r.checkTail()
	return stands, nil
}

func (r *Recovery) checkSize(s *scan) {
	if s.batches > 0 && !s.last.last && s.fileSize < s.last.capacity {
		r.damaged(fmt.Sprintf("is cut short at byte %d", s.fileSize), s.number)
	}
}

func (r *Recovery) checkTail() {
	if tail := r.scan(r.end.segment); tail == nil || tail.fileSize < minCapacity {
		r.damaged("is missing or cut short", r.end.segment)
	}
}

func (r *Recovery) replayBatch(b batch) {
	if r.end != (position{b.segment, b.offset}) {
		r.damaged(fmt.Sprintf("is missing, or unreadable from byte %d", r.end.offset), r.end.segment)
	}
	for i := range b.records {
		r.replayRecord(&b.records[i], b.segment)
	}
	r.prior, r.priorSum = r.end, r.endSum
	r.end, r.endSum = position{b.segment, b.end()}, b.sum
	if b.last {
		r.end = position{segment: b.segment + 1}
	}
}

func (r *Recovery) replayRecord(rec *record, segment uint64) {
	g := r.groups.get(rec.group)
	if r.Damage != nil {
		rec.run, rec.head.State.Commit = Run{}, 0
		if rec.head.State.Replica == g.head.State.Replica {
			rec.head.State.Commit = g.head.State.Commit
		}
	}
	g.apply(rec, segment)
	if run := g.tail.upTo(g.head.State.Commit); len(run.Entries) > 0 && r.committed != nil {
		r.committed(rec.group, &g.head.State, run)
	}
	g.tail.Trim(g.head.State.Commit)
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
