package eval

import (
	"encoding/binary"
	"math/bits"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// These commands take a string for an array of bits, in which the highest bit of a byte comes first. Past its end all are 0.

func init() {
	define("getbit", getBit)
	define("setbit", setBit)
	define("bitcount", bitCount)
	define("bitpos", bitPos)
	define("bitop", bitOp)
}

const (
	bitWork = 8 // a byte whose bits are counted, searched or combined

	maxBitOffset = 1<<32 - 1 // as in Redis, though only a read can go that far here

	errBitOffset syntax.Failure = "ERR bit offset is not an integer or out of range"
)

// parseBitOffset reads a number of fields of that width.
func parseBitOffset(word []byte, width int) (offset int, err error) {
	n, err := syntax.ParseInt(word)
	if err != nil || n < 0 || n > maxBitOffset/int64(width) {
		return 0, errBitOffset
	}
	return int(n) * width, nil
}

func bitAt(s []byte, offset int) byte {
	if offset/8 >= len(s) {
		return 0
	}
	return s[offset/8] >> (7 - offset%8) & 1
}

// bitsAt returns up to 64 bits as a number.
func bitsAt(s []byte, offset, width int) (n uint64) {
	for i := range width {
		n = n<<1 | uint64(bitAt(s, offset+i))
	}
	return n
}

// setBits stores the low bits of n in the string k, which grows to hold them. It writes only the bytes that they touch, and none if nothing changes.
func (t *Tx) setBits(key []byte, k kv.Key, offset, width int, n uint64) {
	from, to := offset/8, (offset+width+7)/8
	old := k.Value[min(from, len(k.Value)):min(to, len(k.Value))]
	var room [9]byte
	part := room[:to-from]
	copy(part, old)
	for i := range width {
		at := offset%8 + i
		part[at/8] = part[at/8]&^(0x80>>(at%8)) | byte(n>>(width-1-i)&1)<<(7-at%8)
	}
	if string(part) != string(old) {
		t.patch(key, k, from, t.copy(part))
	}
}

// GETBIT key offset
func getBit(t *Tx, args [][]byte) value.Value {
	offset, err := parseBitOffset(args[2], 1)
	k := t.Get(args[1])
	switch {
	case err != nil:
		return failure(err)
	case k.Type != effect.String:
		return value.Of(value.WrongType)
	}
	return value.Int(int64(bitAt(k.Value, offset)))
}

// SETBIT key offset bit has won whatever the old bit was.
func setBit(t *Tx, args [][]byte) value.Value {
	offset, err := parseBitOffset(args[2], 1)
	bit, badBit := syntax.ParseInt(args[3])
	k := t.Get(args[1])
	switch {
	case err != nil:
		return failure(err)
	case badBit != nil || bit&^1 != 0:
		return value.ErrorOf("ERR bit is not an integer or out of range")
	case k.Type != effect.String:
		return value.Of(value.WrongType)
	case offset/8 >= command.MaxValue:
		return value.Of(value.TooLarge)
	}
	old := bitAt(k.Value, offset)
	t.setBits(args[1], k, offset, 1, uint64(bit))
	return value.Sum(int64(old))
}

// A bitRange is [start [end [BYTE | BIT]]]. A negative end or start counts from the end.
type bitRange struct {
	start, end int64
	unit       int64 // in bits
}

func parseBitRange(words [][]byte) (r bitRange, err error) {
	r = bitRange{end: -1, unit: 8}
	if len(words) > 3 {
		return r, syntax.ErrSyntax
	}
	for i, word := range words {
		switch {
		case err != nil:
		case i == 0:
			r.start, err = syntax.ParseInt(word)
		case i == 1:
			r.end, err = syntax.ParseInt(word)
		case syntax.Is(word, "bit"):
			r.unit = 1
		case !syntax.Is(word, "byte"):
			err = syntax.ErrSyntax
		}
	}
	return r, err
}

// in returns the first bit of s that r covers, and the one after the last. If it covers none, from is not below to.
func (r bitRange) in(s []byte) (from, to int) {
	size := 8 * int64(len(s)) / r.unit
	place := func(n int64) int64 {
		if n < 0 {
			return max(n+size, 0)
		}
		return min(n, size)
	}
	return int(place(r.start) * r.unit), int(min(place(r.end)+1, size) * r.unit)
}

// wordsAt returns the whole bytes between two bits, if the first begins one.
func wordsAt(s []byte, from, to int) []byte {
	if from%8 != 0 {
		return nil
	}
	return s[from/8 : to/8]
}

// BITCOUNT key [start [end [BYTE | BIT]]]
func bitCount(t *Tx, args [][]byte) value.Value {
	r, err := parseBitRange(args[2:])
	k := t.Get(args[1])
	switch {
	case err != nil:
		return failure(err)
	case k.Type != effect.String:
		return value.Of(value.WrongType)
	case r.start < 0 && r.end < r.start:
		return value.Int(0)
	}
	from, to := r.in(k.Value)
	t.charge(bitWork * max(to-from, 0) / 8)
	count := 0
	for at := from; at < to; at++ {
		for words := wordsAt(k.Value, at, to); len(words) >= 8; words, at = words[8:], at+64 {
			count += bits.OnesCount64(binary.LittleEndian.Uint64(words))
		}
		if at < to {
			count += int(bitAt(k.Value, at))
		}
	}
	return value.Int(int64(count))
}

// BITPOS key bit [start [end [BYTE | BIT]]]
func bitPos(t *Tx, args [][]byte) value.Value {
	bit, badBit := syntax.ParseInt(args[2])
	r, err := parseBitRange(args[3:])
	k := t.Get(args[1])
	switch {
	case badBit != nil:
		return failure(badBit)
	case bit&^1 != 0:
		return value.ErrorOf("ERR The bit argument must be 1 or 0.")
	case err != nil:
		return failure(err)
	case k.Type != effect.String:
		return value.Of(value.WrongType)
	case !k.Present():
		return value.Int(-bit)
	}
	from, to := r.in(k.Value)
	at, without := from, uint64(bit-1) // is a word that lacks the bit
	for at < to && int64(bitAt(k.Value, at)) != bit {
		at++
		for words := wordsAt(k.Value, at, to); len(words) >= 8 && binary.LittleEndian.Uint64(words) == without; words = words[8:] {
			at += 64
		}
	}
	t.charge(bitWork * (at - from) / 8)
	if pastTheEnd := bit == 0 && len(args) < 5 && from < to; at < to || pastTheEnd {
		return value.Int(int64(at))
	}
	return value.Int(-1)
}

// BITOP AND | OR | XOR | NOT destination key…
func bitOp(t *Tx, args [][]byte) value.Value {
	var op func(a, b uint64) uint64
	negates := syntax.Is(args[1], "not")
	switch {
	case syntax.Is(args[1], "and"):
		op = func(a, b uint64) uint64 { return a & b }
	case syntax.Is(args[1], "or"):
		op = func(a, b uint64) uint64 { return a | b }
	case syntax.Is(args[1], "xor"):
		op = func(a, b uint64) uint64 { return a ^ b }
	case !negates:
		return failure(syntax.ErrSyntax)
	case len(args) > 4:
		return value.ErrorOf("ERR BITOP NOT must be called with a single source key.")
	default:
		op = func(_, b uint64) uint64 { return ^b }
	}
	sources, size := make([][]byte, len(args[3:])), 0
	for i, key := range args[3:] {
		k := t.Get(key)
		if k.Type != effect.String {
			return value.Of(value.WrongType)
		}
		sources[i], size = k.Value, max(size, len(k.Value))
	}
	if t.charge(len(sources) * (keyWork + bitWork*size)); t.stopped() {
		return t.whyStopped()
	}
	result := make([]byte, (size+7)&^7)
	if !negates {
		copy(result, sources[0])
		sources = sources[1:]
	}
	for _, source := range sources {
		combineWords(result, source, op)
	}
	switch old := t.Get(args[2]); {
	case old.Type != effect.String && !old.Type.IsCollection(): // as SET spares a pool
		return value.Of(value.WrongType)
	case size == 0 || old.Type != effect.String:
		t.Delete(args[2])
	}
	if size > 0 {
		t.Put(args[2], kv.Key{Value: result[:size]})
	}
	return value.Sum(int64(size))
}

// combineWords applies op to dst, which is whole words, and to src with zeros after it.
func combineWords(dst, src []byte, op func(a, b uint64) uint64) {
	words := binary.LittleEndian
	for ; len(src) >= 8; dst, src = dst[8:], src[8:] {
		words.PutUint64(dst, op(words.Uint64(dst), words.Uint64(src)))
	}
	var last [8]byte
	for copy(last[:], src); len(dst) > 0; dst, last = dst[8:], [8]byte{} {
		words.PutUint64(dst, op(words.Uint64(dst), words.Uint64(last[:])))
	}
}
