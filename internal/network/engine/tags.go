package engine

import (
	"iter"
	"maps"
	"slices"

	"github.com/tallyhoe/verdict/internal/sys/prefetch"
)

// A tagTable finds an exchange by its tag. Tags count from one and are answered
// roughly in order, so it is a ring from the oldest unanswered tag to the newest.
// A few that are far older than the rest are kept aside, so that the ring stays small.
//
// Invariants:
//  1. len(ring) is zero or a power of two, and at least added-cleared.
//  2. Tag t is at ring[t%len(ring)] for cleared < t <= added. Its group is nil once answered.
//  3. An unanswered tag up to cleared is in late. Those in the ring number unanswered.
type tagTable struct {
	ring           []exchange
	cleared, added int64
	unanswered     int
	late           map[int64]*exchange
}

const (
	// maxAwaited is how many commands a connection may await before it is replaced.
	maxAwaited = 4 << 20

	// keptRing is the size beyond which a ring grows only if a quarter of it is in use.
	keptRing = 16 << 10
)

func (t *tagTable) span() int { return int(t.added - t.cleared) }

func (t *tagTable) len() int { return t.span() + len(t.late) }

func (t *tagTable) at(tag int64) *exchange { return &t.ring[tag&int64(len(t.ring)-1)] }

func (t *tagTable) add(xs []exchange) {
	for t.span()+len(xs) > len(t.ring) {
		if len(t.ring) >= keptRing && t.unanswered+len(xs) < len(t.ring)/4 {
			t.setOldestAside()
			continue
		}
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
	t.unanswered += len(xs)
}

func (t *tagTable) setOldestAside() {
	if t.late == nil {
		t.late = map[int64]*exchange{}
	}
	tag := t.cleared + 1
	t.late[tag] = new(*t.at(tag))
	t.remove(tag)
}

// beyond reports whether tag has yet to be added.
func (t *tagTable) beyond(tag int64) bool { return tag > t.added }

// expect prefetches the exchange that awaits tag.
func (t *tagTable) expect(tag int64) {
	if len(t.ring) > 0 {
		prefetch.Object(t.at(tag))
	}
}

// find returns the exchange that awaits tag, or nil.
func (t *tagTable) find(tag int64) *exchange {
	if tag <= t.cleared {
		return t.late[tag]
	}
	if tag > t.added || t.at(tag).group == nil {
		return nil
	}
	return t.at(tag)
}

// remove forgets an exchange that find has returned.
func (t *tagTable) remove(tag int64) {
	if tag <= t.cleared {
		delete(t.late, tag)
		return
	}
	x := t.at(tag)
	x.group, x.question, x.direct = nil, nil, nil
	t.unanswered--
	for t.cleared < t.added && t.at(t.cleared+1).group == nil {
		t.cleared++
	}
}

// all yields the unanswered exchanges, oldest first.
func (t *tagTable) all() iter.Seq[*exchange] {
	return func(yield func(*exchange) bool) {
		for _, tag := range slices.Sorted(maps.Keys(t.late)) {
			if !yield(t.late[tag]) {
				return
			}
		}
		for tag := t.cleared + 1; tag <= t.added; tag++ {
			if x := t.at(tag); x.group != nil && !yield(x) {
				return
			}
		}
	}
}
