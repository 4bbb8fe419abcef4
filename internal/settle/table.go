package settle

import (
	"iter"

	"github.com/tallyhoe/verdict/internal/sys/prefetch"
)

// A table holds the pending requests, in order of submission, and recycles
// finished ones so that steady traffic allocates nothing.
//
// Invariants:
//  1. slots[r.slot] == r.
//  2. A request is in the list from first to last exactly while its born is not zero.
type table[T any] struct {
	slots       []*Request[T]
	free        []*Request[T]
	first, last *Request[T]
	len         int
	calls       int // that they stand for
}

// keptSlots is the most requests that an empty table keeps for reuse.
const keptSlots = 1024

func (t *table[T]) get() *Request[T] {
	if n := len(t.free) - 1; n >= 0 {
		r := t.free[n]
		t.free = t.free[:n]
		if n > 1 {
			prefetch.Object(t.free[n-2])
		}
		*r = Request[T]{slot: r.slot, Data: r.Data}
		return r
	}
	r := &Request[T]{slot: uint32(len(t.slots))}
	t.slots = append(t.slots, r)
	return r
}

// add puts r last, unless it has been adopted and others have started since.
func (t *table[T]) add(r *Request[T]) {
	r.prev = t.last
	for r.prev != nil && r.prev.Started > r.Started {
		r.prev, r.next = r.prev.prev, r.prev
	}
	if r.prev == nil {
		t.first = r
	} else {
		r.prev.next = r
	}
	if r.next == nil {
		t.last = r
	} else {
		r.next.prev = r
	}
	t.len++
	t.calls += 1 + r.Joined
}

func (t *table[T]) remove(r *Request[T]) {
	if r.prev == nil {
		t.first = r.next
	} else {
		r.prev.next = r.next
	}
	if r.next == nil {
		t.last = r.prev
	} else {
		r.next.prev = r.prev
		prefetch.Object(r.next.next) // answers come mostly in order
	}
	r.born = 0
	t.free = append(t.free, r)
	t.len--
	t.calls -= 1 + r.Joined
}

// find returns the pending request that a ticket was issued for, or nil.
func (t *table[T]) find(k Ticket) *Request[T] {
	if int(k.slot) < len(t.slots) {
		if r := t.slots[k.slot]; r.born != 0 && r.born <= k.serial {
			return r
		}
	}
	return nil
}

// all yields the pending requests, oldest first. The one yielded may be removed.
func (t *table[T]) all() iter.Seq[*Request[T]] {
	return func(yield func(*Request[T]) bool) {
		for r := t.first; r != nil; {
			next := r.next
			if !yield(r) {
				return
			}
			r = next
		}
	}
}

func (t *table[T]) oversized() bool { return len(t.slots) > keptSlots }

// shrink lets go of the memory that a surge left behind.
func (t *table[T]) shrink() {
	if t.len == 0 && t.oversized() {
		*t = table[T]{}
	}
}
