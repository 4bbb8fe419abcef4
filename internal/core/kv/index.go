package kv

import (
	"iter"

	"github.com/zeebo/xxh3"
)

// A hash is hashBits wide, and a ref, which is never zero, takes up the rest of
// a slot. An empty slot is zero.
type (
	hash uint32
	ref  uint64
	slot uint64
)

const (
	hashBits = 28
	refBits  = 64 - hashBits
	slotSize = 8

	splitAt  = 1600 // refs in a segment; bounds the work of growing
	maxDepth = 16   // beyond which segments just grow, so colliding keys cannot blow up the directory

	// A segment grows by a quarter, which moves each ref four times. With fewer refs than these, it doubles or triples.
	doubleUpTo = splitAt / 2
	tripleUpTo = splitAt / 8
)

func hashOf(b []byte, seed uint64) hash { return hash(xxh3.HashSeed(b, seed) >> refBits) }

func makeSlot(h hash, r ref) slot { return slot(h)<<refBits | slot(r) }
func (s slot) hash() hash         { return hash(s >> refBits) }
func (s slot) ref() ref           { return ref(s & (1<<refBits - 1)) }

// An index maps hashes to refs, by extendible hashing: the top bits of a hash
// pick a segment from the directory, and segments grow and split one by one.
// Slots hold their hashes, so this never touches what the refs point to.
//
//  1. The directory has 1<<depth entries, or none if nothing was ever inserted.
//  2. A segment of depth d fills 1<<(depth-d) consecutive entries, and only the first has its count.
//     They are copies, since a pointer would cost each search another cache miss.
type index struct {
	mem   Memory
	dir   []segment
	depth uint8
}

// segment returns the entry for h, whose count must not be used.
func (x *index) segment(h hash) *segment { return &x.dir[h>>(hashBits-x.depth)] }

// entries returns all entries of the segment of h.
func (x *index) entries(h hash) []segment {
	n := 1 << (x.depth - x.segment(h).depth)
	return x.dir[int(h>>(hashBits-x.depth))&^(n-1):][:n]
}

func fill(entries []segment, g segment) {
	for i := range entries {
		entries[i] = g
	}
}

// find yields the refs that were inserted with hash h.
func (x *index) find(h hash) iter.Seq[ref] {
	return func(yield func(ref) bool) {
		if len(x.dir) == 0 {
			return
		}
		g := x.segment(h)
		for i := g.seek(g.home(h), h); g.get(i) != 0; i = g.seek(g.next(i), h) {
			if !yield(g.get(i).ref()) {
				return
			}
		}
	}
}

// near returns the memory that find will most likely read. The index must not be empty.
func (x *index) near(h hash) []byte {
	g := x.segment(h)
	rest := g.slots[g.home(h)*slotSize:]
	return rest[:min(len(rest), cacheLine)]
}

// reserve shapes an empty index to take about count refs without growing.
func (x *index) reserve(count int) {
	for count > splitAt*7/8 {
		x.depth, count = x.depth+1, count/2
	}
	x.dir = make([]segment, 1<<x.depth)
	for i := range x.dir {
		x.dir[i] = newSegment(x.mem, x.depth, count*7/8)
	}
}

func (x *index) insert(h hash, r ref) {
	if len(x.dir) == 0 {
		x.reserve(0)
	}
	entries := x.entries(h)
	if g := &entries[0]; g.count >= splitAt && g.depth < maxDepth {
		x.split(*g, h)
		entries = x.entries(h)
	}
	g := &entries[0]
	if g.crowded() {
		count := int(g.count)
		fill(entries, g.resized(x.mem, max(count, min(count*8/5, doubleUpTo), min(count*5/2+2*minSlots, tripleUpTo))))
	}
	g.insert(makeSlot(h, r))
}

func (x *index) replace(h hash, from, to ref) {
	g := x.segment(h)
	g.set(g.locate(makeSlot(h, from)), makeSlot(h, to))
}

func (x *index) remove(h hash, r ref) {
	entries := x.entries(h)
	g := &entries[0]
	g.remove(g.locate(makeSlot(h, r)))
	if g.sparse() {
		fill(entries, g.resized(x.mem, int(g.count)))
	}
}

// split replaces g, the segment of h, by one for each half of its hashes.
func (x *index) split(g segment, h hash) {
	if g.depth == x.depth {
		dir := make([]segment, 2*len(x.dir))
		for i := range dir {
			dir[i] = x.dir[i/2]
		}
		x.dir, x.depth = dir, x.depth+1
	}
	bit := hashBits - 1 - g.depth
	var counts [2]int
	for s := range g.all() {
		counts[s.hash()>>bit&1]++
	}
	halves := [2]segment{newSegment(x.mem, g.depth+1, counts[0]), newSegment(x.mem, g.depth+1, counts[1])}
	for s := range g.all() {
		halves[s.hash()>>bit&1].insert(s)
	}
	x.mem.Free(g.slots)

	entries := x.entries(h)
	fill(entries[:len(entries)/2], halves[0])
	fill(entries[len(entries)/2:], halves[1])
}

// from appends to dst, in no order, every slot whose hash is in [h, end), for
// some end above h that keeps them few.
func (x *index) from(dst []slot, h hash) (slots []slot, end hash) {
	if len(x.dir) == 0 {
		return dst, 1 << hashBits
	}
	g := x.segment(h)
	for s := range g.all() {
		if s.hash() >= h {
			dst = append(dst, s)
		}
	}
	return dst, (h | (1<<(hashBits-g.depth) - 1)) + 1
}

// clear removes all refs, and keeps the memory.
func (x *index) clear() {
	for i := range x.dir {
		if g := &x.dir[i]; i%(1<<(x.depth-g.depth)) == 0 {
			clear(g.slots)
			g.count = 0
		}
	}
}

// freeSegment drops the last segment. The index is then good only for freeing.
func (x *index) freeSegment() {
	g := x.dir[len(x.dir)-1]
	x.mem.Free(g.slots)
	x.dir = x.dir[:len(x.dir)-1<<(x.depth-g.depth)]
}

func (x *index) free() {
	for len(x.dir) > 0 {
		x.freeSegment()
	}
}
