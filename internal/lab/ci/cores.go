//go:build linux

package main

import "slices"

// A claim is what a job takes of the machine: so much load on each of so many cores.
type claim struct{ cores, load int }

// full is the load that a core bears. It divides evenly among two, three or four jobs.
const full = 12

var (
	lane         = claim{4, full}
	wideLane     = claim{8, full}
	twoWideLanes = claim{16, full}
	anywhere     = claim{1 << 20, 0}
)

// among returns one job's part of c.
func (c claim) among(jobs int) claim { return claim{c.cores, c.load / jobs} }

// loads has the load on each core. No load exceeds full, so a job that claims that much shares its cores with no other.
type loads []int

// take places c on the first block of cores that can bear it, and returns its bounds. On a machine that has
// too few cores, the block is the whole machine. Blocks are aligned, so that freed ones join again.
func (l loads) take(c claim) (from, to int, ok bool) {
	width := min(c.cores, len(l))
	for ; from < len(l); from = to {
		to = from + width
		if len(l)-to < width {
			to = len(l) // the last block also gets the cores that are left over
		}
		if slices.Max(l[from:to])+c.load <= full {
			l.add(from, to, c.load)
			return from, to, true
		}
	}
	return 0, 0, false
}

func (l loads) add(from, to, load int) {
	for i := from; i < to; i++ {
		l[i] += load
	}
}
