package cluster

import "slices"

// An Incarnation says which data folder of a node holds a replica. A node's
// first folder has number 0, and each empty one that takes its place has a higher
// number. A process with a lower number has been replaced, though it may still run.
type Incarnation struct {
	Replica ReplicaID
	Node    NodeID
	Number  uint64
}

// Incarnations lists the highest known number for each node, as one
// group has heard it, and leaves out zeros. It is a value: it is never modified in place.
type Incarnations []Incarnation

// Of returns the highest number that the list has for node.
func (list Incarnations) Of(node NodeID) (number uint64) {
	for _, x := range list {
		if x.Node == node {
			number = max(number, x.Number)
		}
	}
	return number
}

// With returns the list with x in it, and reports whether x was news.
func (list Incarnations) With(x Incarnation) (_ Incarnations, news bool) {
	if x.Number <= list.Of(x.Node) {
		return list, false
	}
	others := slices.DeleteFunc(slices.Clone(list), func(old Incarnation) bool { return old.Node == x.Node })
	return append(others, x), true
}
