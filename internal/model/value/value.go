// Package value defines the one form of a command's reply.
//
// A [Value] is a [Head] of fixed size, which is kept in the outcome's row, and for some kinds a body, which is stored beside it.
//
//	encoded value = code | varint n | body        the body of an aggregate = encoded value…
package value

import (
	"encoding/binary"
	"iter"
	"slices"
)

// A Value is a reply.
type Value struct {
	Head
	Body []byte
}

// A Head is a Value without its body. The zero Head is no reply at all.
type Head struct {
	Kind Kind

	// ZeroWon goes with the Integer 0, and says that it is a sum or a length, and not the 0 of a write that lost.
	ZeroWon bool

	// Misleads goes with a Nil that has won, or with Bytes, an Array or an Integer that have lost, as from SET with GET or LINSERT.
	Misleads bool

	// N is an Integer's number, the size of the body if there is one, or what an OutOfMemory was short of.
	N int64
}

// Kind is the kind of a Value. Snapshots hold these numbers, in five bits.
type Kind uint8

// The errors that have kinds of their own need no body. Any other is an Error.
const (
	OK Kind = iota + 1
	Nil
	Integer
	NotInteger    // an error: the value to add to is not an integer
	Overflow      // an error: a sum or a deadline does not fit in 64 bits
	TooLarge      // an error: the value would outgrow its limit
	OutOfMemory   // an error: the write would grow a group that is short of memory or disk
	NilArray      // a transaction's reply if a watched key has changed
	ReplyTooLarge // an error: the reply would exceed its limit
	OldFull       // an error from before level 8: the group had no room to store the reply
	OldArray      // an Array from before level 8, in the encoding of that time
	zeroWonCode   // not a kind: see [Head.Code]
	Bytes
	Array
	Status    // a line of text, such as PONG
	Error     // an error: the body is its text, whose first word is a code such as ERR
	WrongType // an error: the key is of another type
	Missing   // only at a client: the write was executed, and its reply could not be had

	// From level 11. RESP2 shows the first three as flat arrays, and the last as a string.
	Map    // keys and values in turn
	Set    // elements in no order
	Pairs  // likewise in turn, as members and their scores; RESP3 has an array for each pair
	Double // the body is its text

	Keyed // arrays of a key and its value; RESP3 shows them as one map

	kinds
)

// misleading are the kinds that can have [Head.Misleads]. Their codes then count down from lastCode.
var misleading = [...]Kind{Nil, Bytes, Array, Integer}

const lastCode = 31

// Of returns the Value of a kind that says all.
func Of(k Kind) Value { return Value{Head: Head{Kind: k}} }

// Int returns an Integer. If it is 0, the write has lost.
func Int(n int64) Value { return Value{Head: Head{Kind: Integer, N: n}} }

// Sum returns an Integer that has won even if it is 0.
func Sum(n int64) Value { return Value{Head: Head{Kind: Integer, N: n, ZeroWon: n == 0}} }

// WithBody returns a Value of a kind that has a body. It does not copy that.
func WithBody(k Kind, body []byte) Value { return Value{Head{Kind: k, N: int64(len(body))}, body} }

// BytesOf returns b as a Value. It does not copy it.
func BytesOf(b []byte) Value { return WithBody(Bytes, b) }

// ArrayOf returns an Array of copies of the elements.
func ArrayOf(elements ...Value) Value {
	size := 0
	for _, e := range elements {
		size += Overhead + len(e.Body)
	}
	body := make([]byte, 0, size)
	for _, e := range elements {
		body = e.Append(body)
	}
	return WithBody(Array, body)
}

// IsAggregate reports whether a Value of kind k has [Value.Elements].
func (k Kind) IsAggregate() bool {
	return k == Array || k == Map || k == Set || k == Pairs || k == Keyed
}

// BodySize returns the size of the body that goes with h.
func (h Head) BodySize() int64 {
	switch h.Kind {
	case OldArray, Bytes, Array, Status, Error, Map, Set, Pairs, Double, Keyed:
		return h.N
	}
	return 0
}

// Won reports whether the write did what it asked: its conditions held, and it did not fail.
func (h Head) Won() bool {
	switch h.Kind {
	case 0, Nil, NilArray:
		return h.Misleads
	case Integer:
		return h.N != 0 && !h.Misleads || h.ZeroWon
	case Set: // of the members that it took
		return h.N != 0
	}
	return !h.Failed() && !h.Misleads
}

// Code returns all of h but N, in five bits.
func (h Head) Code() uint8 {
	if h.ZeroWon {
		return uint8(zeroWonCode)
	}
	if h.Misleads {
		return uint8(lastCode - slices.Index(misleading[:], h.Kind))
	}
	return uint8(h.Kind)
}

// HeadOf undoes [Head.Code]. For a code that this release does not know, it returns the zero Head.
func HeadOf(code uint8, n int64) Head {
	switch k := Kind(code); {
	case k == zeroWonCode:
		return Sum(0).Head
	case k < kinds:
		return Head{Kind: k, N: n}
	case int(lastCode-code) < len(misleading):
		return Head{Kind: misleading[lastCode-code], Misleads: true, N: n}
	}
	return Head{}
}

// Overhead is the most that an encoded Value takes besides its body.
const Overhead = 1 + binary.MaxVarintLen64

// Append appends v's encoding.
func (v Value) Append(dst []byte) []byte {
	return append(binary.AppendVarint(append(dst, v.Code()), v.N), v.Body...)
}

// CutHead takes a Head from the front of an encoded Value. It is zero if b is malformed.
func CutHead(b []byte) (h Head, rest []byte) {
	if len(b) == 0 {
		return h, nil
	}
	n, size := binary.Varint(b[1:])
	if size <= 0 {
		return h, nil
	}
	return HeadOf(b[0], n), b[1+size:]
}

// Cut takes a Value from the front of b, and points into it. It is zero if b is malformed.
func Cut(b []byte) (v Value, rest []byte) {
	h, rest := CutHead(b)
	size := h.BodySize()
	if size < 0 || size > int64(len(rest)) {
		return v, nil
	}
	return Value{h, rest[:size:size]}, rest[size:]
}

// Elements yields the elements of an aggregate. They point into its body.
func (v Value) Elements() iter.Seq[Value] {
	return func(yield func(Value) bool) {
		for e, rest := Cut(v.Body); e.Kind != 0 && yield(e); {
			e, rest = Cut(rest)
		}
	}
}
