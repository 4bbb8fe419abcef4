package kv

import (
	"sort"

	"github.com/tallyhoe/verdict/internal/model/effect"
)

// RowChanges are changes to an [Order], their base, that it does not have yet. The leader's forecast keeps those of
// its unapplied entries, and a write those of its own effects. They are sorted only when an order is asked for.
// If they do not fit the base, as in a forecast that is only an estimate, the answers are wrong but safe.
//
//  1. The trees hold what the first sorted changes add up to. So the base has every removed row, and no added one.
//  2. An entry of a tree has the place of its row in rows for a ref.
type RowChanges struct {
	log    []rowChange
	sorted int
	copies []byte // of keys and names

	added, removed orderTree
	rows           []Row
	free           []ref
	fetched        []Row // from the base
}

type rowChange struct {
	effect.Position
	key  []byte
	tag  uint64
	kind int // insertRow or removeRow
}

// Note says that the Put or Delete e is about to change the row was, which may be absent. Tags must not fall.
func (c *RowChanges) Note(tag uint64, e *effect.Effect, was Key) {
	if was.Present() && e.Kind == effect.Put && !effect.Moves(e.Key, was.Value, e.Value) {
		return
	}
	key := c.copy(e.Key)
	note := func(value []byte, kind int) {
		p := effect.PositionOf(key, value)
		p.Name = c.copy(p.Name)
		c.log = append(c.log, rowChange{p, key, tag, kind})
	}
	if was.Present() {
		note(was.Value, removeRow)
	}
	if e.Kind == effect.Put {
		note(e.Value, insertRow)
	}
}

func (c *RowChanges) copy(b []byte) []byte {
	const block = 4 << 10
	if len(b) > cap(c.copies)-len(c.copies) { // earlier copies stay where they are
		c.copies = make([]byte, 0, max(len(b), block))
	}
	c.copies = append(c.copies, b...)
	return c.copies[len(c.copies)-len(b):]
}

// Absorbed drops the changes up to tag, which the base now has.
func (c *RowChanges) Absorbed(tag uint64) {
	for ; len(c.log) > 0 && c.log[0].tag <= tag; c.log = c.log[1:] {
		if c.sorted > 0 {
			c.sorted--
			c.toggle(&c.log[0], -c.log[0].kind)
		}
		c.log[0] = rowChange{}
	}
}

// Undo drops the changes from tag on.
func (c *RowChanges) Undo(tag uint64) {
	for last := len(c.log) - 1; last >= 0 && c.log[last].tag >= tag; last-- {
		if c.sorted > last {
			c.sorted--
			c.toggle(&c.log[last], -c.log[last].kind)
		}
		c.log[last], c.log = rowChange{}, c.log[:last]
	}
}

func (c *RowChanges) sort() {
	for ; c.sorted < len(c.log); c.sorted++ {
		c.toggle(&c.log[c.sorted], c.log[c.sorted].kind)
	}
}

// toggle inserts or removes the row of a change, which may cancel an earlier one.
func (c *RowChanges) toggle(change *rowChange, kind int) {
	if c.added.mem == nil {
		c.added = orderTree{mem: Heap, nameOf: func(r ref) []byte { return c.rows[r].Name }}
		c.removed = c.added
	}
	p, into, opposite := change.Position, &c.added, &c.removed
	if kind == removeRow {
		into, opposite = opposite, into
	}
	if next := opposite.from(opposite.rank(p)); len(next) > 0 && c.rows[next[0].ref].Compare(&p) == 0 {
		r := next[0].ref
		opposite.edit(p, r, removeRow)
		c.rows[r], c.free = Row{}, append(c.free, r)
		return
	}
	r := ref(len(c.rows))
	if last := len(c.free) - 1; last >= 0 {
		r, c.free = c.free[last], c.free[:last]
	} else {
		c.rows = append(c.rows, Row{})
	}
	c.rows[r] = Row{Position: p, Key: change.key}
	into.edit(p, r, insertRow)
}

// at returns the row with that rank in one of the trees, or nil.
func (c *RowChanges) at(t *orderTree, rank int) *Row {
	if entries := t.from(rank); len(entries) > 0 {
		return &c.rows[entries[0].ref]
	}
	return nil
}

// Rank is [Order.Rank] for base with the changes.
func (c *RowChanges) Rank(base Order, p effect.Position) int {
	c.sort()
	return base.Rank(p) + c.added.rank(p) - c.removed.rank(p)
}

// Rows is [Order.Rows] for base with the changes, but the caller must fill in the values that have changed. It finds
// the first row by searching the changes, and not by passing over them: a hot queue has thousands of pops under way.
func (c *RowChanges) Rows(base Order, dst []Row, rank, most int) []Row {
	c.sort()
	if c.added.len()+c.removed.len() == 0 {
		return base.Rows(dst, rank, most)
	}
	// So many rows of each kind come before the first.
	added := searchFromEnds(c.added.len(), func(i int) bool { return c.Rank(base, c.at(&c.added, i).Position) >= rank })
	kept := rank - added
	removed := searchFromEnds(c.removed.len(), func(i int) bool { return base.Rank(c.at(&c.removed, i).Position)-i > kept })

	c.fetched = base.Rows(c.fetched[:0], kept+removed, most)
	nextAdded, nextRemoved := c.at(&c.added, added), c.at(&c.removed, removed)
	for rest, end := c.fetched, len(dst)+most; len(dst) < end; {
		switch {
		case nextAdded != nil && (len(c.fetched) == 0 || len(rest) > 0 && nextAdded.Compare(&rest[0].Position) < 0):
			dst = append(dst, *nextAdded)
			added++
			nextAdded = c.at(&c.added, added)
		case len(rest) == 0:
			return dst
		case nextRemoved != nil && nextRemoved.Compare(&rest[0].Position) == 0:
			removed++
			nextRemoved, rest = c.at(&c.removed, removed), rest[1:]
		default:
			dst, rest = append(dst, rest[0]), rest[1:]
		}
	}
	return dst
}

// searchFromEnds is [sort.Search] for an answer that is mostly at an end, as in a queue.
func searchFromEnds(n int, f func(int) bool) int {
	switch {
	case n == 0 || f(0):
		return 0
	case n == 1 || !f(n-1):
		return n
	case !f(n - 2):
		return n - 1
	}
	return sort.Search(n, f)
}
