package client

import "iter"

// A tagTable finds an exchange by its tag. Tags count from one and are answered
// roughly in order, so it is a ring from the oldest unanswered tag to the newest.
//
// Invariants:
//  1. len(ring) is zero or a power of two, and at least added-cleared.
//  2. Tag t is at ring[t%len(ring)] for cleared < t <= added. Its group is nil once answered.
type tagTable struct {
	ring           []exchange
	cleared, added int64
}

// maxAwaited is how far a connection may run past a command that is never
// answered before it is replaced.
const maxAwaited = 4 << 20

func (t *tagTable) len() int { return int(t.added - t.cleared) }

func (t *tagTable) at(tag int64) *exchange { return &t.ring[tag&int64(len(t.ring)-1)] }

func (t *tagTable) add(xs []exchange) {
	for t.len()+len(xs) > len(t.ring) {
		old := *t
		t.ring = make([]exchange, max(2*len(old.ring), 2))
		for tag := t.cleared + 1; tag <= t.added; tag++ {
			*t.at(tag) = *old.at(tag)
		}
	}
	for i := range xs {
		t.added++
		*t.at(t.added) = xs[i]
	}
}

// beyond reports whether tag has yet to be added.
func (t *tagTable) beyond(tag int64) bool { return tag > t.added }

// find returns the exchange that awaits tag, or nil.
func (t *tagTable) find(tag int64) *exchange {
	if tag <= t.cleared || tag > t.added || t.at(tag).group == nil {
		return nil
	}
	return t.at(tag)
}

func (t *tagTable) remove(x *exchange) {
	x.group, x.question = nil, nil
	for t.cleared < t.added && t.at(t.cleared+1).group == nil {
		t.cleared++
	}
}

// all yields the unanswered exchanges, oldest first.
func (t *tagTable) all() iter.Seq[*exchange] {
	return func(yield func(*exchange) bool) {
		for tag := t.cleared + 1; tag <= t.added; tag++ {
			if x := t.at(tag); x.group != nil && !yield(x) {
				return
			}
		}
	}
}
