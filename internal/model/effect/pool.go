package effect

import (
	"bytes"
	"encoding/binary"
)

// This file has the layout of a pool. The pool is one key, and each of its holds is another, so
// that a hold changes, expires and enters a snapshot by itself. Numbers take 8 bytes, little-endian.
//
//	type         key                      value
//	Pool         the client's             ID | limit | sold | origin, which a pool from below level 12 lacks
//	Hold         reserved | ID | token    units
//	DeletedPool  reserved | 0 | ID

// reserved begins the keys that no client can name. It is not valid UTF-8.
const reserved = "\xff\x00\xfehold\x00"

// Reserved reports whether key is one that only pools and collections may use.
func Reserved(key []byte) bool { return bytes.HasPrefix(key, []byte(reserved)) }

// A PoolValue is the value of a Pool. What its holds add up to is not stored.
type PoolValue struct {
	ID          uint64 // the version at which it was created, so a later pool of the same name has other holds
	Limit, Sold int64
	Origin      uint64 // its first ID, by which carts name it, since a load or a restore to other groups gives it another; or 0
}

// PoolOf decodes the value of a Pool.
func PoolOf(value []byte) PoolValue {
	return PoolValue{ID: number(value, 0), Limit: int64(number(value, 8)), Sold: int64(number(value, 16)), Origin: number(value, 24)}
}

// Append appends p's encoding.
func (p PoolValue) Append(dst []byte) []byte {
	dst = AppendUnits(AppendUnits(binary.LittleEndian.AppendUint64(dst, p.ID), p.Limit), p.Sold)
	if p.Origin != 0 {
		dst = binary.LittleEndian.AppendUint64(dst, p.Origin)
	}
	return dst
}

// AppendHoldKey appends the key of the Hold that token has in the pool with the given ID.
func AppendHoldKey(dst []byte, pool uint64, token []byte) []byte {
	return append(binary.LittleEndian.AppendUint64(append(dst, reserved...), pool), token...)
}

// AppendDeletedKey appends the key of a DeletedPool.
func AppendDeletedKey(dst []byte, pool uint64) []byte {
	return binary.LittleEndian.AppendUint64(AppendHoldKey(dst, 0, nil), pool)
}

// PoolOfHold returns the ID in the key of a Hold.
func PoolOfHold(key []byte) uint64 { return number(key, len(reserved)) }

// TokenOfHold returns the token in the key of a Hold.
func TokenOfHold(key []byte) []byte { return key[min(len(key), len(reserved)+8):] }

// PoolOfDeleted returns the ID in the key of a DeletedPool.
func PoolOfDeleted(key []byte) uint64 { return number(key, len(reserved)+8) }

// AppendUnits appends the value of a Hold.
func AppendUnits(dst []byte, n int64) []byte { return binary.LittleEndian.AppendUint64(dst, uint64(n)) }

// UnitsOf decodes the value of a Hold. That of an absent key is 0.
func UnitsOf(value []byte) int64 { return int64(number(value, 0)) }

// number returns the number at an offset, or 0 if b is too short.
func number(b []byte, offset int) uint64 {
	if len(b) < offset+8 {
		return 0
	}
	return binary.LittleEndian.Uint64(b[offset:])
}
