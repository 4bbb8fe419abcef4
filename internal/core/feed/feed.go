// Package feed keeps a group's latest changes to keys, for SCANV's readers to follow, and its messages. Each replica fills its own
// feed as it applies entries. No feed is in the log or in a snapshot, so replicas differ in how far back theirs go,
// and in nothing else. One that has just started can get older changes from another.
package feed

import (
	"bytes"
	"slices"
	"sort"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/sys/prefetch"
)

// A Budget is the memory that the feeds of one process share. A feed may always have an equal
// share, and may have more while others leave theirs unused.
type Budget struct {
	Size  int64
	Feeds int
	Used  interface {
		Add(delta int64) int64
		Load() int64
	}
}

// A Feed holds the changes between two positions.
//
//  1. Every change from floor up to head is in the blocks, once, and in order.
//  2. No block is empty.
type Feed struct {
	budget *Budget
	mem    kv.Memory

	blocks      []block
	floor, head Position
	bytes       int64
	grown       bool // since the last Shrink
	trimmed     bool // it has dropped changes, so it has no room for older ones
}

type block struct {
	changes Changes // its capacity is all that was allocated
	end     Position
}

const (
	blockSize = 16 << 10
	maxSearch = 1 << 20 // bytes that one Read looks through
)

// New returns an empty feed that begins at a position.
func New(b *Budget, mem kv.Memory, at Position) *Feed {
	return &Feed{budget: b, mem: mem, floor: at, head: at}
}

// Floor returns the earliest position from which the feed can be read.
func (f *Feed) Floor() Position { return f.floor }

// Head returns the position up to which the feed is whole.
func (f *Feed) Head() Position { return f.head }

// Reach says that the feed has been given every change before p.
func (f *Feed) Reach(p Position) { f.head = later(f.head, p) }

// Restart frees all changes, and begins again at a position. Any before it are ignored from now on.
func (f *Feed) Restart(at Position) {
	for len(f.blocks) > 0 {
		f.drop()
	}
	*f = *New(f.budget, f.mem, at)
}

// Record is a machine.Watcher.
func (f *Feed) Record(at outcome.Position, what effect.Kind, key []byte, k kv.Key) {
	if at.Index < f.head.Index {
		return
	}
	if f.floor.Index == at.Index && f.floor.Skip > 0 { // the entry is too large to be read, so copying more of it is no use
		f.Restart(After(at.Index))
		f.trimmed = true
		return
	}
	f.Reach(Position{Index: at.Index})
	kind, value := Set, k.Value
	switch what {
	case effect.Delete:
		kind = Deleted
	case effect.Expire:
		kind = Expired
	case effect.Publish:
		kind = Published
	case effect.ShardPublish:
		kind = ShardPublished
	}
	if kind == Deleted || kind == Expired || k.Type != effect.String {
		value = nil
	}
	tag, _ := cluster.Tag(key)
	c := f.extend(changeHeader+len(key)+len(value), Position{f.head.Index, f.head.Skip + 1})
	le.PutUint64(c, f.head.Index)
	le.PutUint32(c[8:], f.head.Skip-1)
	le.PutUint32(c[12:], TagHash(tag))
	le.PutUint64(c[16:], k.Version)
	le.PutUint32(c[24:], uint32(len(value)))
	le.PutUint16(c[28:], uint16(len(key)))
	c[30], c[31] = byte(kind), byte(k.Type)
	copy(c[changeHeader+copy(c[changeHeader:], key):], value)
}

// Append adds a page that another feed has given, for the whole group and from this one's head.
func (f *Feed) Append(p Page) {
	for c := range p.Changes().All() {
		copy(f.extend(len(c), c.End()), c)
	}
	f.Reach(p.Next())
}

// extend returns the room for a change, after which the head is at end.
func (f *Feed) extend(size int, end Position) Change {
	if n := len(f.blocks); n == 0 || size > cap(f.blocks[n-1].changes)-len(f.blocks[n-1].changes) {
		empty := f.makeRoom(size)
		f.blocks, f.grown = append(f.blocks, block{changes: empty}), true
	}
	b := &f.blocks[len(f.blocks)-1]
	b.changes, b.end, f.head = b.changes[:len(b.changes)+size], end, end
	prefetch.Room(b.changes)
	return Change(b.changes[len(b.changes)-size:])
}

// makeRoom drops the blocks that the budget demands, and returns an empty one for size bytes. That is the last of them, if it will do.
func (f *Feed) makeRoom(size int) Changes {
	full := func() bool { return len(f.blocks) > 1 && f.over(f.budget.Size-blockSize) }
	for full() {
		old := f.takeOldest()
		if cap(old) == blockSize && size < blockSize && !full() {
			f.count(blockSize)
			return old[:0]
		}
		f.mem.Free(old)
	}
	return f.alloc(size)
}

func (f *Feed) count(bytes int) {
	f.bytes += int64(bytes)
	f.budget.Used.Add(int64(bytes))
}

func (f *Feed) alloc(size int) Changes {
	size = (size/blockSize + 1) * blockSize
	f.count(size)
	return f.mem.Alloc(size)[:0:size]
}

// over reports whether f has more than its share, while all feeds have more than total.
func (f *Feed) over(total int64) bool {
	return f.bytes > f.budget.Size/int64(max(f.budget.Feeds, 1)) && f.budget.Used.Load() > total
}

// drop frees the oldest block.
func (f *Feed) drop() { f.mem.Free(f.takeOldest()) }

// takeOldest removes the oldest block, and returns all of its memory.
func (f *Feed) takeOldest() []byte {
	b := f.blocks[0]
	f.blocks[0], f.blocks = block{}, f.blocks[1:]
	f.floor, f.trimmed = b.end, true
	f.count(-cap(b.changes))
	return b.changes[:cap(b.changes)]
}

// Shrink has a feed that has not grown since the last call make room for those that do.
func (f *Feed) Shrink() {
	for !f.grown && f.over(f.budget.Size-f.budget.Size/8) {
		f.drop()
	}
	f.grown = false
}

// blockAfter returns the number of the first block that has a change after p.
func (f *Feed) blockAfter(p Position) int {
	return sort.Search(len(f.blocks), func(i int) bool { return p.Before(f.blocks[i].end) })
}

// Start returns the position from which p asks for changes.
func Start(p command.Page) Position { return Position{p.Cursor, p.Skip} }

// Read returns the changes that p asks for, in buf's memory. The page is over size bytes only if it has a single change.
func (f *Feed) Read(buf []byte, p command.Page, size int) Page {
	from := Start(p)
	if from == Now {
		from = f.head
	}
	page := EmptyPage(buf, Trimmed, from)
	if from.Before(f.floor) || f.head.Before(from) {
		return page
	}
	hash, left, searched := TagHash(p.Tag), max(p.Count, 1), 0
	for _, b := range f.blocks[f.blockAfter(from):] {
		for c := range b.changes.All() {
			if !p.WholeGroup && c.TagHash() != hash || c.Kind().IsMessage() != p.Messages || c.Start().Before(from) {
				continue
			}
			if tag, _ := cluster.Tag(c.Key()); !p.WholeGroup && !bytes.Equal(tag, p.Tag) {
				continue
			}
			if p.KeysOnly {
				c = c[:changeHeader+len(c.Key())]
			}
			if left == 0 || len(page)+len(c) > size && len(page) > pageHeader {
				return page.end(Partial, c.Start())
			}
			page, left = append(page, c...), left-1
			if p.KeysOnly {
				Change(page[len(page)-len(c):]).dropValue()
			}
		}
		searched += len(b.changes)
		if searched >= maxSearch {
			return page.end(Partial, b.end)
		}
	}
	return page.end(Complete, f.head)
}

// Older returns the latest changes before a position, and the position from which they are all. That is before itself if f has none to give.
func (f *Feed) Older(before Position) (from Position, changes Changes) {
	if !f.floor.Before(before) || f.head.Before(before) {
		return before, nil
	}
	end := min(f.blockAfter(before)+1, len(f.blocks))
	start := end
	for size := 0; start > 0 && (size < command.PageBytes || !f.blocks[start-1].end.Before(before)); start-- {
		size += len(f.blocks[start-1].changes)
	}
	for _, b := range f.blocks[start:end] {
		for c := range b.changes.All() {
			if c.Start().Before(before) {
				changes = append(changes, c...)
			}
		}
	}
	if start == 0 {
		return f.floor, changes
	}
	return f.blocks[start-1].end, changes
}

// HasRoom reports whether f would keep older changes than it has.
func (f *Feed) HasRoom() bool { return !f.trimmed && !f.over(f.budget.Size) }

// Prepend adds what another feed's Older has given for this one's floor.
func (f *Feed) Prepend(from Position, changes Changes) {
	b := block{}
	for c := range changes.All() {
		b.end = c.End()
	}
	if len(changes) > 0 {
		b.changes = append(f.alloc(len(changes)), changes...)
		f.blocks = slices.Insert(f.blocks, 0, b)
	}
	f.floor = from
}
