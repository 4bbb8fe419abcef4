package kv

import "iter"

// A segment is one piece of an index: a small table with linear probing. It is
// sized to its content rather than to a power of two, because an outcome can
// afford 13 bytes of index and not 20.
//
//  1. No empty slot lies between a slot and its home.
//  2. At least one slot is empty.
type segment struct {
	slots []byte
	count int32
	depth uint8 // how many top bits its hashes share
}

const minSlots = 8

func newSegment(mem Memory, depth uint8, count int) segment {
	return segment{slots: allocSlots(mem, count), depth: depth}
}

// allocSlots returns a table that count refs fill to 5/8.
func allocSlots(mem Memory, count int) []byte {
	return mem.Alloc((count*8/5 + minSlots) * slotSize)
}

func (g *segment) size() int     { return len(g.slots) / slotSize }
func (g *segment) crowded() bool { return int(g.count) >= g.size()*4/5 }
func (g *segment) sparse() bool  { return int(g.count) < g.size()/4-minSlots }

func (g *segment) get(i int) slot    { return slot(le.Uint64(g.slots[i*slotSize:])) }
func (g *segment) set(i int, s slot) { le.PutUint64(g.slots[i*slotSize:], uint64(s)) }

// home scrambles h, or keys inserted in the order of a Scan would pile up.
func (g *segment) home(h hash) int {
	const golden = 0x9e3779b1
	return int(uint64(h*golden) * uint64(g.size()) >> 32)
}

func (g *segment) next(i int) int {
	i++
	if i == g.size() {
		return 0
	}
	return i
}

func (g *segment) all() iter.Seq[slot] {
	return func(yield func(slot) bool) {
		for i := range g.size() {
			if s := g.get(i); s != 0 && !yield(s) {
				return
			}
		}
	}
}

// seek returns the first slot from i on that is empty or has the hash h.
func (g *segment) seek(i int, h hash) int {
	for rest := g.slots[i*slotSize:]; ; rest = g.slots {
		for ; len(rest) >= slotSize; rest = rest[slotSize:] {
			if s := slot(le.Uint64(rest)); s == 0 || s.hash() == h {
				return (len(g.slots) - len(rest)) / slotSize
			}
		}
	}
}

// locate returns where s is, or else where it belongs.
func (g *segment) locate(s slot) int {
	i := g.home(s.hash())
	for g.get(i) != s && g.get(i) != 0 {
		i = g.next(i)
	}
	return i
}

// insert adds s, even if an equal slot is there.
func (g *segment) insert(s slot) {
	i := g.home(s.hash())
	for g.get(i) != 0 {
		i = g.next(i)
	}
	g.set(i, s)
	g.count++
}

// remove empties a slot, and shifts later ones back to restore invariant 1.
func (g *segment) remove(hole int) {
	for i := g.next(hole); g.get(i) != 0; i = g.next(i) {
		if s := g.get(i); g.distance(g.home(s.hash()), i) >= g.distance(hole, i) {
			g.set(hole, s)
			hole = i
		}
	}
	g.set(hole, 0)
	g.count--
}

func (g *segment) distance(from, to int) int {
	if to < from {
		to += g.size()
	}
	return to - from
}

// resized frees g, and returns a copy of the size that suits count refs.
func (g *segment) resized(mem Memory, count int) segment {
	next := newSegment(mem, g.depth, count)
	for s := range g.all() {
		next.insert(s)
	}
	mem.Free(g.slots)
	return next
}
