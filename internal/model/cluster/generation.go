package cluster

// A Generation names one history of a group. It is zero until a recovery accepts loss, and
// only the placement group raises it. Such a recovery first commits an odd generation, in which
// nothing runs. Once all of its new replicas are on their disks, it commits the next number.
//
// It is also a log index, above those of every earlier history and below those of its own.
// So a replica's ID says whether the replica is of an earlier generation.
type Generation uint64

// Unfinished reports whether a recovery has ended the group's last history, and has not published the next.
func (g Generation) Unfinished() bool { return g%2 == 1 }

// Ended reports whether the replica is of an earlier generation.
func (g Generation) Ended(id ReplicaID) bool { return uint64(id) < uint64(g) }

// Runs reports whether the replica may run on a node that knows of no later generation.
func (g Generation) Runs(id ReplicaID) bool { return !g.Unfinished() && !g.Ended(id) }

// Founders returns the first membership of a finished generation. Its epoch is also the index at which the log starts.
func (g Generation) Founders(nodes []NodeID) Members {
	m := Founders(nodes)
	m.Epoch += uint64(g)
	for i := range m.List {
		m.List[i].Replica += ReplicaID(g)
	}
	return m
}

// A Recovery is a map's record of a group's last recovery that accepted loss.
type Recovery struct {
	// Began is the generation of the first attempt. While the recovery is unfinished, no replica above it has run.
	Began Generation `json:"began"`

	Time   int64  `json:"time"`             // the group's time resumes no lower, in Unix milliseconds
	Source NodeID `json:"source,omitempty"` // once finished: whose copy the group started from
	Index  uint64 `json:"index,omitempty"`  // and the last entry in that copy
}
