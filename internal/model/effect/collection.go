package effect

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"
)

// This file has the layout of a collection. The client's key is its head. A small collection is packed into that.
// In a larger one each member is a hidden key, a row, which changes, is forecast and enters a snapshot as a string does.
//
//	         key                                       value
//	head     the client's                              uvarint ID | uvarint count | len meta | packed member…
//	Row      reserved | ID:7 | tag | name              [order:8] | payload
//	Row      reserved | ID:7 | tag | SHA-256 of name   [order:8] | len name | payload        if the name is long
//
//	packed member = [order:8] | len name | len payload
//
// The order is there if the collection is ranked. A pool's ID has 0 where a row has its tag.

const (
	rowTag    = 0x80
	longTag   = 0x40
	rankedTag = 0x20

	// MaxParts is how many parts a collection may have.
	MaxParts = rankedTag

	rowPrefix    = len(reserved) + 8
	maxShortName = 256
)

// A Head is the value of a collection's key.
type Head struct {
	ID     uint64 // a version that no key has, or 0 while it is packed
	Count  int    // of the members of part 0
	Meta   []byte // whatever else its type keeps
	Packed []byte
}

// HeadOf decodes a Head, which points into value. Like all decoders here, it takes any bytes.
func HeadOf(value []byte) (h Head) {
	h.ID, value = cutNumber(value)
	count, value := cutNumber(value)
	h.Count = int(count % (1 << 40))
	h.Meta, h.Packed = cutField(value)
	return h
}

// Append appends h's encoding.
func (h Head) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, h.ID), uint64(h.Count))
	return append(appendField(dst, h.Meta), h.Packed...)
}

// A Member is an element of a collection. Its name is unique in its part.
type Member struct {
	Name    []byte
	Order   uint64 // the command's choice if the collection is ranked, and else the name's hash
	Payload []byte
}

// AppendPacked appends m as a head holds it.
func (m *Member) AppendPacked(dst []byte, ranked bool) []byte {
	if ranked {
		dst = binary.LittleEndian.AppendUint64(dst, m.Order)
	}
	return appendField(appendField(dst, m.Name), m.Payload)
}

// CutPacked takes m from the front of packed, which is not empty.
func (m *Member) CutPacked(packed []byte, ranked bool) (rest []byte) {
	if ranked {
		m.Order, packed = cutOrder(packed)
	}
	m.Name, packed = cutField(packed)
	m.Payload, packed = cutField(packed)
	return packed
}

// A Part names a run of rows that are ordered among themselves. Most types have one. Those of a collection are adjacent.
type Part uint64

// Endings is the part whose rows say which collections end when: the name is an ID, and the order the reading
// of the stopwatch from which its rows are garbage. It comes before all other parts.
const Endings Part = rankedTag

// PartOf returns the part with that number of the collection with that ID.
func PartOf(id uint64, number int, ranked bool) Part {
	if ranked {
		number |= rankedTag
	}
	return Part(id<<8 | uint64(number))
}

// ID returns that of p's collection.
func (p Part) ID() uint64 { return uint64(p >> 8) }

// In returns the same part of another collection.
func (p Part) In(id uint64) Part { return Part(id<<8) | p&0xff }

func (p Part) ranked() bool { return p&rankedTag != 0 }

// AppendKey appends the key of the row of p's member with that name.
func (p Part) AppendKey(dst, name []byte) []byte {
	tagged := uint64(p | rowTag)
	if len(name) > maxShortName {
		sum := sha256.Sum256(name)
		name, tagged = sum[:], tagged|longTag
	}
	return AppendHoldKey(dst, bits.RotateLeft64(tagged, -8), name)
}

// AppendValue appends the value of the row of p's member m.
func (p Part) AppendValue(dst []byte, m Member) []byte {
	if p.ranked() {
		dst = binary.LittleEndian.AppendUint64(dst, m.Order)
	}
	if len(m.Name) > maxShortName {
		dst = appendField(dst, m.Name)
	}
	return append(dst, m.Payload...)
}

// Ending returns the member of [Endings] for the collection with that ID.
func Ending(id uint64, reading int64) Member {
	return Member{Name: binary.LittleEndian.AppendUint64(nil, id), Order: uint64(reading)}
}

// EndedBy returns the ID in the name of an [Ending].
func EndedBy(name []byte) uint64 { return number(name, 0) }

// IsRow reports whether key has the form of a row's.
func IsRow(key []byte) bool {
	return len(key) >= rowPrefix && key[rowPrefix-1]&rowTag != 0 && Reserved(key)
}

// PartOfRow returns the part in a row's key.
func PartOfRow(key []byte) Part {
	return Part(bits.RotateLeft64(number(key, len(reserved)), 8)) &^ (rowTag | longTag)
}

// MemberOfRow decodes a row, and points into it. It leaves out an order that is a hash.
func MemberOfRow(key, value []byte) (m Member) {
	tag := key[rowPrefix-1]
	if tag&rankedTag != 0 {
		m.Order, value = cutOrder(value)
	}
	m.Name, m.Payload = key[rowPrefix:], value
	if tag&longTag != 0 {
		m.Name, m.Payload = cutField(value)
	}
	return m
}

// ValidRow reports whether key is the one that the row's member must have. No two such rows have one position.
func ValidRow(key, value []byte) bool {
	var buf [rowPrefix + maxShortName]byte
	return IsRow(key) && bytes.Equal(key, PartOfRow(key).AppendKey(buf[:0], MemberOfRow(key, value).Name))
}

// A Position is a row's place among all rows of a group. Positions are ordered by their fields.
type Position struct {
	Part  Part
	Order uint64
	Name  []byte
}

// PositionOf returns that of a row, and points into it.
func PositionOf(key, value []byte) Position {
	m := MemberOfRow(key, value)
	p := Position{PartOfRow(key), m.Order, m.Name}
	if !p.Part.ranked() {
		p.Order = xxh3.Hash(p.Name) >> 16 // it is a scan's cursor, which some clients keep in a float
	}
	return p
}

// Moves reports whether the row with that key has another position with the second value than with the first.
func Moves(key, from, to []byte) bool {
	return key[rowPrefix-1]&rankedTag != 0 && number(from, 0) != number(to, 0)
}

// Compare is as [bytes.Compare].
func (p *Position) Compare(q *Position) int {
	switch {
	case p.Part < q.Part, p.Part == q.Part && p.Order < q.Order:
		return -1
	case p.Part > q.Part, p.Order > q.Order:
		return 1
	}
	return bytes.Compare(p.Name, q.Name)
}

func cutOrder(b []byte) (order uint64, rest []byte) { return number(b, 0), b[min(8, len(b)):] }

func cutNumber(b []byte) (n uint64, rest []byte) {
	n, size := binary.Uvarint(b)
	if size <= 0 {
		return 0, nil
	}
	return n, b[size:]
}

func appendField(dst, field []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(field))), field...)
}

func cutField(b []byte) (field, rest []byte) {
	size, b := cutNumber(b)
	size = min(size, uint64(len(b)))
	return b[:size:size], b[size:]
}
