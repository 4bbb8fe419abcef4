package command

import "encoding/binary"

// A Page is the arguments of a List or a Changes query:
//
//	kind | uint32 limit | flags | uint32 count | uint64 cursor | uint32 skip | tag
type Page struct {
	Tag        []byte // of the keys that are wanted
	WholeGroup bool   // all of the group's are
	KeysOnly   bool   // leave out the values; a node of an earlier release does so only for List
	Messages   bool   // Changes: give those, and no changes to keys
	Count      uint32

	Cursor uint64 // List: where to go on. Changes: the index of an entry
	Skip   uint32 // Changes: how many changes of that entry are known already
}

const (
	pageHeader = 22

	wholeGroupFlag = 1 << 0
	keysOnlyFlag   = 1 << 1
	messagesFlag   = 1 << 2

	// PageBytes is the size at which a page ends. It may be longer only if it has a single key or change.
	PageBytes = 128 << 10
)

// NewPage returns a query of the kind List or Changes, in buf's memory.
func NewPage(buf []byte, kind QueryKind, p Page) Query {
	var flags byte
	if p.WholeGroup {
		flags |= wholeGroupFlag
	}
	if p.KeysOnly {
		flags |= keysOnlyFlag
	}
	if p.Messages {
		flags |= messagesFlag
	}
	q := append(binary.LittleEndian.AppendUint32(append(buf[:0], byte(kind)), MaxReply), flags)
	q = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(q, p.Count), p.Cursor)
	return append(binary.LittleEndian.AppendUint32(q, p.Skip), p.Tag...)
}

// IsPage reports whether q is a List or a Changes.
func (q Query) IsPage() bool { return q.Kind() == List || q.Kind() == Changes }

// Page returns the arguments of a List or a Changes. The tag points into q.
func (q Query) Page() Page {
	return Page{
		Tag: q[pageHeader:], WholeGroup: q[5]&wholeGroupFlag != 0, KeysOnly: q[5]&keysOnlyFlag != 0, Messages: q[5]&messagesFlag != 0,
		Count: binary.LittleEndian.Uint32(q[6:]), Cursor: binary.LittleEndian.Uint64(q[10:]), Skip: binary.LittleEndian.Uint32(q[18:]),
	}
}

// IndexItem returns the item that names the last entry before a List was read.
func IndexItem(index uint64) Item { return Item{NextVersion: index} }

// Index undoes [IndexItem].
func (it Item) Index() uint64 { return it.NextVersion }
