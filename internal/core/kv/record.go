package kv

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/model/effect"
)

// A record holds one key. It may be followed by unused bytes.
//
//	0        4        8          16          24
//	| timer  | sizes  | version  | deadline  | key | value
//
// Sizes is len(value)<<11 | len(key). A deadline is a reading of the group's stopwatch in
// milliseconds, or 0 for none. If there is one, timer is the record's place among the timers.
// The top byte of version is the key's type.
type record []byte

const (
	timerField    = 0
	sizesField    = 4
	versionField  = 8
	deadlineField = 16
	recordHeader  = 24

	keySizeBits = 11
	versionBits = 56
)

func splitSizes(sizes uint32) (key, value int) {
	return int(sizes & (1<<keySizeBits - 1)), int(sizes >> keySizeBits)
}

func splitVersion(field uint64) (uint64, effect.Type) {
	return field & (1<<versionBits - 1), effect.Type(field >> versionBits)
}

func (r record) sizes() (key, value int) { return splitSizes(le.Uint32(r[sizesField:])) }
func (r record) timer() uint32           { return le.Uint32(r[timerField:]) }
func (r record) version() uint64         { return le.Uint64(r[versionField:]) & (1<<versionBits - 1) }
func (r record) keyType() effect.Type    { return effect.Type(r[versionField+versionBits/8]) }
func (r record) deadline() int64         { return int64(le.Uint64(r[deadlineField:])) }

func (r record) setTimer(i uint32) { le.PutUint32(r[timerField:], i) }

func (r record) setHeader(key, value int, version uint64, deadline int64, t effect.Type) {
	le.PutUint32(r[sizesField:], uint32(value<<keySizeBits|key))
	le.PutUint64(r[versionField:], version|uint64(t)<<versionBits)
	le.PutUint64(r[deadlineField:], uint64(deadline))
}

func (r record) key() []byte {
	key, _ := r.sizes()
	return r[recordHeader:][:key]
}

func (r record) value() []byte {
	key, value := r.sizes()
	return r[recordHeader+key:][:value]
}

func (r record) state() Key {
	return Key{Value: slices.Clip(r.value()), Version: r.version(), Deadline: r.deadline(), Type: r.keyType()}
}

// used returns r without its unused bytes.
func (r record) used() record {
	key, value := r.sizes()
	return r[:recordHeader+key+value]
}

func (r record) liveAt(now int64) bool { return r.deadline() == 0 || r.deadline() > now }
