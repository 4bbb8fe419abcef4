package wal

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// A Run is consecutive entries of one replica's log.
type Run struct {
	First    uint64 // the index of Entries[0]
	PrevTerm uint64 // the term of the entry before it
	Entries  []*raftpb.Entry
}

func (r *Run) end() uint64 { return r.First + uint64(len(r.Entries)) }

// put replaces the entries from next.First on. If next does not follow the
// entries before that, a snapshot has come between, and those are void too.
func (r *Run) put(next Run) {
	keep := next.First - r.First
	if next.First <= r.First || next.First > r.end() || r.Entries[keep-1].GetTerm() != next.PrevTerm {
		r.First, r.PrevTerm, keep = next.First, next.PrevTerm, 0
	}
	clear(r.Entries[keep:])
	r.Entries = append(r.Entries[:keep], next.Entries...)
}

// upTo returns a copy of the entries up to index.
func (r *Run) upTo(index uint64) Run {
	n := min(max(index+1, r.First), r.end()) - r.First
	return Run{r.First, r.PrevTerm, slices.Clone(r.Entries[:n])}
}

// Trim forgets the entries up to index.
func (r *Run) Trim(index uint64) {
	if index < r.First || len(r.Entries) == 0 {
		return
	}
	n := min(index-r.First, uint64(len(r.Entries))-1) + 1
	r.First, r.PrevTerm = r.First+n, r.Entries[n-1].GetTerm()
	clear(r.Entries[:n])
	r.Entries = r.Entries[n:]
}

func (r *Run) dataSize() (n int) {
	for _, e := range r.Entries {
		n += len(e.Data)
	}
	return n
}
