package cluster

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

// Merged returns the higher of the two records for each of members.
func (acks Acks) Merged(other Acks, members Members) Acks {
	merged := make(Acks, len(members.List))
	for i, m := range members.List {
		merged[i] = Ack{m.Replica, max(acks.Of(m.Replica), other.Of(m.Replica))}
	}
	return merged
}
