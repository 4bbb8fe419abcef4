// Package catchup moves a replica's state in chunks. A [Sender] gives a replica that is behind the entries,
// or the snapshot, that it lacks. A [Receiver] fetches them, and a [Saver] writes a replica's own snapshots.
package catchup

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/machine"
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

// A Log is the entries that a replica keeps in memory.
type Log interface {
	Base() uint64  // the index before the first
	Appended() int // bytes, ever
	Entries(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error)
}

// A Source is all that a Sender may see of its replica.
type Source struct {
	*machine.Machine
	Log       Log
	LogBudget int    // bytes
	Leads     uint64 // the term that the replica leads, or 0
	LogOnly   bool   // its state must not be copied
}

// A Sender serves the fetches that come to one replica.
type Sender struct {
	w         *world.World
	send      func(cluster.NodeID, message.Body)
	transfers []*transfer
}

// NewSender returns a Sender that speaks through send.
func NewSender(w *world.World, send func(cluster.NodeID, message.Body)) Sender {
	return Sender{w: w, send: send}
}

// Active reports whether any transfer is under way.
func (s *Sender) Active() bool { return len(s.transfers) > 0 }

// Close ends every transfer.
func (s *Sender) Close() { s.endTransfers(func(*transfer) bool { return true }) }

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

// Fetch begins the transfer that f asks for, or refuses.
func (s *Sender) Fetch(src Source, from cluster.NodeID, f *message.Fetch) {
	for _, t := range s.transfers {
		if t.next.Request == f.Request {
			t.heard = s.w.Now.Running
			return
		}
	}
	s.endTransfers(func(t *transfer) bool { return t.next.Meta.Replica == f.From })
	t := &transfer{
		to: from, term: f.Term, window: newWindow(), urgent: f.Urgent, heard: s.w.Now.Running, logged: src.Log.Appended(),
		next: message.Chunk{Request: f.Request, Transfer: s.w.Nonce(), Meta: src.SnapshotMeta(f.From)},
	}
	switch {
	case !s.canServe(src, f), src.LogOnly && f.After < src.Log.Base():
		s.refuse(t)
		return
	case f.After >= src.Log.Base():
		s.w.Mark("catch-up.entries")
		t.next.Form, t.next.Meta.Index, t.next.Meta.Members = message.Entries, f.After, cluster.Members{}
	case f.BaseIndex != 0:
		s.w.Mark("snapshot.sent")
		s.w.Mark("catch-up.difference")
		t.next.Form, t.source = message.Difference, src.KV.Snapshot()
		t.differ, t.buf = kv.NewDiffer(kv.Base{Index: f.BaseIndex, Version: f.BaseVersion}), make([]byte, 0, s.w.ChunkSize)
	default:
		s.w.Mark("snapshot.sent")
		t.next.Form, t.source = message.Snapshot, src.KV.Snapshot()
	}
	if src.Leads == 0 {
		s.w.Mark("catch-up.from-follower")
	}
	s.transfers = append(s.transfers, t)
}

// canServe reports whether this replica has something for f that keeps the invariant.
// A log that holds an entry of a term agrees with that term's leader up to there.
func (s *Sender) canServe(src Source, f *message.Fetch) bool {
	_, member := src.Members.ByID(f.From) // Raft takes no snapshot that leaves the receiver out
	leads := src.Leads != 0 && src.Leads == f.Term
	return member && src.Applied.Index >= f.After && (leads || src.Applied.Term == f.Term)
}

func (s *Sender) refuse(t *transfer) {
	s.w.Mark("catch-up.refused")
	s.send(t.to, &message.Chunk{Request: t.next.Request, Form: message.Refusal, Meta: t.next.Meta})
}

// Flush sends each transfer's next chunk, if its window permits.
func (s *Sender) Flush(src Source) (more bool) {
	s.endTransfers(func(t *transfer) bool {
		lost := !t.next.Last && !s.hasContent(src, t)
		if lost {
			s.refuse(t)
		}
		return lost
	})
	for _, t := range s.transfers {
		again := t.cursor < t.next.Seq
		due := again || !t.next.Last && len(t.inFlight) < s.windowOf(src, t)
		t.held = due && !s.laneHasRoom(t)
		if t.held || !due {
			continue
		}
		if t.received == t.cursor {
			t.advanced = s.w.Now.Running
		}
		if !again {
			chunk := s.nextChunk(src, t)
			t.next.Seq, t.next.Last = chunk.Seq+1, chunk.Last
			t.inFlight = append(t.inFlight, sentChunk{chunk, s.w.Now.Running})
		}
		s.send(t.to, &t.inFlight[t.cursor-t.inFlight[0].Seq].Chunk)
		t.cursor, t.departure = t.cursor+1, world.Departure{}
		more = true
	}
	return more
}

func (s *Sender) laneHasRoom(t *transfer) bool {
	waiting := s.w.Backlog(message.Direct(t.to), message.Bulk).Waiting
	return waiting < maxBulkBacklog || waiting < 2*maxBulkBacklog && t.received == t.cursor
}

// Held reports whether a chunk waits for room in its lane.
func (s *Sender) Held() bool {
	return slices.ContainsFunc(s.transfers, func(t *transfer) bool { return t.held })
}

// hasContent reports whether the state that t copies is still there, or the log is
// and holds nothing of a later term.
func (s *Sender) hasContent(src Source, t *transfer) bool {
	if t.source != nil {
		return !t.source.Closed()
	}
	return t.next.Meta.Index >= src.Log.Base() && src.Applied.Term <= t.term
}

// windowOf returns how many chunks t may have on their way. A snapshot must finish
// while the log still has the entries that follow it.
func (s *Sender) windowOf(src Source, t *transfer) int {
	if t.urgent || t.source != nil && src.Log.Appended()-t.logged > src.LogBudget {
		return maxWindow
	}
	return t.window.chunks()
}

func (s *Sender) nextChunk(src Source, t *transfer) message.Chunk {
	chunk := t.next
	switch chunk.Form {
	case message.Snapshot:
		chunk.Data, chunk.Last = t.source.Next(make([]byte, 0, s.w.ChunkSize))
	case message.Difference:
		var whole []byte
		whole, chunk.Last = t.source.Next(t.buf)
		chunk.Data = t.differ.Diff(nil, whole)
	default:
		// It carries as much more as the log has grown since the last, so the receiver gains at any load.
		limit := min(s.w.ChunkSize+src.Log.Appended()-t.logged, maxChunkGrowth*s.w.ChunkSize)
		chunk.Entries, _ = src.Log.Entries(chunk.Meta.Index+1, src.Applied.Index+1, uint64(limit))
		t.next.Meta.Index += uint64(len(chunk.Entries))
		t.logged, chunk.Last = src.Log.Appended(), t.next.Meta.Index == src.Applied.Index
	}
	return chunk
}

// Ack takes a receiver's acknowledgement.
func (s *Sender) Ack(ack *message.ChunkAck) {
	s.endTransfers(func(t *transfer) bool { return t.next.Transfer == ack.Transfer && ack.Done })
	for _, t := range s.transfers {
		if t.next.Transfer != ack.Transfer || ack.Received > t.next.Seq || ack.Taken > ack.Received {
			continue
		}
		t.heard, t.urgent = s.w.Now.Running, ack.Urgent
		if ack.Received > t.received {
			t.received, t.advanced, t.cursor = ack.Received, s.w.Now.Running, max(t.cursor, ack.Received)
		}
		for len(t.inFlight) > 0 && t.inFlight[0].Seq < ack.Taken {
			t.window.observe(s.w.Since(t.inFlight[0].sent))
			t.inFlight = slices.Delete(t.inFlight, 0, 1)
		}
	}
}

// Tick runs the timers. On a heartbeat it tells receivers that their chunks wait.
func (s *Sender) Tick(heartbeat bool) {
	s.endTransfers(func(t *transfer) bool { return s.w.Since(t.heard) >= 5*s.w.ElectionTimeout })
	for _, t := range s.transfers {
		inLane := t.received < t.cursor && s.w.Waits(&t.departure, message.Direct(t.to), message.Bulk)
		if inLane {
			t.advanced = s.w.Now.Running // nothing is lost that has yet to leave
		}
		if (inLane || t.held) && heartbeat {
			s.w.Mark("catch-up.waits-for-lane")
			s.send(t.to, &message.ChunksWait{Request: t.next.Request})
		}
		if s.w.Since(t.advanced) >= 2*s.w.ElectionTimeout {
			t.cursor = t.received
		}
	}
}

func (s *Sender) endTransfers(over func(*transfer) bool) {
	s.transfers = slices.DeleteFunc(s.transfers, func(t *transfer) bool {
		ends := over(t)
		if ends && t.source != nil {
			t.source.Close()
		}
		return ends
	})
}
