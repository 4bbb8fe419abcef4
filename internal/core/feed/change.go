package feed

import (
	"encoding/binary"
	"iter"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/tallyhoe/verdict/internal/model/effect"
)

var le = binary.LittleEndian

// A Position is a place between two changes: before the entry at Index, but for its first Skip changes.
// It means the same on every replica of a group.
type Position struct {
	Index uint64
	Skip  uint32
}

// Now stands for the end of the feed, wherever that is when it is read.
var Now = Position{Index: math.MaxUint64}

// After returns the position that follows the entry at index.
func After(index uint64) Position { return Position{Index: index + 1} }

// Before reports whether p is earlier than q.
func (p Position) Before(q Position) bool {
	return p.Index < q.Index || p.Index == q.Index && p.Skip < q.Skip
}

func later(p, q Position) Position {
	if p.Before(q) {
		return q
	}
	return p
}

// Kind is the kind of a Change.
type Kind uint8

// The kinds of Change.
const (
	Set Kind = iota
	Deleted
	Expired

	// From level 12, and only for a reader that asks for messages. The key is a channel.
	Published
	ShardPublished
)

// IsMessage reports whether a Change of kind k is a Published or a ShardPublished.
func (k Kind) IsMessage() bool { return k >= Published }

func (k Kind) String() string {
	return [...]string{"set", "del", "expired", "published", "published"}[k]
}

// A Change is one encoded change to a key. After a Deleted or an Expired, the version is the one that the key had.
//
//	0       8      12         16        24          28          30     31     32
//	| index | skip | tag hash | version | len value | len key | kind | type | key | value
type Change []byte

const changeHeader = 32

// TagHash returns what a Change has of its key's tag.
func TagHash(tag []byte) uint32 { return uint32(xxh3.Hash(tag)) }

// Start returns the position just before c.
func (c Change) Start() Position { return Position{le.Uint64(c), le.Uint32(c[8:])} }

// End returns the position just after c.
func (c Change) End() Position { return Position{le.Uint64(c), le.Uint32(c[8:]) + 1} }

// TagHash returns the hash of the key's tag.
func (c Change) TagHash() uint32 { return le.Uint32(c[12:]) }

// Version returns the key's version.
func (c Change) Version() uint64 { return le.Uint64(c[16:]) }

// Kind returns what has happened to the key.
func (c Change) Kind() Kind { return Kind(c[30]) }

// Key returns the key.
func (c Change) Key() []byte { return c[changeHeader:][:le.Uint16(c[28:])] }

// Value returns the key's new value, if it has been set and is a string. A message is in v too.
func (c Change) Value() (v []byte, ok bool) {
	return c[changeHeader+len(c.Key()):], c.Kind() == Set && effect.Type(c[31]) == effect.String
}

// dropValue is for a copy of c that ends after the key.
func (c Change) dropValue() { le.PutUint32(c[24:], 0) }

// Changes are encoded changes, in order.
type Changes []byte

// All yields the changes. It stops at one that is malformed.
func (s Changes) All() iter.Seq[Change] {
	return func(yield func(Change) bool) {
		for rest := s; len(rest) >= changeHeader; {
			size := changeHeader + int(le.Uint32(rest[24:])) + int(le.Uint16(rest[28:]))
			if size > len(rest) || Kind(rest[30]) > ShardPublished || !yield(Change(rest[:size])) {
				return
			}
			rest = rest[size:]
		}
	}
}

// A Page is the answer to a reader.
//
//	status | index | skip | changes
type Page []byte

const pageHeader = 13

// Status says how a Page ends.
type Status uint8

// The statuses.
const (
	Complete Status = iota // it reaches the end of the feed
	Partial                // there is more to read
	Fetching               // it is empty, since the replica must first get older changes from another
	Trimmed                // the changes after the cursor are not to be had
)

// Valid reports whether p is long enough for its other methods.
func (p Page) Valid() bool { return len(p) >= pageHeader }

// Status returns how p ends.
func (p Page) Status() Status { return Status(p[0]) }

// Next returns the position to go on from.
func (p Page) Next() Position { return Position{le.Uint64(p[1:]), le.Uint32(p[9:])} }

// Changes returns the changes in p.
func (p Page) Changes() Changes { return Changes(p[pageHeader:]) }

func (p Page) end(s Status, next Position) Page {
	p[0] = byte(s)
	le.PutUint64(p[1:], next.Index)
	le.PutUint32(p[9:], next.Skip)
	return p
}

// EmptyPage returns a page without changes, in buf's memory.
func EmptyPage(buf []byte, s Status, next Position) Page {
	return append(Page(buf[:0]), make([]byte, pageHeader)...).end(s, next)
}
