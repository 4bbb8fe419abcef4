package replica

import (
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

const (
	// maxChunkGrowth is how many times the usual size a chunk of entries may have.
	maxChunkGrowth = 16

	// While so many bytes wait in the bulk lane, a transfer holds its next chunk. The windows
	// of many transfers together would overflow the lane. One that has nothing on its way
	// may fill the lane twice as far, so that a short transfer need not wait for the long ones.
	maxBulkBacklog = 8 << 20
)

// A transfer is this replica's answer to a Fetch: the entries that the receiver
// lacks if the log has them, and otherwise a snapshot. Any member can be the source.
//
// Invariant: all that it carries is committed, and is in the log of the leader of
// the request's term. So the receiver may acknowledge it to that leader.
type transfer struct {
	to   cluster.NodeID
	term uint64        // the request's
	next message.Chunk // all but the content of the chunk to send next

	source *kv.Snapshot // nil for entries
	differ *kv.Differ   // nil unless the snapshot goes as a difference
	buf    []byte
	logged int // the log's total when the snapshot was opened, or at the last chunk of entries

	window   window
	urgent   bool
	inFlight []sentChunk // not yet taken by the receiver
	received uint64      // the chunks from here on may have to be sent again
	heard    time.Duration
	advanced time.Duration // when received last rose, or the wait for that began

	cursor    uint64          // the chunk to send next; below next.Seq if it is to be sent again
	held      bool            // that chunk waits for room in the lane
	departure world.Departure // of the chunk that was sent last
}

type sentChunk struct {
	message.Chunk
	sent time.Duration
}

func (r *Replica) receiveFetch(from cluster.NodeID, f *message.Fetch) {
	for _, t := range r.transfers {
		if t.next.Request == f.Request {
			t.heard = r.w.Now.Running
			return
		}
	}
	r.endTransfers(func(t *transfer) bool { return t.next.Meta.Replica == f.From })
	t := &transfer{
		to: from, term: f.Term, window: newWindow(), urgent: f.Urgent, heard: r.w.Now.Running, logged: r.log.total,
		next: message.Chunk{Request: f.Request, Transfer: r.w.Nonce(), Meta: r.snapshotMeta(f.From)},
	}
	switch {
	case !r.canServe(f):
		r.refuse(t)
		return
	case f.After >= r.log.base.Index:
		r.w.Mark("catch-up.entries")
		t.next.Form, t.next.Meta.Index, t.next.Meta.Members = message.Entries, f.After, cluster.Members{}
	case f.BaseIndex != 0:
		r.w.Mark("snapshot.sent")
		r.w.Mark("catch-up.difference")
		t.next.Form, t.source = message.Difference, r.kv.Snapshot()
		t.differ, t.buf = kv.NewDiffer(kv.Base{Index: f.BaseIndex, Version: f.BaseVersion}), make([]byte, 0, r.w.ChunkSize)
	default:
		r.w.Mark("snapshot.sent")
		t.next.Form, t.source = message.Snapshot, r.kv.Snapshot()
	}
	if r.lead == nil {
		r.w.Mark("catch-up.from-follower")
	}
	r.transfers = append(r.transfers, t)
}

// canServe reports whether this replica has something for f that keeps the invariant.
// A log that holds an entry of a term agrees with that term's leader up to there.
func (r *Replica) canServe(f *message.Fetch) bool {
	_, member := r.members.ByID(f.From) // Raft takes no snapshot that leaves the receiver out
	leads := r.lead != nil && r.state.Term == f.Term
	return member && r.applied.Index >= f.After && (leads || r.applied.Term == f.Term)
}

func (r *Replica) refuse(t *transfer) {
	r.w.Mark("catch-up.refused")
	r.send(t.to, &message.Chunk{Request: t.next.Request, Form: message.Refusal, Meta: t.next.Meta})
}

// sendChunks sends each transfer's next chunk, if its window permits.
func (r *Replica) sendChunks() (more bool) {
	r.endTransfers(func(t *transfer) bool {
		lost := !t.next.Last && !r.hasContent(t)
		if lost {
			r.refuse(t)
		}
		return lost
	})
	for _, t := range r.transfers {
		again := t.cursor < t.next.Seq
		due := again || !t.next.Last && len(t.inFlight) < r.windowOf(t)
		if t.held = due && !r.laneHasRoom(t); t.held || !due {
			continue
		}
		if t.received == t.cursor {
			t.advanced = r.w.Now.Running
		}
		if !again {
			chunk := r.nextChunk(t)
			t.next.Seq, t.next.Last = chunk.Seq+1, chunk.Last
			t.inFlight = append(t.inFlight, sentChunk{chunk, r.w.Now.Running})
		}
		r.send(t.to, &t.inFlight[t.cursor-t.inFlight[0].Seq].Chunk)
		t.cursor, t.departure = t.cursor+1, world.Departure{}
		more = true
	}
	return more
}

func (r *Replica) laneHasRoom(t *transfer) bool {
	waiting := r.w.Backlog(message.Direct(t.to), message.Bulk).Waiting
	return waiting < maxBulkBacklog || waiting < 2*maxBulkBacklog && t.received == t.cursor
}

func (r *Replica) anyTransferHeld() bool {
	return slices.ContainsFunc(r.transfers, func(t *transfer) bool { return t.held })
}

// hasContent reports whether the state that t copies is still there, or the log is
// and holds nothing of a later term.
func (r *Replica) hasContent(t *transfer) bool {
	if t.source != nil {
		return !t.source.Closed()
	}
	return t.next.Meta.Index >= r.log.base.Index && r.applied.Term <= t.term
}

// windowOf returns how many chunks t may have on their way. A snapshot must finish
// while the log still has the entries that follow it.
func (r *Replica) windowOf(t *transfer) int {
	if t.urgent || t.source != nil && r.log.total-t.logged > r.logBudget() {
		return maxWindow
	}
	return t.window.chunks()
}

func (r *Replica) nextChunk(t *transfer) message.Chunk {
	chunk := t.next
	switch chunk.Form {
	case message.Snapshot:
		chunk.Data, chunk.Last = t.source.Next(make([]byte, 0, r.w.ChunkSize))
	case message.Difference:
		var whole []byte
		whole, chunk.Last = t.source.Next(t.buf)
		chunk.Data = t.differ.Diff(nil, whole)
	default:
		// It carries as much more as the log has grown since the last, so the receiver gains at any load.
		limit := min(r.w.ChunkSize+r.log.total-t.logged, maxChunkGrowth*r.w.ChunkSize)
		chunk.Entries, _ = r.log.Entries(chunk.Meta.Index+1, r.applied.Index+1, uint64(limit))
		t.next.Meta.Index += uint64(len(chunk.Entries))
		t.logged, chunk.Last = r.log.total, t.next.Meta.Index == r.applied.Index
	}
	return chunk
}

func (r *Replica) receiveChunkAck(ack *message.ChunkAck) {
	r.endTransfers(func(t *transfer) bool { return t.next.Transfer == ack.Transfer && ack.Done })
	for _, t := range r.transfers {
		if t.next.Transfer != ack.Transfer || ack.Received > t.next.Seq || ack.Taken > ack.Received {
			continue
		}
		t.heard, t.urgent = r.w.Now.Running, ack.Urgent
		if ack.Received > t.received {
			t.received, t.advanced, t.cursor = ack.Received, r.w.Now.Running, max(t.cursor, ack.Received)
		}
		for len(t.inFlight) > 0 && t.inFlight[0].Seq < ack.Taken {
			t.window.observe(r.w.Since(t.inFlight[0].sent))
			t.inFlight = slices.Delete(t.inFlight, 0, 1)
		}
	}
}

func (r *Replica) tickTransfers() {
	r.endTransfers(func(t *transfer) bool { return r.w.Since(t.heard) >= 5*r.w.ElectionTimeout })
	for _, t := range r.transfers {
		inLane := t.received < t.cursor && r.w.Waits(&t.departure, message.Direct(t.to), message.Bulk)
		if inLane {
			t.advanced = r.w.Now.Running // nothing is lost that has yet to leave
		}
		if (inLane || t.held) && r.ticks%heartbeatTicks == 0 {
			r.w.Mark("catch-up.waits-for-lane")
			r.send(t.to, &message.ChunksWait{Request: t.next.Request})
		}
		if r.w.Since(t.advanced) >= 2*r.w.ElectionTimeout {
			t.cursor = t.received
		}
	}
}

func (r *Replica) endTransfers(over func(*transfer) bool) {
	r.transfers = slices.DeleteFunc(r.transfers, func(t *transfer) bool {
		ends := over(t)
		if ends && t.source != nil {
			t.source.Close()
		}
		return ends
	})
}
