package kv

import (
	"bytes"
	"slices"
	"unsafe"

	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/sys/prefetch"
)

// An orderTree is an ordered set of rows that gives a row's rank, and the rows from a rank. It is a counted B+tree
// whose leaves lie in a [Memory]. It holds no names: where two rows have the same order, it asks for them.
//
//  1. An inner node has the last entry under each of its children, and each child the number of its rows.
//  2. No node but the root is empty, and none is full between calls.
type orderTree struct {
	mem    Memory
	nameOf func(ref) []byte
	root   subtree
	leaves int64
}

type orderEntry struct {
	part  effect.Part
	order uint64
	ref   ref
}

// A subtree is a leaf, whose first count entries are in use, or else an inner node.
type subtree struct {
	leaf  *orderLeaf
	inner *innerNode
	count int
}

type orderLeaf [fanout]orderEntry

type innerNode struct {
	last     []orderEntry
	children []subtree
}

const (
	fanout       = 64
	leafSize     = int64(unsafe.Sizeof(orderLeaf{}))
	cachedLeaves = 256 // a larger tree is seldom in the cache
)

func (s *subtree) entries() []orderEntry {
	if s.inner != nil {
		return s.inner.last
	}
	return s.leaf[:s.count]
}

func (l *orderLeaf) bytes() []byte { return unsafe.Slice((*byte)(unsafe.Pointer(l)), leafSize) }

func (t *orderTree) len() int { return t.root.count }

func (t *orderTree) newLeaf() *orderLeaf {
	t.leaves++
	return (*orderLeaf)(unsafe.Pointer(&t.mem.Alloc(int(leafSize))[0]))
}

func (t *orderTree) freeLeaf(s subtree) {
	if s.leaf != nil {
		t.leaves--
		t.mem.Free(s.leaf.bytes())
	}
}

// search returns the first of s's entries that is not before p.
func (t *orderTree) search(s *subtree, p *effect.Position) int {
	entries := s.entries()
	if s.leaf != nil && t.leaves > cachedLeaves { // one wait for memory, and not one for each step
		prefetch.All(s.leaf.bytes()[:leafSize/fanout*int64(s.count)])
	}
	low, high := 0, len(entries)
	for low < high {
		middle := int(uint(low+high) / 2)
		e := &entries[middle]
		before := e.part < p.Part || e.part == p.Part && e.order < p.Order
		if e.order == p.Order && e.part == p.Part && len(p.Name) > 0 {
			before = bytes.Compare(t.nameOf(e.ref), p.Name) < 0
		}
		if before {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// rank returns how many rows come before p.
func (t *orderTree) rank(p effect.Position) (rank int) {
	if t.len() == 0 {
		return 0
	}
	s := &t.root
	for s.inner != nil {
		children := s.inner.children
		i := min(t.search(s, &p), len(children)-1)
		for j := range children[:i] {
			rank += children[j].count
		}
		s = &children[i]
	}
	return rank + t.search(s, &p)
}

// from returns the rows from that rank to the end of their leaf, or none if there is no such rank.
func (t *orderTree) from(rank int) []orderEntry {
	if rank < 0 || rank >= t.len() {
		return nil
	}
	s := &t.root
	for s.inner != nil {
		children, i := s.inner.children, 0
		for ; rank >= children[i].count; i++ {
			rank -= children[i].count
		}
		s = &children[i]
	}
	return s.leaf[rank:s.count]
}

// The kinds of edit. Each is what it adds to the number of rows.
const (
	removeRow = -1
	renameRow = 0 // the row has got another ref
	insertRow = 1
)

// edit inserts, renames or removes the row at p, which is r from now on.
func (t *orderTree) edit(p effect.Position, r ref, kind int) {
	root := &t.root
	if root.leaf == nil && root.inner == nil {
		root.leaf = t.newLeaf()
	}
	atEnd := t.editUnder(root, &p, r, kind)
	for root.inner != nil && len(root.inner.children) == 1 {
		*root = root.inner.children[0]
	}
	if len(root.entries()) == fanout {
		*root = subtree{inner: &innerNode{last: make([]orderEntry, 1), children: []subtree{*root}}, count: root.count}
		t.repair(root.inner, 0, atEnd)
	}
}

// editUnder reports whether the row is the last of its part in its leaf.
func (t *orderTree) editUnder(s *subtree, p *effect.Position, r ref, kind int) (atEnd bool) {
	switch i := t.search(s, p); {
	case s.inner != nil:
		i = min(i, len(s.inner.children)-1)
		atEnd = t.editUnder(&s.inner.children[i], p, r, kind)
		t.repair(s.inner, i, atEnd)
	case kind == insertRow:
		atEnd = i >= fanout*3/4 && (i == s.count || s.leaf[i].part != p.Part)
		copy(s.leaf[i+1:], s.leaf[i:s.count])
		s.leaf[i] = orderEntry{p.Part, p.Order, r}
	case kind == removeRow:
		copy(s.leaf[i:], s.leaf[i+1:s.count])
	default:
		s.leaf[i].ref = r
	}
	s.count += kind
	return atEnd
}

// repair restores the invariants for n's child i. A part that grows at its end, as a queue does, leaves fuller nodes behind.
func (t *orderTree) repair(n *innerNode, i int, atEnd bool) {
	if n.children[i].count == 0 {
		t.drop(n, i)
		return
	}
	entries := n.children[i].entries()
	n.last[i] = entries[len(entries)-1]
	switch {
	case len(entries) == fanout && atEnd:
		t.split(n, i, fanout*3/4)
	case len(entries) == fanout:
		t.split(n, i, fanout/2)
	case len(entries) < fanout/4 && i+1 < len(n.children):
		t.mergeIfSmall(n, i)
	case len(entries) < fanout/4 && i > 0:
		t.mergeIfSmall(n, i-1)
	}
}

func (t *orderTree) drop(n *innerNode, i int) {
	t.freeLeaf(n.children[i])
	n.last, n.children = slices.Delete(n.last, i, i+1), slices.Delete(n.children, i, i+1)
}

// split moves all but so many entries of n's child i to a new child after it.
func (t *orderTree) split(n *innerNode, i, kept int) {
	left := &n.children[i]
	var right subtree
	if in := left.inner; in == nil {
		right.leaf = t.newLeaf()
		right.count = copy(right.leaf[:], left.leaf[kept:])
	} else {
		right.inner = &innerNode{slices.Clone(in.last[kept:]), slices.Clone(in.children[kept:])}
		in.last, in.children = in.last[:kept], slices.Delete(in.children, kept, fanout)
		for _, child := range right.inner.children {
			right.count += child.count
		}
	}
	left.count -= right.count
	n.last = slices.Insert(n.last, i, left.entries()[kept-1])
	n.children = slices.Insert(n.children, i+1, right)
}

// mergeIfSmall joins n's children i and i+1 if that leaves room.
func (t *orderTree) mergeIfSmall(n *innerNode, i int) {
	left, right := &n.children[i], &n.children[i+1]
	if len(left.entries())+len(right.entries()) > fanout*3/4 {
		return
	}
	if in := left.inner; in == nil {
		copy(left.leaf[left.count:], right.entries())
	} else {
		in.last, in.children = append(in.last, right.inner.last...), append(in.children, right.inner.children...)
	}
	left.count += right.count
	n.last[i] = n.last[i+1]
	t.drop(n, i+1)
}

func (t *orderTree) free() {
	t.freeUnder(t.root)
	t.root = subtree{}
}

func (t *orderTree) freeUnder(s subtree) {
	t.freeLeaf(s)
	if s.inner != nil {
		for _, child := range s.inner.children {
			t.freeUnder(child)
		}
	}
}
