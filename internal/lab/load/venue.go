package load

import (
	"fmt"
	"iter"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A venue is the seats of a sale, numbered from zero, section after section. A
// section is a hash tag, and is made of blocks; no command reaches beyond one
// block. A sold or held seat is a key, and a free seat is not.
type venue struct {
	keys       int
	perSection int // blocks
	sections   []section
	popularity []float64 // of each section and all before it, up to 1
}

type section struct {
	prefix string
	group  cluster.GroupID
}

const (
	blockSeats = 32

	// With two seats in three sold, most reads find a value, and a hold still
	// has a fair chance. Each that wins leads to more writes that win.
	soldPerBlock = 21
)

func newVenue(w Workload, groups int) *venue {
	sections := max(1, min(w.Sections, w.Keys/(4*soldPerBlock)))
	v := &venue{keys: w.Keys, perSection: 1 + (w.Keys-1)/(sections*soldPerBlock)}
	total := 0.0
	for name := 0; len(v.sections) < sections; name++ {
		s := section{prefix: fmt.Sprintf("seat:{s%d}:", name)}
		s.group = cluster.GroupOf(cluster.Slot([]byte(s.prefix)), groups)
		if w.Name == Even && int(s.group) != len(v.sections)%groups || w.Name == HotGroup && s.group != 0 {
			continue
		}
		v.sections = append(v.sections, s)
		total += math.Pow(float64(len(v.sections)), -w.Skew)
		v.popularity = append(v.popularity, total)
	}
	for i := range v.popularity {
		v.popularity[i] /= total
	}
	return v
}

func (v *venue) blocks() int { return len(v.sections) * v.perSection }

func (v *venue) section(block int) *section { return &v.sections[block/v.perSection] }

// pick draws a section by its popularity, and any block of it.
func (v *venue) pick(r *rand.Rand) (block int) {
	section, _ := slices.BinarySearch(v.popularity, r.Float64())
	return section*v.perSection + r.IntN(v.perSection)
}

// seatsAround returns the range of seats in block's section.
func (v *venue) seatsAround(block int) (first, count int) {
	return (block - block%v.perSection) * blockSeats, v.perSection * blockSeats
}

// sampled reports whether block is among one in n, spread over all sections and
// starting in the hottest.
func (v *venue) sampled(block, n int) bool { return (block/v.perSection+block%v.perSection)%n == 0 }

// presold returns the seats of block that are sold when a sale opens: the same
// in every process, and over all blocks exactly as many as there are to be keys.
func (v *venue) presold(block int) seats {
	s := seats{block: block}
	quota := v.keys*(block+1)/v.blocks() - v.keys*block/v.blocks()
	for draw := uint64(block) << 32; s.len() < quota; draw++ {
		s.mask |= 1 << (mix(draw) % blockSeats)
	}
	return s
}

func (v *venue) appendKey(dst []byte, seat int) []byte {
	dst = append(dst, v.section(seat/blockSeats).prefix...)
	return strconv.AppendInt(dst, int64(seat%(v.perSection*blockSeats)), 10)
}

// seats is a set of seats in one block.
type seats struct {
	block int
	mask  uint32
}

func oneSeat(seat int) seats { return seats{seat / blockSeats, 1 << (seat % blockSeats)} }

func wholeBlock(block int) seats { return seats{block, math.MaxUint32} }

// adjacent draws n neighbouring seats of block.
func adjacent(r *rand.Rand, block, n int) seats {
	return seats{block, (1<<n - 1) << r.IntN(blockSeats-n+1)}
}

func (s seats) len() int { return bits.OnesCount32(s.mask) }

func (s seats) has(seat int) bool { return s.mask&oneSeat(seat).mask != 0 }

// nth returns one of the seats, counting from zero.
func (s seats) nth(n int) int {
	for range n {
		s.mask &= s.mask - 1
	}
	return s.block*blockSeats + bits.TrailingZeros32(s.mask)
}

// all yields the seats in order, each after its place in that order.
func (s seats) all() iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		for i := 0; s.mask != 0 && yield(i, s.nth(0)); i++ {
			s.mask &= s.mask - 1
		}
	}
}
