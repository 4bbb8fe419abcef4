package eval

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/effect"
)

// A Member has a name, an order and a payload. Its bytes must not be modified, and are good until the command returns.
type Member = effect.Member

// Members is one part of a [Collection], and all that a command needs to know of how that is stored.
// A ranked type sorts them by order, and then by name. A hash or a set has no orders, and sorts them as it likes.
//
// Past the meter's limits a range ends early, and the command fails whatever it returns.
type Members struct {
	c      *Collection
	number int
}

func (ms Members) part() effect.Part { return effect.PartOf(ms.c.id, ms.number, ms.c.of.Ranked()) }

// packed returns the members while the collection has no rows.
func (ms Members) packed() []Member {
	if ms.number != 0 {
		return nil
	}
	return ms.c.packed
}

func (ms Members) findPacked(name []byte) int {
	packed := ms.packed()
	for i := range packed {
		if string(packed[i].Name) == string(name) {
			return i
		}
	}
	return -1
}

// first returns the rank of the part's first row among all rows.
func (ms Members) first() int { return ms.c.t.rank(effect.Position{Part: ms.part()}) }

// Len returns the number of members.
func (ms Members) Len() int {
	switch {
	case ms.c.id == 0:
		return len(ms.packed())
	case ms.number == 0:
		return ms.c.count
	}
	return ms.c.t.rank(effect.Position{Part: ms.part() + 1}) - ms.first()
}

// Get returns the member with that name.
func (ms Members) Get(name []byte) (m Member, ok bool) {
	ms.c.t.chargeForReads(1)
	if ms.c.id != 0 {
		return ms.c.t.getRow(ms.part(), name)
	}
	if i := ms.findPacked(name); i >= 0 {
		return ms.c.packed[i], true
	}
	return m, false
}

// Put adds a copy of m, or replaces the member of its name.
func (ms Members) Put(m Member) (added bool) {
	c := ms.c
	c.changed = true
	if c.id == 0 && (ms.number != 0 || len(m.Name)+len(m.Payload) > maxPackedBytes) {
		c.spread()
	}
	if c.id == 0 {
		return c.putPacked(m)
	}
	added, ok := c.t.putRow(ms.part(), m)
	c.tooLarge = c.tooLarge || !ok
	if added && ms.number == 0 {
		c.count++
	}
	return added
}

// putPacked keeps a hash or a set in the order of insertion, as Redis does while one is small.
func (c *Collection) putPacked(m Member) (added bool) {
	c.t.charge(keyWork)
	m.Name, m.Payload = c.t.copy(m.Name), c.t.copy(m.Payload)
	at := c.findPacked(m.Name)
	added = at < 0
	if added {
		at = len(c.packed)
	} else {
		c.removePacked(at)
	}
	if c.of.Ranked() {
		at = c.Rank(m.Order, m.Name)
	}
	c.packed, c.size = slices.Insert(c.packed, at, m), c.size+len(m.Name)+len(m.Payload)
	if len(c.packed) > maxPackedMembers || c.size > maxPackedBytes {
		c.spread()
	}
	return added
}

func (c *Collection) removePacked(i int) {
	c.size -= len(c.packed[i].Name) + len(c.packed[i].Payload)
	c.packed = slices.Delete(c.packed, i, i+1)
}

// Remove removes the member with that name, if there is one.
func (ms Members) Remove(name []byte) (had bool) {
	c := ms.c
	if c.id != 0 {
		had = c.t.removeRow(ms.part(), name)
	} else if i := ms.findPacked(name); i >= 0 {
		c.removePacked(i)
		had = true
	}
	if had && ms.number == 0 {
		c.count--
	}
	c.changed = c.changed || had
	return had
}

// RemoveRange removes the members from one rank up to another. It takes no time if that leaves the key absent.
func (ms Members) RemoveRange(from, to int) {
	c := ms.c
	switch {
	case from >= to:
	case ms.number == 0 && to-from == c.Len() && len(c.meta) == 0:
		c.t.setEnding(c.id, c.t.Stopwatch())
		c.id, c.packed, c.size, c.changed = 0, c.packed[:0], 0, true
	case c.t.mayChange(to - from):
		ms.removeEach(slices.Collect(ms.Range(from, to)))
	}
}

func (ms Members) removeEach(members []Member) {
	for i := 0; i < len(members) && !ms.c.t.stopped(); i++ {
		ms.Remove(members[i].Name)
	}
}

// Rank returns how many members of a ranked type come before that order and name.
func (ms Members) Rank(order uint64, name []byte) int {
	if ms.c.id == 0 {
		rank, _ := slices.BinarySearchFunc(ms.packed(), order, func(m Member, order uint64) int {
			return cmp.Or(cmp.Compare(m.Order, order), bytes.Compare(m.Name, name))
		})
		return rank
	}
	ms.c.t.chargeForReads(searchReads)
	return ms.c.t.rank(effect.Position{Part: ms.part(), Order: order, Name: name}) - ms.first()
}

// At returns the member with that rank, which must be below Len.
func (ms Members) At(rank int) (m Member) {
	for m = range ms.Range(rank, rank+1) {
	}
	return m
}

// maxBatch is how many rows a range fetches at once.
const maxBatch = 64

// Range yields the members from one rank up to another, which is at most Len. They must not change meanwhile.
func (ms Members) Range(from, to int) iter.Seq[Member] {
	return func(yield func(Member) bool) {
		c, t := ms.c, ms.c.t
		if from >= to {
			return
		}
		if c.id == 0 {
			for _, m := range ms.packed()[from:to] {
				if t.chargeForReads(1); t.stopped() || !yield(m) {
					return
				}
			}
			return
		}
		t.chargeForReads(searchReads)
		batch, first := c.batch, ms.first()
		c.batch = nil // another range may run inside this one
		defer func() { c.batch = batch }()
		for rank := from; rank < to && !t.stopped(); rank += len(batch) {
			batch = t.appendRows(batch[:0], first+rank, min(to-rank, maxBatch))
			if len(batch) == 0 { // in a forecast that is only an estimate
				return
			}
			for i := range batch {
				m := effect.MemberOfRow(batch[i].Key, batch[i].Value)
				m.Order = batch[i].Order
				t.chargeForReads(1) // never for the batch, whose length differs between replicas
				if t.stopped() || !yield(m) {
					t.noteEarlyEnd(len(batch)-i-1, to-rank-i-1)
					return
				}
			}
		}
	}
}

// Backward is Range from the other end.
func (ms Members) Backward(from, to int) iter.Seq[Member] {
	return func(yield func(Member) bool) {
		var batch []Member
		for end := to; end > from && !ms.c.t.stopped(); end -= maxBatch {
			batch = slices.AppendSeq(batch[:0], ms.Range(max(from, end-maxBatch), end))
			for _, m := range slices.Backward(batch) {
				if !yield(m) {
					return
				}
			}
		}
	}
}
