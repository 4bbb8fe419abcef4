package wal

import (
	"cmp"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A View is a durable state of the log.
type View struct {
	Segment uint64 // the number of the segment being written
	Heads   map[cluster.GroupID]Head
	Holds   []Hold // oldest first
}

// A Hold says that a group needs entries in a segment that is full.
type Hold struct {
	Group cluster.GroupID
	Age   int64 // bytes written since the start of the oldest such segment
}

func (w *writer) view() View {
	v := View{Segment: w.current.number, Heads: make(map[cluster.GroupID]Head, len(w.groups))}
	for id, g := range w.groups {
		v.Heads[id] = g.head
		if age := w.age(g); age > 0 {
			v.Holds = append(v.Holds, Hold{id, age})
		}
	}
	slices.SortFunc(v.Holds, func(a, b Hold) int {
		return cmp.Or(cmp.Compare(b.Age, a.Age), cmp.Compare(a.Group, b.Group))
	})
	return v
}

// age returns the Age of g's Hold, or zero if it has none.
func (w *writer) age(g *group) (age int64) {
	if len(g.pins) == 0 || g.pins[0].segment == w.current.number {
		return 0
	}
	for _, s := range w.sealed {
		if s.number >= g.pins[0].segment {
			age += s.size
		}
	}
	return age + w.current.size
}

// carryStuck writes the entries of stuck groups again, so that they do not keep
// old segments for ever. It waits until that adds at most a quarter to the log.
func (w *writer) carryStuck() {
	var cost int64
	for _, g := range w.groups {
		if g.stuck() {
			cost += int64(g.tail.dataSize())
		}
	}
	due := max(w.log.opts.Budget()/4, 4*cost)
	for id, g := range w.groups {
		if g.stuck() && w.age(g) >= due {
			run := g.tail
			run.Entries = slices.Clone(run.Entries)
			w.add(&record{group: id, head: g.head, run: run})
		}
	}
}

func (w *writer) oldestNeeded() uint64 {
	oldest := w.current.number
	for _, g := range w.groups {
		if len(g.pins) > 0 {
			oldest = min(oldest, g.pins[0].segment)
		}
	}
	return oldest
}

func (w *writer) dropUnneeded() {
	for len(w.sealed) > 0 && w.sealed[0].number < w.oldest {
		w.log.size.Add(-w.sealed[0].size)
		w.aside, w.sealed = append(w.aside, w.sealed[0]), w.sealed[1:]
	}
	w.releaseAside()
}
