package arena

import (
	"cmp"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// A region is one mapping, from which blocks are cut.
//
//  1. Gaps are sorted, and no two touch.
//  2. No gap is larger than widest.
//  3. Every byte from touched on is zero.
type region struct {
	mapping  []byte
	data     []byte // the part of it that is aligned to huge pages
	gaps     []gap
	widest   int
	touched  int
	prepared int // the pages before this are in memory, or have been asked for
	small    int // so many bytes at its start do not ask for huge pages
}

type gap struct{ start, end int }

func newRegion(size, small int) *region {
	mapping, err := unix.Mmap(-1, 0, size+hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Sprintf("arena: cannot map %d more bytes: %v; give the node more memory, or a lower memory limit", size, err))
	}
	data := mapping[-address(mapping)%hugePage:][:size]
	adviseHuge(data[small:])
	return &region{mapping: mapping, data: data, gaps: []gap{{0, size}}, widest: size, small: small}
}

func (r *region) unmap() {
	if err := unix.Munmap(r.mapping); err != nil {
		panic(fmt.Sprintf("arena: cannot unmap a region: %v", err))
	}
}

func (r *region) empty() bool { return len(r.gaps) == 1 && r.gaps[0] == gap{0, len(r.data)} }

// take cuts a block from the first gap that fits, or returns nil. The block's
// first dirty bytes have been used before.
func (r *region) take(size int) (block []byte, dirty int) {
	if size > r.widest {
		return nil, 0
	}
	widest := 0
	for i, g := range r.gaps {
		if g.end-g.start < size {
			widest = max(widest, g.end-g.start)
			continue
		}
		r.gaps[i].start += size
		if r.gaps[i].start == g.end {
			r.gaps = slices.Delete(r.gaps, i, i+1)
		}
		dirty = min(r.touched-g.start, size)
		r.touched = max(r.touched, g.start+size)
		return r.data[g.start:][:size], dirty
	}
	r.widest = widest
	return nil, 0
}

// prepare returns the huge pages up to end that nothing has used, and that it has not returned before.
func (r *region) prepare(end int) []byte {
	from := max(r.prepared, roundUp(r.touched, hugePage))
	r.prepared = max(from, min(end, len(r.data)))
	return r.data[from:r.prepared]
}

// give turns a block back into a gap, joined with those beside it.
func (r *region) give(start, size int) {
	g := gap{start, start + size}
	from, _ := slices.BinarySearchFunc(r.gaps, start, func(g gap, start int) int { return cmp.Compare(g.start, start) })
	to := from
	if g.end > r.touched || from > 0 && r.gaps[from-1].end > g.start || to < len(r.gaps) && r.gaps[to].start < g.end {
		panic("arena: freeing a block that is not allocated")
	}
	if from > 0 && r.gaps[from-1].end == g.start {
		from--
		g.start = r.gaps[from].start
	}
	if to < len(r.gaps) && r.gaps[to].start == g.end {
		g.end = r.gaps[to].end
		to++
	}
	r.gaps = slices.Replace(r.gaps, from, to, g)
	r.widest = max(r.widest, g.end-g.start)
}
