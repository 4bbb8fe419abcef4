package wal

import (
	"errors"
	"fmt"
	"math"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// Read passes the entries that wanted names to use, each group's in order. Those that were not committed are
// in memory. For any others it reads the segments again, which [Recovery.Start] keeps only if they are set aside.
func (r *Recovery) Read(wanted map[cluster.GroupID]Found, use func(cluster.GroupID, Run) error) error {
	s := search{wanted: map[cluster.GroupID]*Found{}, use: use}
	for id, f := range wanted {
		if f.Log.Len > 0 {
			s.wanted[id] = &f
		}
	}
	for id, g := range r.groups {
		s.take(&record{group: id, head: g.head, run: g.tail})
	}
	for _, segment := range r.scans {
		if len(s.wanted) == 0 || s.err != nil {
			break
		}
		if segment.number < r.oldest || segment.batches == 0 {
			continue
		}
		err := r.read(&segment, s.covered, s.takeBatch)
		s.err = errors.Join(s.err, err, segment.unreadable)
	}
	if r.copied != nil {
		h, _ := r.noted.copied()
		b, _ := parseBatch(h, r.copied, s.covered)
		s.takeBatch(b)
	}
	if s.err == nil && len(s.wanted) > 0 {
		return fmt.Errorf("%s has changed while it was read; check the disk, and start the node again", r.dir)
	}
	return s.err
}

// A search picks entries out of records. It relies on Raft's rule that a term and an index name one entry.
type search struct {
	wanted map[cluster.GroupID]*Found // what is left to find
	use    func(cluster.GroupID, Run) error
	err    error
}

func (s *search) covered(g cluster.GroupID, _ cluster.ReplicaID) uint64 {
	if f := s.wanted[g]; f != nil {
		return f.Log.First - 1
	}
	return math.MaxUint64
}

func (s *search) takeBatch(b batch) {
	for i := range b.records {
		s.take(&b.records[i])
	}
}

func (s *search) take(rec *record) {
	f := s.wanted[rec.group]
	if f == nil || s.err != nil || f.Head.State.Replica != rec.head.State.Replica {
		return
	}
	run := Run{First: f.Log.First, PrevTerm: f.Log.PrevTerm}
	for _, e := range rec.run.Entries {
		if e.GetIndex() == run.end() && f.Log.Has(e.GetTerm(), e.GetIndex()) {
			run.Entries = append(run.Entries, e)
		}
	}
	if len(run.Entries) == 0 {
		return
	}
	f.Log.Trim(run.end() - 1)
	if f.Log.Len == 0 {
		delete(s.wanted, rec.group)
	}
	s.err = s.use(rec.group, run)
}
