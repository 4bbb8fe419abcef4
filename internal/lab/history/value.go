package history

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"
)

// A digest stands for a value that is long, or that begins as a digest does:
//
//	mark:u8 length:u32 crc32c:u32 crc32:u32
//
// Two CRCs are used in place of a hash because they can be carried on, so that
// the checker can follow an APPEND without the bytes before it.
const (
	longest    = 24 // of values kept as they are; any int64 fits
	digestMark = 0xff
	digestSize = 13
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Value is how a history holds a value: itself if short, else a digest. Apply
// it exactly once to every value, except the argument of APPEND.
func Value(v []byte) string {
	if len(v) <= longest && (len(v) == 0 || v[0] != digestMark) {
		return string(v)
	}
	return extend(0, 0, 0, v)
}

// Append returns Value(v + suffix), given Value(v).
func Append(value, suffix string) string {
	if !isDigest(value) {
		return Value([]byte(value + suffix))
	}
	return extend(word(value, 0), word(value, 1), word(value, 2), []byte(suffix))
}

// Len returns len(v), given Value(v).
func Len(value string) int {
	if isDigest(value) {
		return int(word(value, 0))
	}
	return len(value)
}

// Quote renders a key or a value for people.
func Quote(s string) string {
	if isDigest(s) {
		return fmt.Sprintf("<%dB:%08x%08x>", word(s, 0), word(s, 1), word(s, 2))
	}
	if s == "" || strings.ContainsFunc(s, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return strconv.Quote(s)
	}
	return s
}

func isDigest(s string) bool { return len(s) == digestSize && s[0] == digestMark }

func word(digest string, i int) uint32 {
	return binary.LittleEndian.Uint32([]byte(digest[1+4*i : 5+4*i]))
}

func extend(length, sum1, sum2 uint32, more []byte) string {
	d := [digestSize]byte{digestMark}
	binary.LittleEndian.PutUint32(d[1:], length+uint32(len(more)))
	binary.LittleEndian.PutUint32(d[5:], crc32.Update(sum1, castagnoli, more))
	binary.LittleEndian.PutUint32(d[9:], crc32.Update(sum2, crc32.IEEETable, more))
	return string(d[:])
}
