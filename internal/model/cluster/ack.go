package cluster

import (
	"cmp"
	"slices"
)

// An Ack records that a replica has acknowledged the committed entries up to
// Index. If its log is ever shorter than that, its disk has lost data.
type Ack struct {
	Replica ReplicaID `json:"replica"`
	Index   uint64    `json:"index"`
}

// Acks holds one Ack for each of some replicas. It is a value: it is never modified in place.
type Acks []Ack

// Of returns the index that id is known to have acknowledged, or 0.
func (acks Acks) Of(id ReplicaID) uint64 {
	for _, a := range acks {
		if a.Replica == id {
			return a.Index
		}
	}
	return 0
}

// Settled returns the index that all have acknowledged, or 0 if there are none.
func (acks Acks) Settled() uint64 {
	if len(acks) == 0 {
		return 0
	}
	return slices.MinFunc(acks, func(a, b Ack) int { return cmp.Compare(a.Index, b.Index) }).Index
}

// Merged returns the higher of the two records for each of members.
func (acks Acks) Merged(other Acks, members Members) Acks {
	merged := make(Acks, len(members.List))
	for i, m := range members.List {
		merged[i] = Ack{m.Replica, max(acks.Of(m.Replica), other.Of(m.Replica))}
	}
	return merged
}
