package replica

import (
	"maps"
	"time"

	"github.com/tallyhoe/verdict/internal/core/reply"
)

// queuedBatches holds when each batch of reads in the queue was added. Most often there are one or two,
// which are kept in place, since a map would miss the cache several times for each. The zero value is empty.
type queuedBatches struct {
	few  [2]queuedBatch
	more map[reply.BatchID]time.Duration
}

type queuedBatch struct {
	id    reply.BatchID
	added time.Duration
	used  bool
}

func (q *queuedBatches) find(id reply.BatchID) *queuedBatch {
	for i := range q.few {
		if b := &q.few[i]; b.used && b.id == id {
			return b
		}
	}
	return nil
}

func (q *queuedBatches) has(id reply.BatchID) bool {
	_, inMap := q.more[id]
	return inMap || q.find(id) != nil
}

// add takes a batch that q does not have.
func (q *queuedBatches) add(id reply.BatchID, now time.Duration) {
	for i := range q.few {
		if !q.few[i].used {
			q.few[i] = queuedBatch{id, now, true}
			return
		}
	}
	if q.more == nil {
		q.more = map[reply.BatchID]time.Duration{}
	}
	q.more[id] = now
}

func (q *queuedBatches) remove(id reply.BatchID) {
	if b := q.find(id); b != nil {
		b.used = false
	} else {
		delete(q.more, id)
	}
}

// expire drops the batches that were added before t.
func (q *queuedBatches) expire(t time.Duration) {
	for i := range q.few {
		q.few[i].used = q.few[i].used && q.few[i].added >= t
	}
	maps.DeleteFunc(q.more, func(_ reply.BatchID, added time.Duration) bool { return added < t })
}
