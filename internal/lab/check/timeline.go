package check

import (
	"fmt"
	"sort"
	"strings"
)

// A timeline is the states of one key along the witness's order of writes.
// A cut is a place in that order: cut n lies after the first n writes.
type timeline []state

// A state is what a key held from one cut until the next state's.
type state struct {
	cell
	from   int
	writer *event // nil at first; for a state that began by expiry, the write that showed it

	aliveTo int   // a write shows that it had not expired before this cut
	goneBy  int64 // a read that returned at this time showed that it had expired
}

// at returns the index of the state at a cut.
func (tl timeline) at(cut int) int {
	return sort.Search(len(tl), func(i int) bool { return tl[i].from > cut }) - 1
}

// match returns the first cut from lo to hi at which t can have held, or -1,
// with the state there, and whether that state must have expired by then.
func (tl timeline) match(t test, at span, lo, hi int) (cut int, s *state, expired bool) {
	for i := tl.at(lo); i < len(tl) && tl[i].from <= hi; i++ {
		s, cut := &tl[i], max(lo, tl[i].from)
		if t.mayHold(s.cell, at) && !s.overdue(at) && (!s.present || s.goneBy >= at.call) {
			return cut, s, false
		}
		cut = max(cut, s.aliveTo)
		if s.mayExpire(at) && t.mayHold(s.gone(), at) && cut <= hi && (i+1 == len(tl) || cut < tl[i+1].from) {
			return cut, s, true
		}
	}
	return -1, nil, false
}

// describe lists the states around the cuts from lo to hi.
func (tl timeline) describe(key string, lo, hi int) string {
	var b strings.Builder
	first := max(tl.at(lo)-1, 0)
	for _, s := range tl[first:min(tl.at(hi)+2, first+6, len(tl))] {
		fmt.Fprintf(&b, "\n%s from cut %d: %v", key, s.from, s.cell)
		if s.writer != nil {
			fmt.Fprintf(&b, "\n  by %v", s.writer)
		}
	}
	return b.String()
}
