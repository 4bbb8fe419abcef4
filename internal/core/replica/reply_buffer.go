package replica

import (
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/command"
)

// A replyBuffer is memory for one reply of many megabytes. The reply must be copied from
// one state, and so in one turn. Most of that time would go on getting fresh pages from
// the system, so a task beside the host gets them first.
type replyBuffer struct {
	batchID // that asked for it
	name    uint64
	task    world.Task
	items   message.Pack  // the task's, until it is done
	busy    time.Duration // when the task was last seen at work
}

// hasBuffer reports whether there is memory for the reply to read. If not, it begins to get some.
func (r *Replica) hasBuffer(back message.Route, read *message.Read) bool {
	size := r.largestAnswer(read)
	if size <= maxWholeReply {
		return true
	}
	size += maxLocalReply // for the answers before it
	b := r.reads.buffer
	switch {
	case b != nil && !b.task.Done():
		return false
	case b != nil && cap(b.items) >= size:
		r.reads.reply.Items, r.reads.buffer = b.items, nil
		return true
	}
	b = &replyBuffer{batchID: batchID{back, read.Stream, read.Serial}, name: r.w.Nonce(), busy: r.w.Now.Running}
	b.task = r.w.Go(func() { b.items = r.w.Buffer(size + size/8) }) // the values may grow meanwhile
	r.reads.buffer = b
	return false
}

// largestAnswer returns a bound on the largest answer to one of read's queries, if that is over maxWholeReply.
func (r *Replica) largestAnswer(read *message.Read) (size int) {
	for query := range read.Queries.All() {
		if q := command.Query(query); mayBeHuge(q) {
			if values, answer := r.kv.Measure(q); values <= q.Limit() {
				size = max(size, answer)
			}
		}
	}
	return size
}

func mayBeHuge(q command.Query) bool { return q.HasKeys() && q.Limit() > maxWholeReply }

// tickBuffer drops a buffer that no batch has taken.
func (r *Replica) tickBuffer() {
	switch b := r.reads.buffer; {
	case b == nil:
	case !b.task.Done():
		b.busy = r.w.Now.Running
	case r.w.Since(b.busy) >= r.w.ElectionTimeout:
		r.reads.buffer = nil
	}
}
