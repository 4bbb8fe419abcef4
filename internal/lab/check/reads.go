package check

import (
	"cmp"
	"slices"
	"sort"
)

// A window is the cuts that real time leaves to an event, from lo to hi.
type window struct{ lo, hi int }

// A placement is a read, and the cuts at which it can have happened.
type placement struct {
	*event
	window
}

// place gives each read, in the order of calls, the first cut that explains
// it. No later choice could help a read that comes after it, so a read that
// finds no cut is a violation. It returns the placed reads that saw
// the version of a present key, and of an absent one.
func (w *witness) place(reads []*event) (present, absent []placement) {
	bounds := w.bounds()
	byReturn := slices.SortedFunc(slices.Values(reads), func(a, b *event) int { return cmp.Compare(a.ret, b.ret) })
	seen := 0 // the latest cut of a read that has returned
	for _, e := range reads {
		for ; byReturn[0].ret < e.call; byReturn = byReturn[1:] {
			seen = max(seen, byReturn[0].cut)
		}
		if w.spoilt(e) {
			continue
		}
		timely := bounds(e.span)
		timely.lo = max(timely.lo, seen)
		in := e.narrow(timely)
		cut := w.firstCut(e, e.span, in)
		if cut < 0 {
			w.blameRead(e, timely)
			continue
		}
		e.cut = cut
		w.noteExpiry(e)
		if e.has(isVersion) {
			present = append(present, placement{e, window{cut, in.hi}})
		} else if e.has(isUnmade) {
			absent = append(absent, placement{e, window{cut, in.hi}})
		}
	}
	return present, absent
}

// bounds returns a function that puts a span after the writes that had
// returned when it began, and before those that were called after it ended.
func (w *witness) bounds() func(span) window {
	n := len(w.writes)
	calledBy, returnedBy := make([]int64, n), make([]int64, n)
	for i, e := range w.writes {
		calledBy[i] = e.call
		if i > 0 {
			calledBy[i] = max(e.call, calledBy[i-1])
		}
	}
	for i, first := n-1, int64(never); i >= 0; i-- {
		first = min(first, w.writes[i].ret)
		returnedBy[i] = first
	}
	return func(at span) window {
		return window{
			lo: sort.Search(n, func(i int) bool { return returnedBy[i] >= at.call }),
			hi: sort.Search(n, func(i int) bool { return calledBy[i] > at.ret }),
		}
	}
}

// narrow keeps a read between its neighbours on its connection.
func (e *event) narrow(in window) window {
	if e.follows != nil {
		in.lo = max(in.lo, e.follows.cut)
	}
	if e.precedes != nil && !e.precedes.read {
		in.hi = min(in.hi, e.precedes.cut-1)
	}
	return in
}

// firstCut returns the first cut in a window that explains a read, or -1.
func (w *witness) firstCut(e *event, at span, in window) int {
	if e.least < len(e.tests) {
		return w.firstCount(e, at, in)
	}
	cut := in.lo
	for i, agreed := 0, 0; agreed < len(e.tests); i = (i + 1) % len(e.tests) {
		t := e.tests[i]
		next, _, _ := w.timelines[e.keys[t.key]].match(t, at, cut, in.hi)
		if next < 0 {
			return -1
		}
		agreed++
		if next > cut {
			cut, agreed = next, 1
		}
	}
	if cut > in.hi {
		return -1
	}
	return cut
}

// firstCount is firstCut for an EXISTS that found some of its keys.
func (w *witness) firstCount(e *event, at span, in window) int {
	cells := make([]cell, len(e.keys))
	for cut := in.lo; cut <= in.hi; cut++ {
		for i, key := range e.keys {
			cells[i] = w.timelines[key][w.timelines[key].at(cut)].cell
		}
		if w.step(cells, &e.action, at) {
			return cut
		}
	}
	return -1
}

// noteExpiry records the states that a placed read showed to be over. Had it
// happened at a later cut, they would be over all the same.
func (w *witness) noteExpiry(e *event) {
	if e.least < len(e.tests) {
		return
	}
	for _, t := range e.tests {
		if _, s, expired := w.timelines[e.keys[t.key]].match(t, e.span, e.cut, e.cut); expired {
			if s.goneBy == never {
				w.saw(Expiry, 1)
			}
			s.goneBy = min(s.goneBy, e.ret)
		}
	}
}
