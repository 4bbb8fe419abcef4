package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

const (
	transferWindow = 8  // chunks on their way to one replica
	leisure        = 20 // how many times slower a snapshot goes when nothing depends on it
	maxDoublings   = 5  // of the wait between snapshots that an unfit replica does not take
)

// A transfer streams a snapshot from a leader's memory to a replica.
type transfer struct {
	source  *kv.Snapshot
	next    message.Chunk   // all but the data of the chunk to send next
	unacked []message.Chunk // kept to be sent again
	heard   time.Duration
	resent  time.Duration
	over    bool
}

func (r *Replica) startTransfer(to cluster.ReplicaID) {
	l := r.lead
	if l == nil || slices.ContainsFunc(l.transfers, func(t *transfer) bool { return t.next.Meta.Replica == to }) {
		return
	}
	// A disk that is in trouble may take a snapshot all the same, but one that has failed never will.
	if p := l.peer(to); !p.unfit {
		p.failures = 0
	} else if r.w.Now.Running < p.spared {
		r.raft().ReportSnapshot(uint64(to), raft.SnapshotFailure)
		return
	}
	r.w.Mark("snapshot.sent")
	l.transfers = append(l.transfers, &transfer{
		source: r.kv.Snapshot(), heard: r.w.Now.Running, resent: r.w.Now.Running,
		next: message.Chunk{Transfer: r.w.Nonce(), From: r.id, Term: r.state.Term, Meta: r.snapshotMeta(to)},
	})
}

// sendSnapshots sends each transfer's next chunk, if its window and the node's allowance permit.
func (r *Replica) sendSnapshots() (more bool) {
	for _, t := range r.lead.transfers {
		starved := t.next.Seq > 0 && r.w.Since(t.resent) >= 10*r.w.ElectionTimeout // the receiver would soon give up
		if t.next.Last || len(t.unacked) >= transferWindow || r.w.Allowance <= 0 && !starved {
			continue
		}
		chunk := t.next
		chunk.Data, chunk.Last = t.source.Next(make([]byte, 0, r.w.ChunkSize))
		if len(t.unacked) == 0 {
			t.heard, t.resent = r.w.Now.Running, r.w.Now.Running
		}
		t.next.Seq, t.next.Last, t.unacked = chunk.Seq+1, chunk.Last, append(t.unacked, chunk)
		r.sendChunk(&chunk)
		more = true
	}
	return more
}

func (r *Replica) sendChunk(chunk *message.Chunk) {
	cost := len(chunk.Data)
	// A group that is mending a voter is at risk, and one whose log is piling up
	// must finish. Any other move can afford to leave the disks to the writes.
	if !r.members.IsVoter(chunk.Meta.Replica) && r.log.bytes < r.logBudget() {
		cost *= leisure
	}
	r.w.Allowance -= cost
	r.send(r.nodeOf(chunk.Meta.Replica), chunk)
}

func (r *Replica) receiveChunkAck(ack *message.ChunkAck) {
	if r.lead == nil {
		return
	}
	for _, t := range r.lead.transfers {
		if t.next.Transfer != ack.Transfer {
			continue
		}
		// A receiver that has started over wants chunks that are gone. Let it time out.
		if !ack.Done && ack.Next < t.next.Seq-uint64(len(t.unacked)) {
			continue
		}
		for t.heard = r.w.Now.Running; len(t.unacked) > 0 && t.unacked[0].Seq < ack.Next; {
			t.unacked, t.resent = slices.Delete(t.unacked, 0, 1), r.w.Now.Running
		}
		if ack.Done {
			r.endTransfer(t, raft.SnapshotFinish)
		}
	}
	r.sweepTransfers()
}

func (r *Replica) tickTransfers() {
	for _, t := range r.lead.transfers {
		_, member := r.members.ByID(t.next.Meta.Replica)
		waiting := len(t.unacked) > 0 || t.next.Last
		switch {
		case !member || waiting && r.w.Since(t.heard) >= 5*r.w.ElectionTimeout:
			r.w.Mark("snapshot.abandoned")
			r.endTransfer(t, raft.SnapshotFailure)
			p := r.lead.peer(t.next.Meta.Replica)
			p.spared = r.w.Now.Running + 10*r.w.ElectionTimeout<<min(p.failures, maxDoublings)
			p.failures++
		case len(t.unacked) > 0 && r.w.Since(t.resent) >= 2*r.w.ElectionTimeout:
			t.resent = r.w.Now.Running
			for i := range t.unacked {
				r.sendChunk(&t.unacked[i])
			}
		case t.next.Last && len(t.unacked) == 0 && r.w.Since(t.resent) >= r.w.ElectionTimeout/2:
			// The word that it is done may have been lost. A chunk without data asks for it again.
			t.resent = r.w.Now.Running
			r.sendChunk(new(t.next))
		}
	}
	r.sweepTransfers()
}

func (r *Replica) endTransfer(t *transfer, status raft.SnapshotStatus) {
	t.source.Close()
	t.over = true
	r.raft().ReportSnapshot(uint64(t.next.Meta.Replica), status)
}

func (r *Replica) sweepTransfers() {
	r.lead.transfers = slices.DeleteFunc(r.lead.transfers, func(t *transfer) bool { return t.over })
}
