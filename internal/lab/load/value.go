package load

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

// A token names one hold or one sale, among all of all processes:
//
//	0 | µs since the process set up the sale: 40 | part: 14 | worker: 8 | sale: 1
type token uint64

const (
	maxParts   = 1 << 14
	maxWorkers = 1 << 8

	absent  token = 0 // what a free seat holds
	presale token = 1 // what the seats hold that are sold when a sale opens
	garbled token = 1<<63 - 2
)

func newToken(made moment, part, worker int, sale bool) token {
	t := token(made.Microseconds()<<23) | token(part-1)<<9 | token(worker)<<1
	if sale {
		t |= 1
	}
	return t
}

func (t token) isSale() bool { return t&1 != 0 }

func (t token) made() moment { return moment(t>>23) * time.Microsecond }

func (t token) String() string {
	switch {
	case t == absent:
		return "nothing"
	case t == garbled:
		return "a value that nobody wrote to it"
	case t.isSale():
		return fmt.Sprintf("sale %x", uint64(t))
	}
	return fmt.Sprintf("hold %x", uint64(t))
}

// A value describes itself, and can be made again from its token and seat. No
// two are alike, and none compresses:
//
//	token: 8 bytes | checksum of token, seat and noise: 8 bytes | noise
const valueHeader = 16

func appendValue(dst []byte, t token, seat, size int) []byte {
	dst = slices.Grow(dst, size+8) // the last word of noise may overhang
	value := dst[len(dst) : len(dst)+size+8]
	seed := seedOf(t, seat)
	for i := valueHeader; i < size; i += 8 {
		binary.LittleEndian.PutUint64(value[i:], mix(seed+uint64(i)))
	}
	binary.LittleEndian.PutUint64(value, uint64(t))
	binary.LittleEndian.PutUint64(value[8:], seed^xxh3.Hash(value[valueHeader:size]))
	return dst[:len(dst)+size]
}

// A sighting is what a value says of itself. It can be taken without knowing the seat.
type sighting struct {
	token token
	seed  uint64
}

func sight(value []byte) sighting {
	if len(value) == 0 {
		return sighting{}
	}
	if len(value) < valueHeader {
		return sighting{token: garbled}
	}
	return sighting{
		token: cmp.Or(token(binary.LittleEndian.Uint64(value)), garbled),
		seed:  binary.LittleEndian.Uint64(value[8:]) ^ xxh3.Hash(value[valueHeader:]),
	}
}

// at returns the token of a value that was read from seat.
func (s sighting) at(seat int) token {
	if s.token == absent || s.seed == seedOf(s.token, seat) {
		return s.token
	}
	return garbled
}

func seedOf(t token, seat int) uint64 { return mix(mix(uint64(t)) + uint64(seat)) }

// mix turns a counter into noise, as SplitMix64 does.
func mix(x uint64) uint64 {
	x *= 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
