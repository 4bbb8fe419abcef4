package command

import (
	"encoding/binary"
	"iter"

	"github.com/tallyhoe/verdict/internal/model/effect"
)

// A Query is an encoded read, which sees its group at one instant:
//
//	Values, Facts  kind | uint32 limit | (len key)…
//	Mixed          kind | uint32 limit | uint32 values | (len key)…
//	Evaluated      kind | uint32 limit | call
//	Scan           kind | uint64 cursor | uint32 count
//	Size           kind
//	List, Changes  see [Page]
//
// The accessors assume a Query that is [Query.Valid].
type Query []byte

// QueryKind is the kind of a Query, and decides what its [Items] mean.
type QueryKind uint8

// The kinds of Query.
const (
	Values    QueryKind = iota + 1 // an item for each key, with its value
	Facts                          // an item for each key, without its value
	Scan                           // an item for each key found, its Value the key; then one whose Size is the next cursor, or 0
	Size                           // one item, whose Size is the number of keys
	Mixed                          // an item for each key, with the values of only the first so many
	Evaluated                      // one item, whose Value is the encoded reply of a [Call]

	// List has two items for each key found: one whose Value is the key, and the key's own. Then comes one whose Size
	// is the next cursor, or 0, and last an [IndexItem].
	List
	Changes // one item, whose Value is a page of package feed
)

// NewQuery starts a Query in buf's memory. Add any keys with [Query.With].
func NewQuery(buf []byte, kind QueryKind) Query {
	q := append(buf[:0], byte(kind))
	if Query(q).HasKeys() {
		q = binary.LittleEndian.AppendUint32(q, MaxReply)
	}
	return q
}

// NewMixed starts a Query that asks for the values of its first few keys, and for the facts of the rest.
func NewMixed(buf []byte, values int) Query {
	return binary.LittleEndian.AppendUint32(NewQuery(buf, Mixed), uint32(values))
}

// HasKeys reports whether q names the keys that it reads.
func (q Query) HasKeys() bool {
	return q.Kind() == Values || q.Kind() == Facts || q.Kind() == Mixed || q.Kind() == Evaluated
}

// ValuesHeader is the length of a query of the kind Values that has no keys.
const ValuesHeader = 5

// keysAt returns where q's keys start.
func (q Query) keysAt() int {
	if q.Kind() == Mixed {
		return 9
	}
	return ValuesHeader
}

// WantsValue reports whether q asks for the value of its key number i, from 0.
func (q Query) WantsValue(i int) bool {
	return q.Kind() == Values || q.Kind() == Mixed && uint32(i) < binary.LittleEndian.Uint32(q[5:])
}

// Limit returns how large the answer to q may be. One that would be larger is
// answered with no items at all.
func (q Query) Limit() int {
	if !q.HasKeys() && !q.IsPage() {
		return MaxReply
	}
	return int(min(binary.LittleEndian.Uint32(q[1:]), MaxReply))
}

// SetLimit sets the limit of a query that has keys, or of a page. With it, an asker can
// have many queries open and still bound the memory that their answers take.
func (q Query) SetLimit(n int) { binary.LittleEndian.PutUint32(q[1:], uint32(n)) }

// With appends a key to a query that has keys.
func (q Query) With(key []byte) Query { return appendBytes(q, key) }

// NewScan returns the Query for about count keys from cursor on. A cursor is
// below 1<<48, and is good on every replica of the group.
func NewScan(buf []byte, cursor uint64, count uint32) Query {
	q := binary.LittleEndian.AppendUint64(NewQuery(buf, Scan), cursor)
	return binary.LittleEndian.AppendUint32(q, count)
}

// Kind returns q's kind.
func (q Query) Kind() QueryKind { return QueryKind(q[0]) }

// Scan returns a Scan's arguments.
func (q Query) Scan() (cursor uint64, count uint32) {
	return binary.LittleEndian.Uint64(q[1:]), binary.LittleEndian.Uint32(q[9:])
}

// Keys yields the keys of a query that has any.
func (q Query) Keys() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if q.Kind() == Evaluated {
			q.Call().Keys()(yield)
			return
		}
		for rest := []byte(q[q.keysAt():]); len(rest) > 0; {
			var key []byte
			key, rest, _ = cutBytes(rest)
			if !yield(key) {
				return
			}
		}
	}
}

// Valid reports whether q is well formed.
func (q Query) Valid() bool {
	if len(q) == 0 {
		return false
	}
	switch q.Kind() {
	case Values, Facts, Mixed:
		if len(q) < q.keysAt() {
			return false
		}
		ok := true
		for rest := []byte(q[q.keysAt():]); ok && len(rest) > 0; {
			_, rest, ok = cutBytes(rest)
		}
		return ok
	case Evaluated:
		return len(q) > q.keysAt() && q.Call().valid()
	case List, Changes:
		return len(q) >= pageHeader && len(q) <= pageHeader+MaxKey
	case Scan:
		return len(q) == 13
	}
	return q.Kind() == Size && len(q) == 1
}

// MaxReply is the highest [Query.Limit], and the one that a new Query has.
const MaxReply = 64 << 20

// Items is the encoded answer to a Query.
type Items []byte

// An Item describes one key.
type Item struct {
	Version uint64 // 0 if the key is absent
	TTL     int64  // milliseconds left, at least 1; 0 if the key does not expire
	Size    uint64 // of the value
	Value   []byte
	Type    effect.Type // encoded above the Size

	// NextVersion, for an absent key, is the lowest version that it can get if it is created.
	// It is encoded in the place of TTL.
	NextVersion uint64
}

const typeShift = 48 // above any size or cursor

// SignedVersion returns the version that clients see and test. An absent key's is negative.
func (it Item) SignedVersion() int64 { return int64(it.Version) - int64(it.NextVersion) }

// With appends an item.
func (s Items) With(it Item) Items {
	s = binary.AppendUvarint(s, it.Version)
	s = binary.AppendUvarint(s, uint64(it.TTL)|it.NextVersion)
	s = binary.AppendUvarint(s, it.Size|uint64(it.Type)<<typeShift)
	return appendBytes(s, it.Value)
}

// Cut splits s after n items, or at its end.
func (s Items) Cut(n int) (first, rest Items) {
	for rest = s; n > 0 && len(rest) > 0; n-- {
		at := 0
		for numbers := 3; numbers > 0 && at < len(rest); at++ {
			numbers -= int(^rest[at] >> 7) // a varint's last byte lacks the top bit
		}
		_, rest, _ = cutBytes(rest[at:])
	}
	return s[:len(s)-len(rest)], rest
}

// All yields the items. Their values point into s.
func (s Items) All() iter.Seq[Item] {
	return func(yield func(Item) bool) {
		for rest := []byte(s); len(rest) > 0; {
			var fields [3]uint64
			for i := range fields {
				v, n := binary.Uvarint(rest)
				if n <= 0 {
					return
				}
				fields[i], rest = v, rest[n:]
			}
			it := Item{Version: fields[0], TTL: int64(fields[1]), Size: fields[2] & (1<<typeShift - 1), Type: effect.Type(fields[2] >> typeShift)}
			if it.Version == 0 {
				it.TTL, it.NextVersion = 0, fields[1]
			}
			it.Value, rest, _ = cutBytes(rest)
			if !yield(it) {
				return
			}
		}
	}
}

// First returns the first item, or the zero Item if there is none.
func (s Items) First() Item {
	for it := range s.All() {
		return it
	}
	return Item{}
}
