package node

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/archive"
	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// Survey returns each replica's answer to an archiver.
func (n *Node) Survey(s archive.Survey) (holdings []archive.Holding) {
	n.eachDataReplica(func(_ cluster.GroupID, r *replica.Replica) { holdings = append(holdings, r.Surveyed(s)) })
	return holdings
}

// BeginCut is [replica.Replica.BeginCut] for each group. Unlike [Node.Pause], it keeps no state.
func (n *Node) BeginCut(pause time.Duration) Tails {
	tails := Tails{}
	n.eachDataReplica(func(g cluster.GroupID, r *replica.Replica) { tails[g] = r.BeginCut(pause) })
	return tails
}

// EndCut is [replica.Replica.EndCut] for each group.
func (n *Node) EndCut() Tails {
	tails := Tails{}
	n.eachDataReplica(func(g cluster.GroupID, r *replica.Replica) { tails[g] = r.EndCut() })
	return tails
}

// Runs copies the applied entries that follow those in after, until it has about so many bytes. No shard waits for the copying.
func (n *Node) Runs(after Tails, bytes int) (runs []archive.Run) {
	found := map[cluster.GroupID][]*raftpb.Entry{}
	n.eachDataReplica(func(g cluster.GroupID, r *replica.Replica) {
		if bytes <= 0 {
			return
		}
		for _, e := range r.AppliedAfter(after[g], bytes) {
			found[g], bytes = append(found[g], e), bytes-archive.EntryHead-len(e.Data)
		}
	})
	for g, entries := range found {
		runs = append(runs, archive.NewRun(g, after[g], entries))
	}
	return runs
}
