package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// An arrival is a snapshot coming in from a leader. Its chunks go to the disk
// and into a new state side by side, and Raft hears of it once both are whole.
type arrival struct {
	head   message.Chunk // the first, without its data
	sender cluster.NodeID
	heard  time.Duration

	inbox []*message.Chunk // received in order, and waiting for the disk
	taken uint64

	loader *kv.Loader
	writer disk.SnapshotWriter
	state  *kv.State // once the last chunk is in; the writer is then committed
}

func (r *Replica) receiveChunk(from cluster.NodeID, chunk *message.Chunk) {
	if a := r.arrival; a == nil || a.head.Transfer != chunk.Transfer {
		if r.drain(); chunk.Meta.Index <= r.state.Commit {
			r.send(from, &message.ChunkAck{Transfer: chunk.Transfer, Done: true})
			return
		}
		if !r.beginArrival(from, chunk) {
			return
		}
	}
	a := r.arrival
	if a.heard = r.w.Now.Running; chunk.Seq == a.taken+uint64(len(a.inbox)) && a.state == nil && len(chunk.Data) > 0 {
		a.inbox = append(a.inbox, chunk)
	}
}

func (r *Replica) beginArrival(from cluster.NodeID, chunk *message.Chunk) bool {
	// A snapshot that is already committed to the disk must land first, or it could land last.
	landing := r.arrival != nil && r.arrival.state != nil || r.saving != nil && r.saving.source == nil
	if landing || chunk.Seq != 0 || chunk.Term < r.state.Term || chunk.Meta.Index < r.saved {
		return false
	}
	r.abortSave()
	r.abortArrival()
	r.arrival = &arrival{
		head: *chunk, sender: from,
		loader: kv.NewLoader(r.group, r.w.Memory, r.w.Rand.Uint64()), writer: r.w.Disk.BeginSnapshot(chunk.Meta),
	}
	r.arrival.head.Data = nil
	return true
}

// receiveSnapshot moves the arrival along, if there is one.
func (r *Replica) receiveSnapshot() (more bool) {
	a := r.arrival
	if a == nil {
		return false
	}
	done, err := a.writer.Done()
	switch {
	case done && err == nil:
		r.restore()
		return true
	case !done && len(a.inbox) > 0 && a.writer.Ready() && r.incarnationsDurable():
		err, more = a.take(), true
		r.ackChunks(false)
	}
	if err != nil {
		r.w.Log.Warn("cannot take the leader's snapshot; it will send another", "group", r.group, "error", err)
		r.abortArrival()
	}
	return more
}

func (a *arrival) take() (err error) {
	chunk := a.inbox[0]
	a.inbox, a.taken = a.inbox[1:], a.taken+1
	if err := a.loader.Load(chunk.Data); err != nil {
		return err
	}
	if a.writer.Write(chunk.Data); chunk.Last {
		if a.state, err = a.loader.Finish(); err == nil {
			a.writer.Commit()
		}
	}
	return err
}

func (r *Replica) ackChunks(done bool) {
	a := r.arrival
	r.send(a.sender, &message.ChunkAck{Transfer: a.head.Transfer, Next: a.taken, Done: done})
}

// restore offers the durable snapshot to Raft, which may by now have no use for it.
func (r *Replica) restore() {
	head := r.arrival.head
	r.saved = head.Meta.Index
	r.drain()
	at := message.EntryID{Term: head.Meta.Term, Index: head.Meta.Index}
	offer := &raftpb.Message{Snapshot: describeSnapshot(at, head.Meta.Members)}
	if head.Term >= r.state.Term {
		r.stepAs(head.From, head.Term, raftpb.MsgSnap, offer)
	} else if r.lead == nil {
		// The sender's term is over, but the disk will take no older snapshot now,
		// and the next leader may have no newer one.
		r.w.Mark("snapshot.outlived-term")
		r.stepAsLeader(raftpb.MsgSnap, offer)
	}
	r.drain()
	r.ackChunks(true)
	r.dropArrival()
}

// install replaces the replica's state with the arrival's, at Raft's bidding.
func (r *Replica) install() {
	r.w.Mark("snapshot.installed")
	a := r.arrival
	r.kv, a.state = a.state, r.kv
	r.members, r.applied = a.head.Meta.Members, message.EntryID{Term: a.head.Meta.Term, Index: a.head.Meta.Index}
	r.log.reset(r.applied)
	r.grant = grant{} // it spoke for another log
}

func (r *Replica) tickArrival() {
	switch a := r.arrival; {
	case a == nil:
	case a.state == nil && r.w.Since(a.heard) >= 25*r.w.ElectionTimeout:
		r.abortArrival()
	case r.ticks%heartbeatTicks == 0:
		r.ackChunks(false) // a slow disk is no reason to give up on us
	}
}

func (r *Replica) abortArrival() {
	if r.arrival != nil {
		r.arrival.writer.Abort()
		r.dropArrival()
	}
}

func (r *Replica) dropArrival() {
	if a := r.arrival; a.state != nil {
		a.state.Close()
	} else {
		a.loader.Close()
	}
	r.arrival = nil
}
