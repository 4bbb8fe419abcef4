package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/command"
)

// This file sends large replies to reads. Such a reply is long on its way, so its origin
// asks again. It is only told to wait. And the largest leave in pieces, as the lane
// has room, so that they make no turn long and hold up no other message for long.

const (
	largeReplySize = 64 << 10

	maxWholeReply = 2 * maxReadReply // a larger one goes in pieces
	pieceSize     = 512 << 10

	// While so many bytes wait in the lane, a piece waits until the one before it has left.
	maxPieceBacklog = 2 << 20

	// While so many bytes have yet to be sent in pieces, batches that could add much to them wait.
	maxUnsentPieces = 2 * command.MaxReply
)

// A largeReply is one that is being sent, or was so lately that it may not have arrived.
type largeReply struct {
	batchID
	name  uint64
	index uint64

	items message.Pack // nil once the last message has been sent
	sent  int          // bytes of them

	departure world.Departure // of the latest message
	inLane    time.Duration   // when that was last seen in its lane
	made      time.Duration
}

// travels reports whether l can be seen to be on its way. After that its origin either has it, or should not wait for it.
// A relay's lane cannot be seen, and is taken to be as slow as this node's.
func (r *Replica) travels(l *largeReply) bool {
	if l.items != nil || r.w.Waits(&l.departure, l.back, message.Data) {
		return true
	}
	return l.back.Via != 0 && r.w.Since(l.inLane) < l.inLane-l.made
}

// anyRoute returns the key of id's large reply. An origin may change its route for a
// moment, and a second reply along that route would only compete with the first.
func (id batchID) anyRoute() batchID {
	id.back = message.Direct(id.back.To)
	return id
}

// sendReply sends reply to another node. It may take the items away.
func (r *Replica) sendReply(back message.Route, reply *message.ReadReply) {
	if len(reply.Items) < largeReplySize {
		r.w.Send(r.group, back, reply)
		return
	}
	l := &largeReply{batchID: batchID{back, reply.Stream, reply.Serial}, name: r.w.Nonce(), index: reply.Index, inLane: r.w.Now.Running}
	l.made = l.inLane
	r.reads.large[l.anyRoute()] = l
	if len(reply.Items) <= maxWholeReply {
		r.w.Send(r.group, back, reply)
		return
	}
	r.w.Mark("read.in-pieces")
	l.items, reply.Items = reply.Items, nil
	r.reads.unsent = append(r.reads.unsent, l)
}

// sendPieces sends the next piece of each reply, if its lane has room.
func (r *Replica) sendPieces() (more bool) {
	for _, l := range r.reads.unsent {
		full := r.w.Backlog(l.back, message.Data).Waiting >= maxPieceBacklog
		if full && r.w.Waits(&l.departure, l.back, message.Data) {
			continue
		}
		data := l.items[l.sent:min(l.sent+pieceSize, len(l.items))]
		r.w.Send(r.group, l.back, &message.ReadPiece{
			Stream: l.stream, Serial: l.serial, Reply: l.name, Offset: uint32(l.sent), Size: uint32(len(l.items)), Data: data,
		})
		l.sent, l.departure, l.inLane = l.sent+len(data), world.Departure{}, r.w.Now.Running
		if l.sent == len(l.items) {
			r.w.Send(r.group, l.back, &message.ReadReply{Stream: l.stream, Serial: l.serial, Index: l.index, Pieces: l.name})
			l.items = nil
		}
		more = true
	}
	r.reads.unsent = slices.DeleteFunc(r.reads.unsent, func(l *largeReply) bool { return l.items == nil })
	return more
}

// replyAhead returns an unsent reply that must leave before read is answered, or nil.
// An origin accepts replies only in order.
func (r *Replica) replyAhead(back message.Route, read *message.Read) *largeReply {
	bytes := 0
	for _, l := range r.reads.unsent {
		if l.back.To == back.To && l.stream == read.Stream {
			return l
		}
		bytes += len(l.items)
	}
	if bytes < maxUnsentPieces || back.To == r.w.Self {
		return nil
	}
	for query := range read.Queries.All() {
		if mayBeHuge(query) {
			return r.reads.unsent[0]
		}
	}
	return nil
}

// awaitedBy returns the name of the large reply, or of the buffer for one, that holds up a batch. It is 0 if none does.
func (r *Replica) awaitedBy(back message.Route, read *message.Read) uint64 {
	id := batchID{back, read.Stream, read.Serial}
	if l := r.reads.large[id.anyRoute()]; l != nil && r.travels(l) {
		return l.name
	}
	if l := r.replyAhead(back, read); l != nil {
		return l.name
	}
	if b := r.reads.buffer; b != nil && b.batchID == id {
		return b.name
	}
	return 0
}

// tickReplies forgets a reply one election timeout after it has left. If it is asked for after that, it was lost.
func (r *Replica) tickReplies() {
	maps.DeleteFunc(r.reads.large, func(_ batchID, l *largeReply) bool {
		if l.items != nil || r.w.Waits(&l.departure, l.back, message.Data) {
			l.inLane = r.w.Now.Running
		}
		return r.w.Since(l.inLane) >= r.w.ElectionTimeout
	})
}
