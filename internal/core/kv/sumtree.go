package kv

import (
	"math"
	"unsafe"
)

// A sumTree is an ordered set of holds that gives the sum of the units in any range. Every operation takes
// logarithmic time. It is a treap, whose priorities are the hashes of the holds' keys, and its nodes lie in a dense array.
//
//  1. A node comes after all of its left subtree, and before all of its right one.
//  2. No node has a higher hash than its parent.
//  3. A node's sum is that of the units in its subtree, modulo 2^64.
type sumTree struct {
	nodes array
	root  link
}

// A link is a node's place in the array plus one, or 0 for none.
type link uint32

// A holdEntry stands for one hold. Entries are ordered by their fields, and no two have all but the units in common.
type holdEntry struct {
	pool     uint64
	deadline int64
	version  uint64
	hash     hash
	units    int64
}

func (e *holdEntry) before(other *holdEntry) bool {
	switch {
	case e.pool != other.pool:
		return e.pool < other.pool
	case e.deadline != other.deadline:
		return e.deadline < other.deadline
	case e.version != other.version:
		return e.version < other.version
	}
	return e.hash < other.hash
}

// upTo reports whether e is of an earlier pool, or of this one and due by the deadline.
func (e *holdEntry) upTo(pool uint64, deadline int64) bool {
	return e.pool < pool || e.pool == pool && e.deadline <= deadline
}

type treeNode struct {
	holdEntry
	sum         int64
	left, right link
}

const (
	treeNodeSize = int64(unsafe.Sizeof(treeNode{}))
	treePage     = 16 << 10
)

func newSumTree(mem Memory) sumTree {
	return sumTree{nodes: newArray(mem, uint32(treeNodeSize), treePage)}
}

func (t *sumTree) len() int64 { return int64(t.nodes.len) }

// at returns a node. The pointer is good until the next insert or remove.
func (t *sumTree) at(l link) *treeNode {
	return (*treeNode)(unsafe.Pointer(&t.nodes.at(uint32(l) - 1)[0]))
}

func (t *sumTree) sum(l link) int64 {
	if l == 0 {
		return 0
	}
	return t.at(l).sum
}

func (t *sumTree) recount(n *treeNode) { n.sum = n.units + t.sum(n.left) + t.sum(n.right) }

// toward returns the child's link under which e belongs.
func (n *treeNode) toward(e *holdEntry) *link {
	if e.before(&n.holdEntry) {
		return &n.left
	}
	return &n.right
}

func (t *sumTree) insert(e holdEntry) {
	fresh, from := link(t.nodes.push()+1), &t.root
	for *from != 0 {
		n := t.at(*from)
		if n.hash < e.hash {
			break
		}
		n.sum += e.units
		from = n.toward(&e)
	}
	n := t.at(fresh)
	n.holdEntry = e
	n.left, n.right = t.split(*from, &e)
	t.recount(n)
	*from = fresh
}

// split divides a subtree into what comes before e, and the rest.
func (t *sumTree) split(l link, e *holdEntry) (before, rest link) {
	if l == 0 {
		return 0, 0
	}
	n := t.at(l)
	if n.before(e) {
		before = l
		n.right, rest = t.split(n.right, e)
	} else {
		rest = l
		before, n.left = t.split(n.left, e)
	}
	t.recount(n)
	return before, rest
}

// join undoes split.
func (t *sumTree) join(before, rest link) link {
	if before == 0 || rest == 0 {
		return before + rest
	}
	a, b := t.at(before), t.at(rest)
	if a.hash >= b.hash {
		a.sum += b.sum
		a.right = t.join(a.right, rest)
		return before
	}
	b.sum += a.sum
	b.left = t.join(before, b.left)
	return rest
}

// remove takes out e, which must be in the tree.
func (t *sumTree) remove(e holdEntry) {
	from := t.linkTo(e, -e.units)
	hole, last := *from, link(t.nodes.len)
	*from = t.join(t.at(hole).left, t.at(hole).right)
	if hole != last {
		*t.linkTo(t.at(last).holdEntry, 0) = hole
	}
	t.nodes.remove(uint32(hole) - 1)
}

// linkTo returns the link to e's node, and adds change to the sums above it.
func (t *sumTree) linkTo(e holdEntry, change int64) *link {
	from := &t.root
	for n := t.at(*from); n.holdEntry != e; n = t.at(*from) {
		n.sum += change
		from = n.toward(&e)
	}
	return from
}

// after returns the sum of the units of a pool's holds whose deadlines are after now.
func (t *sumTree) after(pool uint64, now int64) int64 {
	return t.sumUpTo(pool, math.MaxInt64) - t.sumUpTo(pool, now)
}

func (t *sumTree) sumUpTo(pool uint64, deadline int64) (sum int64) {
	for l := t.root; l != 0; {
		n := t.at(l)
		l = n.left
		if n.upTo(pool, deadline) {
			sum, l = sum+n.sum-t.sum(n.right), n.right
		}
	}
	return sum
}

// first returns the earliest of the holds that after would count.
func (t *sumTree) first(pool uint64, now int64) (e holdEntry, ok bool) {
	for l := t.root; l != 0; {
		n := t.at(l)
		if n.upTo(pool, now) {
			l = n.right
		} else {
			e, ok, l = n.holdEntry, n.pool == pool, n.left
		}
	}
	return e, ok
}

func (t *sumTree) free() {
	t.nodes.free()
	t.root = 0
}
