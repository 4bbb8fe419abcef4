package relay

import (
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// A line is one connection's unfinished requests for one slot. Package settle retries each request by
// itself, so two that overlap may change places. A line therefore has one batch out at a time,
// and what comes meanwhile forms the next.
//
// Invariants:
//  1. The batch is a copy of the front of the queue.
//  2. Only the goroutine that has begun the line, or has just finished its batch, touches anything but the queue.
type line struct {
	table *lineTable
	key   lineKey
	queue []*request.Request
	first [1]*request.Request // the queue's memory, for most lines
	batch Batch

	most int // requests in the next batch

	committed bool // the last batch has, and its round is yet to be excused

	cutoff time.Duration // when a batch was last cancelled for lack of time; what had come by then has no more
	served bool          // the last batch met a leader, if only one that was too busy

	purge *purge // if it is set, the line is a piece of that, and sends cancellations in place of its writes
}

// newLine returns a line that is not in the table yet. The lock is held.
func (t *lineTable) newLine(up *Relay, key lineKey, g cluster.GroupID) (l *line) {
	if last := len(t.spare) - 1; last >= 0 {
		l, t.spare = t.spare[last], t.spare[:last]
	} else {
		l = new(line)
	}
	l.table, l.key, l.most, l.queue = t, key, MaxParts, l.first[:0]
	l.batch = Batch{up: up, line: l, group: g}
	l.batch.reqs = l.batch.first[:0]
	return l
}

// remove ends a line that is empty. The lock is held.
func (t *lineTable) remove(l *line) {
	delete(t.lines, l.key)
	if len(t.spare) < keptLines {
		*l = line{}
		t.spare = append(t.spare, l)
	}
}

// begin sends the first batch.
func (l *line) begin(now time.Duration) {
	l.table.mu.Lock()
	l.sendNext(now)
}

// sendNext sends the next batch. The table's lock is held, and it releases that.
func (l *line) sendNext(now time.Duration) {
	if l.refuseIfDown() || l.purgeDue(now) {
		return
	}
	b := &l.batch
	b.reqs = append(b.reqs[:0], l.queue[:together(l.queue, l.most)]...)
	l.table.mu.Unlock()

	switch from := timedFrom(b.reqs[0]); {
	case l.purge != nil: // it leaves no write in doubt, so it needs no grace
		b.deadline = from + b.up.Longest()
	case slices.ContainsFunc(b.reqs, isWrite):
		b.deadline = b.up.deadline(from, now)
	default:
		b.deadline = b.up.readDeadline(from, now)
	}
	if isFetch(b.reqs[0]) {
		b.deadline = b.up.fetchDeadline(b.reqs[0].Came, now)
		b.send(now, b.reqs[0], (*Batch).endFetch)
		return
	}
	if i := slices.IndexFunc(b.reqs, l.overdueAt(now)); i == 0 {
		b.reqs, b.deadline = b.reqs[:1], now
	} else if i > 0 {
		b.reqs = b.reqs[:i]
	}
	b.start(now)
}

// done is told that the batch has ended, and has finished its first n requests. Whatever
// stopped it there may stop the next one too, so that has a single request, and later ones grow again.
// But a write that followed several has most likely found their entry's room used up, and as many will fit again.
func (l *line) done(n int) {
	t := l.table
	t.mu.Lock()
	l.queue = l.queue[n:]
	if len(l.queue) == 0 {
		purge := l.purge
		t.remove(l)
		t.mu.Unlock()
		purge.endPiece()
		return
	}
	now := l.batch.up.Now()
	l.excuseRound(now)
	switch {
	case n >= len(l.batch.reqs):
		l.most = min(2*l.most, MaxParts)
	case n > 1 && isWrite(l.queue[0]):
		l.most = min(2*n, MaxParts)
	default:
		l.most = 1
	}
	l.sendNext(now)
}

// timedFrom returns when r's timeout began, as if the rounds that were served before it had taken no time.
func timedFrom(r *request.Request) time.Duration { return r.Came + r.Queued }

// excuseRound takes the last round off the time that the queue has waited, if it was served: a queue is
// no evidence of a fault. What it took beyond half a lease may have been one. The table's lock is held.
func (l *line) excuseRound(now time.Duration) {
	if !l.committed {
		return
	}
	l.committed = false
	for _, r := range l.queue {
		r.Queued += min(now-max(l.batch.sent, r.Came), lease.Bound/2)
	}
}

// skipFromWrite hands the first write in the queue, and all behind it, back to the pipeline, which will
// submit them again in their turn. The batch has only reads, so they are the rest of a sequence.
func (l *line) skipFromWrite() {
	var skipped []*request.Request
	l.table.mu.Lock()
	sent := len(l.batch.reqs) // some of those are the pipeline's again
	if i := slices.IndexFunc(l.queue[sent:], isWrite); i >= 0 {
		l.queue, skipped = slices.Clip(l.queue[:sent+i]), l.queue[sent+i:]
	}
	l.table.mu.Unlock()
	for _, r := range skipped {
		r.Skipped = true
		r.Owner.Finished(r)
	}
}

func isWrite(r *request.Request) bool { return r.Kind == request.Write }

func hasID(r *request.Request) bool { return !r.ID.IsZero() }

// The limits of a batch of several requests.
const (
	MaxParts      = 1024
	maxWriteBytes = 1 << 20
	maxQueryBytes = command.MaxSteps // so they have no more keys than one query may
)

// together returns how many requests at the front of queue can form a batch: from one up to most.
func together(queue []*request.Request, most int) int {
	if len(queue) == 1 {
		return 1
	}
	n, writes, queries := 0, 0, 0
	for _, r := range queue[:min(most, len(queue))] {
		writes, queries = writes+len(r.Write), queries+len(r.Query)
		canBePart := r.Kind == request.Read && !isJoined(r) || r.Kind == request.Write && r.Since == 0 && r.Write.CanBePart()
		canBePart = canBePart && r.FailFast == queue[0].FailFast && r.Term == queue[0].Term // they share one attempt
		if !canBePart || writes > maxWriteBytes || queries > maxQueryBytes {
			break
		}
		n++
	}
	return max(n, 1)
}
