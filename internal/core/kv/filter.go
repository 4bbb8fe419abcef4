package kv

import (
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// A filter is a Bloom filter of IDs. The nil filter has them all. Its sizes and its hash belong to the log's format.
type filter []byte

const bytesPerID = 2

// newFilter returns one that, with so many IDs, wrongly has one in 400 of the others.
func newFilter(ids int) filter { return make(filter, min(max(bytesPerID*ids, 256), 128<<10)) }

func (f filter) bits(id outcome.ID) (bits [4]uint32) {
	h := xxh3.Hash128(id[:])
	for i, part := range [...]uint64{h.Lo, h.Lo >> 32, h.Hi, h.Hi >> 32} {
		bits[i] = uint32(part) % uint32(8*len(f))
	}
	return bits
}

func (f filter) add(id outcome.ID) {
	for _, bit := range f.bits(id) {
		f[bit/8] |= 1 << (bit % 8)
	}
}

func (f filter) has(id outcome.ID) bool {
	if f == nil {
		return true
	}
	bits := f.bits(id)
	return !slices.ContainsFunc(bits[:], func(bit uint32) bool { return f[bit/8]&(1<<(bit%8)) == 0 })
}

const (
	filterTag  = 'f'
	filterSize = 8 // before its bytes
)

func (l *Loader) filter(b []byte) (rest []byte, err error) {
	body, rest, err := cutBody(b, filterSize)
	s := l.state
	if last := len(s.thresholds) - 1; err != nil || len(body) == 0 || last < 0 || s.thresholds[last].refused != nil {
		return nil, errors.New("a filter is cut short, or follows no threshold")
	}
	s.thresholds[len(s.thresholds)-1].refused = slices.Clone(body)
	s.filterBytes += len(body)
	return rest, nil
}
