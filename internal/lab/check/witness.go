package check

import (
	"cmp"
	"slices"

	"github.com/tallyhoe/verdict/internal/lab/history"
)

// A witness verifies the order that positions claim. If every write's result
// follows from the writes before it, and every read fits between two writes,
// and neither order goes against real time, then the history is linearizable.
// (Real time among the writes is the Positions check.)
type witness struct {
	*slot
	writes    []*event   // by position
	timelines []timeline // by key
	placed    []bool     // by key: all its writes have positions
	broken    []bool     // by key: a violation has been reported, and what follows would only echo it
}

func (s *slot) witness(clusters []*cluster) {
	placed := make([]bool, len(s.keys))
	for _, c := range clusters {
		for _, key := range c.keys {
			placed[key] = !c.unplaced
		}
	}
	w := &witness{slot: s, placed: placed, timelines: make([]timeline, len(s.keys)), broken: make([]bool, len(s.keys))}
	for key := range w.timelines {
		w.timelines[key] = timeline{{goneBy: never}}
	}
	var reads []*event
	last := map[uint32]*event{}
	for _, e := range s.events {
		if !placed[e.keys[0]] {
			continue
		}
		if e.read {
			reads = append(reads, e)
		} else {
			w.writes = append(w.writes, e)
		}
		if e.ordered {
			e.follows = last[e.op.Conn]
			if e.follows != nil {
				e.follows.precedes = e
			}
			last[e.op.Conn] = e
		}
	}
	s.saw(Linearizable, len(reads)+len(w.writes))
	w.replay()
	present, absent := w.place(reads)
	w.versions(present)
	w.absentVersions(absent)
	w.judgeFeed()
}

func comparePositions(a, b history.Position) int {
	return cmp.Or(cmp.Compare(a.Index, b.Index), cmp.Compare(a.Offset, b.Offset))
}

// replay applies the writes in the order of their positions.
func (w *witness) replay() {
	slices.SortStableFunc(w.writes, func(a, b *event) int { return comparePositions(a.position(), b.position()) })
	for i, e := range w.writes {
		e.cut = i + 1
	}
	var before, cells []cell
	for _, e := range w.writes {
		w.inOrder(e)
		before = before[:0]
		for _, key := range e.keys {
			before = append(before, w.latest(key).cell)
		}
		cells = append(cells[:0], before...)
		if w.spoilt(e) {
			continue
		}
		if !w.step(cells, &e.action, e.span) {
			w.blameWrite(e, before)
			continue
		}
		for i := range e.keys {
			w.advance(e, i, before, cells[i])
		}
	}
}

// inOrder checks a write against the one before it on its connection.
func (w *witness) inOrder(e *event) {
	previous := e.follows
	for previous != nil && previous.read {
		previous = previous.follows
	}
	if previous != nil && previous.cut > e.cut {
		w.fail(ConnectionOrder, "a write overtook one that was sent before it:\n%v\n%v", previous, e)
	}
}

// advance notes what write e showed of its i-th key, and what it left there.
func (w *witness) advance(e *event, i int, before []cell, now cell) {
	key := e.keys[i]
	s := w.latest(key)
	if s.present && s.soonest != never {
		if !w.possibleWith(e, before, i, s.gone()) {
			s.aliveTo = e.cut
		} else if lasting := (cell{true, s.value, never, never, s.version, s.floor}); !w.possibleWith(e, before, i, lasting) {
			w.saw(Expiry, 1)
		}
	}
	if now.present != s.present || slices.ContainsFunc(e.updates, func(u update) bool { return u.key == i }) {
		w.timelines[key] = append(w.timelines[key], state{cell: now, from: e.cut, writer: e, goneBy: never})
	}
}

// possibleWith reports whether e's result is possible if its i-th key held c.
func (w *witness) possibleWith(e *event, before []cell, i int, c cell) bool {
	cells := slices.Clone(before)
	cells[i] = c
	return w.step(cells, &e.action, e.span)
}

func (w *witness) latest(key int) *state { return &w.timelines[key][len(w.timelines[key])-1] }

// spoilt reports whether e touches a broken key. A write then breaks its others.
func (w *witness) spoilt(e *event) bool {
	if !slices.ContainsFunc(e.keys, func(key int) bool { return w.broken[key] }) {
		return false
	}
	if !e.read {
		w.breakKeys(e)
	}
	return true
}

func (w *witness) breakKeys(e *event) {
	for _, key := range e.keys {
		w.broken[key] = true
	}
}
