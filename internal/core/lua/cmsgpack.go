package lua

import (
	"math"
	"strings"
)

// The library cmsgpack is MessagePack as Redis's has it, without binary and extended types. A script has it if it has struct.
// A Go library would not do, since it could not be charged as it goes.
var msgpackLibrary *table

func init() {
	msgpackLibrary = library(builtins{
		"pack":         packMessage,
		"unpack":       func(a arguments) []any { return a.unpackMessage(0, 0) },
		"unpack_one":   func(a arguments) []any { return a.unpackMessage(1, a.integerOr(1, 0)) },
		"unpack_limit": func(a arguments) []any { return a.unpackMessage(a.integer(1), a.integerOr(2, 0)) },
	})
}

// maxPackedDepth is that of the tables which are packed as nil.
const maxPackedDepth = 16

// The first bytes of values. One that ends in a size is followed by those of twice the size.
const (
	fixMap, fixArray, fixString  = 0x80, 0x90, 0xa0
	packedNil, packedFalse       = 0xc0, 0xc2
	packedTrue                   = 0xc3
	packedFloat32, packedFloat64 = 0xca, 0xcb
	packedUint8, packedInt8      = 0xcc, 0xd0
	packedString8                = 0xd9
	packedArray16, packedMap16   = 0xdc, 0xde
	leastFixNegative             = 0xe0
)

var networkOrder = layout{bigEndian: true}

// cmsgpack.pack(value…)
func packMessage(a arguments) []any {
	if len(a.values) == 0 {
		a.bad(-1, "MessagePack pack needs input.")
	}
	p := packer{a.thread, buffer{budget: a.Budget}}
	for _, v := range a.values {
		p.value(v, 0)
	}
	return a.results(p.out.String())
}

type packer struct {
	*thread
	out buffer
}

// head adds a first byte, and n in so many bytes.
func (p *packer) head(first int, n uint64, size int) {
	p.out.add(networkOrder.encode(uint64(first), 1) + networkOrder.encode(n, size))
}

// shortest is head with the least size, from the one that goes with first on, that holds the bits of magnitude.
func (p *packer) shortest(first, size int, n, magnitude uint64) {
	for ; size < 8 && magnitude>>(8*size) != 0; size *= 2 {
		first++
	}
	p.head(first, n, size)
}

// count adds n to the byte fixed if it is below limit.
func (p *packer) count(n, limit, fixed, first, size int) {
	if n < limit {
		p.head(fixed+n, 0, 0)
	} else {
		p.shortest(first, size, uint64(n), uint64(n))
	}
}

func (p *packer) value(v any, depth int) {
	p.step(callSteps)
	if tb, ok := v.(*table); ok && depth < maxPackedDepth {
		p.table(tb, depth+1)
		return
	}
	switch v := v.(type) {
	case bool:
		if v {
			p.head(packedTrue, 0, 0)
		} else {
			p.head(packedFalse, 0, 0)
		}
	case float64:
		p.number(v)
	case string:
		p.count(len(v), 32, fixString, packedString8, 1)
		p.out.add(v)
	default:
		p.head(packedNil, 0, 0)
	}
}

func (p *packer) number(x float64) {
	whole := x == math.Trunc(x) && -(1<<63) <= x && x < 1<<63
	switch {
	case whole && -32 <= x && x < 128:
		p.head(int(x), 0, 0)
	case whole && x > 0:
		p.shortest(packedUint8, 1, uint64(x), uint64(x))
	case whole:
		p.shortest(packedInt8, 1, uint64(int64(x)), uint64(^int64(x))<<1)
	case math.IsInf(x, 0) || math.Abs(x) <= math.MaxFloat32 && float64(float32(x)) == x:
		p.head(packedFloat32, bitsOfFloat(x, 4), 4)
	default:
		p.head(packedFloat64, bitsOfFloat(x, 8), 8)
	}
}

// table packs an array if the keys are all from 1 to their number.
func (p *packer) table(tb *table, depth int) {
	count, last, onlyPositions := 0, 0, true
	for key, _ := p.next(tb, nil); key != nil; key, _ = p.next(tb, key) {
		count, last, onlyPositions = count+1, max(last, position(key)), onlyPositions && position(key) > 0
	}
	if onlyPositions && last == count {
		p.count(count, 16, fixArray, packedArray16, 2)
		for i := range count {
			p.value(p.rawGet(tb, float64(i+1)), depth)
		}
		return
	}
	p.count(count, 16, fixMap, packedMap16, 2)
	for key, v := p.next(tb, nil); key != nil; key, v = p.next(tb, key) {
		p.value(key, depth)
		p.value(v, depth)
	}
}

// unpackMessage returns all values if limit and offset are 0. Otherwise it returns at most limit, after the offset of the next or -1.
func (a arguments) unpackMessage(limit, offset int) (values []any) {
	data, all := a.string(0), limit == 0 && offset == 0
	if offset < 0 || limit < 0 {
		a.fail("Invalid request to unpack with offset of %d and limit of %d.", offset, len(data))
	}
	if offset > len(data) {
		a.fail("Start offset %d greater than input length %d.", offset, len(data))
	}
	u := unpacker{a.thread, data[offset:]}
	for u.rest != "" && (all || len(values) < limit) {
		if len(values) == maxResults {
			a.failAtLimit("too many return values at once; use unpack_one or unpack_limit instead.")
		}
		a.allocate(2 * valueSize)
		values = append(values, u.value(0))
	}
	if all {
		return values
	}
	next := len(data) - len(u.rest)
	if u.rest == "" {
		next = -1
	}
	return append([]any{float64(next)}, values...)
}

type unpacker struct {
	*thread
	rest string
}

func (u *unpacker) take(size uint64) (taken string) {
	if size > uint64(len(u.rest)) {
		u.fail("Missing bytes in input.")
	}
	taken, u.rest = u.rest[:size], u.rest[size:]
	return taken
}

func (u *unpacker) unsigned(size uint64) uint64 { return networkOrder.decode(u.take(size)) }

func (u *unpacker) value(depth int) any {
	u.step(callSteps)
	if depth > maxDepth {
		u.failAtLimit("Found too many nested data structures (%d)", depth)
	}
	switch b := u.unsigned(1); {
	case b < fixMap || b >= leastFixNegative:
		return float64(int8(b))
	case b < fixArray:
		return u.table(b-fixMap, true, depth)
	case b < fixString:
		return u.table(b-fixArray, false, depth)
	case b < packedNil:
		return u.string(b - fixString)
	case b == packedNil:
		return nil
	case b == packedFalse || b == packedTrue:
		return b == packedTrue
	case b == packedFloat32:
		return float64(math.Float32frombits(uint32(u.unsigned(4))))
	case b == packedFloat64:
		return math.Float64frombits(u.unsigned(8))
	case packedUint8 <= b && b < packedInt8:
		return float64(u.unsigned(1 << (b - packedUint8)))
	case packedInt8 <= b && b < packedInt8+4:
		size := uint64(1) << (b - packedInt8)
		return float64(int64(u.unsigned(size)<<(64-8*size)) >> (64 - 8*size))
	case b >= packedMap16:
		return u.table(u.unsigned(2<<(b-packedMap16)), true, depth)
	case b >= packedArray16:
		return u.table(u.unsigned(2<<(b-packedArray16)), false, depth)
	case b >= packedString8:
		return u.string(u.unsigned(1 << (b - packedString8)))
	}
	u.fail("Bad data format in input.")
	return nil
}

func (u *unpacker) string(size uint64) string {
	s := u.take(size)
	u.allocate(len(s) + stringSize)
	return strings.Clone(s)
}

func (u *unpacker) table(count uint64, hasKeys bool, depth int) *table {
	tb := u.newTable(0)
	for i := range count {
		var key any = float64(i + 1)
		if hasKeys {
			key = u.value(depth + 1)
		}
		u.rawSet(tb, key, u.value(depth+1))
	}
	return tb
}
