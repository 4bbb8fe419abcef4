package catchup

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A Follower is the replica for which a [Receiver] fetches. It is called only while that is behind.
type Follower interface {
	Status() Status

	// Drain acts on all that Raft has decided, so that the replica's state and status are exact.
	Drain()

	// Append appends and commits entries that follow the commit index, and returns the ticket of their write.
	Append(entries []*raftpb.Entry) disk.Ticket

	// Restore offers Raft a durable snapshot, which was asked for in term. If Raft wants it, the replica calls [Receiver.Exchange].
	Restore(meta disk.SnapshotMeta, term uint64)

	// Resume has the leader carry on from the end of the log.
	Resume()
}

// A Status is what a [Receiver] must know of its replica.
type Status struct {
	Leader     cluster.ReplicaID // 0 if there is none
	LeaderNode cluster.NodeID
	Leads      bool
	Candidate  bool // its votes may yet come

	Blank    bool // it counts as having no state
	Unfit    bool // its disk is in trouble, or its node is stopping
	Writes   int  // that wait for the disk
	MayStore bool // a snapshot may be committed to the disk
}
