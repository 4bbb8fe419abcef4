package wal

import "github.com/tallyhoe/verdict/internal/model/cluster"

// A group is the sum of one group's records. Writing and replaying build it by
// the same method, so that they cannot disagree about what is needed.
//
// Invariants:
//  1. Every entry of the replica's log above head.Snapshot is in a pinned segment.
//  2. Along pins, segments rise, and indexes never fall and exceed head.Snapshot.
//  3. tail is a suffix of the replica's log, and log names all of it above head.Snapshot.
type group struct {
	head Head
	pins []pin
	log  Outline
	tail Run

	carried bool // the tail keeps committed entries too; see [Log.Carry]

	written cluster.Incarnations // the last that this process has put in a record
}

// A pin says that a segment holds entries that are needed, none above index.
type pin struct{ segment, index uint64 }

// apply takes account of r, which is in the given segment.
func (g *group) apply(r *record, segment uint64) {
	if r.head.State.Replica != g.head.State.Replica || r.head.State.Removed {
		*g = group{}
	}
	known := g.head.State.Incarnations
	g.head = r.head
	if r.sameIncarnations {
		g.head.State.Incarnations = known
	}
	if r.run.First > 0 {
		g.log.put(r.run)
		g.tail.put(r.run)
		g.pin(r.run, segment)
	}
	g.log.Trim(g.head.Snapshot)
	g.tail.Trim(g.head.Snapshot)
	for len(g.pins) > 0 && g.pins[0].index <= g.head.Snapshot {
		g.pins = g.pins[1:]
	}
}

func (g *group) pin(run Run, segment uint64) {
	for i := len(g.pins) - 1; i >= 0 && g.pins[i].index >= run.First; i-- {
		g.pins[i].index = run.First - 1
	}
	if n := len(g.pins); n > 0 && g.pins[n-1].segment == segment {
		g.pins = g.pins[:n-1]
	}
	g.pins = append(g.pins, pin{segment, run.end() - 1})
}

// stuck reports whether g pins segments only for entries that are in its tail.
// Those are the ones not known to be committed, which
// no snapshot may ever cover: the group may have lost its majority.
func (g *group) stuck() bool {
	return len(g.pins) > 0 && len(g.tail.Entries) > 0 && g.tail.First == g.head.Snapshot+1
}

type groups map[cluster.GroupID]*group

func (gs groups) get(id cluster.GroupID) *group {
	g := gs[id]
	if g == nil {
		g = new(group)
		gs[id] = g
	}
	return g
}
