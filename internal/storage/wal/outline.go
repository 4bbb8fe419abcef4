package wal

import (
	"slices"
	"sort"
)

// An Outline names consecutive entries of one replica's log by index and term, and does not hold them.
// Its size grows only with the number of terms. Copies are independent.
type Outline struct {
	First    uint64 // the index of the first entry
	PrevTerm uint64 // the term of the entry before it
	Len      int

	terms []termStart // in order; an element is never overwritten
}

type termStart struct{ index, term uint64 }

// End returns the index after the last.
func (o Outline) End() uint64 { return o.First + uint64(o.Len) }

// Term returns the term of the entry at index, which is from First-1 to End()-1.
func (o Outline) Term(index uint64) uint64 {
	if index < o.First {
		return o.PrevTerm
	}
	return o.terms[o.termsUpTo(index)-1].term
}

func (o Outline) termsUpTo(index uint64) int {
	return sort.Search(len(o.terms), func(i int) bool { return o.terms[i].index > index })
}

// Has reports whether o names the entry with this term and index.
func (o Outline) Has(term, index uint64) bool {
	return o.First <= index && index < o.End() && o.Term(index) == term
}

// put is [Run.put].
func (o *Outline) put(next Run) {
	if o.Has(next.PrevTerm, next.First-1) {
		o.Cut(next.First - 1)
	} else {
		*o = Outline{First: next.First, PrevTerm: next.PrevTerm}
	}
	for _, e := range next.Entries {
		if n := len(o.terms); n == 0 || o.terms[n-1].term != e.GetTerm() {
			o.terms = append(slices.Clip(o.terms), termStart{o.End(), e.GetTerm()})
		}
		o.Len++
	}
}

// Trim forgets the entries up to index.
func (o *Outline) Trim(index uint64) {
	if index < o.First || o.Len == 0 {
		return
	}
	index = min(index, o.End()-1)
	*o = Outline{First: index + 1, PrevTerm: o.Term(index), Len: int(o.End() - index - 1), terms: o.terms[o.termsUpTo(index)-1:]}
}

// Cut forgets the entries after index.
func (o *Outline) Cut(index uint64) {
	if index < o.First {
		*o = Outline{}
	} else if index+1 < o.End() {
		o.Len, o.terms = int(index+1-o.First), o.terms[:o.termsUpTo(index)]
	}
}
