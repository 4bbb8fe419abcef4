package cluster

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"
)

// An Incarnation says which data folder speaks for a node. A node's first folder has
// number 0, and each empty one that takes its place has a higher number. A process
// with a lower number has been replaced, though it may still run.
type Incarnation struct {
	Node   NodeID
	Number uint64
	Below  NodeID // if Number is Removed: how many of the IDs just below Node have been removed too
}

// Removed is the number of a node that has left its cluster. No folder has it, and no ID is given twice.
const Removed = math.MaxUint64

func (x Incarnation) first() NodeID { return x.Node - x.Below }

// Incarnations lists the highest known number for each node, as one group has heard
// it, and leaves out zeros. It is a value: it is never modified in place.
//
// Invariant: it is in order of node, and no two runs of removed nodes touch. So equal knowledge
// makes equal lists, whose length depends on the cluster's size and not on its age.
type Incarnations []Incarnation

// search returns the index of the first item that reaches node.
func (list Incarnations) search(node NodeID) int {
	return sort.Search(len(list), func(i int) bool { return list[i].Node >= node })
}

// Of returns the number that the list has for node.
func (list Incarnations) Of(node NodeID) uint64 {
	if i := list.search(node); i < len(list) && list[i].first() <= node {
		return list[i].Number
	}
	return 0
}

// With returns the list with x in it, and reports whether x was news.
func (list Incarnations) With(x Incarnation) (_ Incarnations, news bool) {
	i := list.search(x.Node)
	if x.Number == 0 || i < len(list) && list[i].first() <= x.first() && list[i].Number >= x.Number {
		return list, false
	}
	var others Incarnations
	for _, old := range list {
		overlaps := old.first() <= x.Node && x.first() <= old.Node
		touches := old.Number == Removed && x.Number == Removed && (old.first() == x.Node+1 || x.first() == old.Node+1)
		if overlaps || touches {
			first, last := min(old.first(), x.first()), max(old.Node, x.Node)
			x.Node, x.Below = last, last-first
		} else {
			others = append(others, old)
		}
	}
	return slices.Insert(others, others.search(x.Node), x), true
}

// Digest returns a hash that stands for the list. It is zero if the list is empty.
func (list Incarnations) Digest() uint64 {
	if len(list) == 0 {
		return 0
	}
	var b []byte
	for _, x := range list {
		b = binary.LittleEndian.AppendUint64(b, uint64(x.Node)<<32|uint64(x.Below))
		b = binary.LittleEndian.AppendUint64(b, x.Number)
	}
	return xxh3.Hash(b)
}

// Incarnations returns those of m's nodes, and of the nodes that it has had.
func (m *Map) Incarnations() (list Incarnations) {
	var last NodeID
	removedUpTo := func(id NodeID) {
		if id > last {
			list = append(list, Incarnation{Node: id, Number: Removed, Below: id - last - 1})
		}
	}
	for _, n := range m.Nodes {
		removedUpTo(min(n.ID-1, m.LastNode))
		if n.Incarnation != 0 {
			list = append(list, Incarnation{Node: n.ID, Number: n.Incarnation})
		}
		last = n.ID
	}
	removedUpTo(m.LastNode)
	return list
}
