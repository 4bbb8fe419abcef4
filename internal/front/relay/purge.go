package relay

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// A line may hold more rounds of writes than fit between an election and their verdicts, or into their timeout. The proxy
// cannot call those not applied, since others may have sent their IDs. So it cancels them, and all in one round, since
// cancellations have no order to keep. See journal/208-a-deadline-in-every-queue.md.

// A purge cancels the first n writes of a line. The line waits for it, or a later read could miss a write that proves to have committed.
type purge struct {
	line   *line
	n      int
	pieces atomic.Int32 // that are unfinished
}

// purgeDue begins a purge if that is due, and reports whether it did. The table's lock is held, and if so it releases that.
func (l *line) purgeDue(now time.Duration) bool {
	if l.purge != nil || !canBePurged(l.queue[0]) || l.batch.up.Level().Old() { // its nodes would refuse a purge
		return false
	}
	n := max(l.caughtAndDue(now), l.outOfTime(now))
	if n == 0 {
		return false
	}
	p := &purge{line: l, n: n}
	var pieces []*line
	for rest := l.queue[:n]; len(rest) > 0; {
		reqs := rest[:together(rest, MaxParts)]
		piece := l.table.newLine(l.batch.up, keyOf(reqs[0].Source, request.NoSlot), l.batch.group)
		piece.queue, piece.purge = slices.Clone(reqs), p
		pieces, rest = append(pieces, piece), rest[len(reqs):]
	}
	p.pieces.Store(int32(len(pieces)))
	l.table.mu.Unlock()
	for _, piece := range pieces {
		piece.begin(now)
	}
	return true
}

// caughtAndDue returns how many writes at the front must be cancelled now. That is so if they need more rounds
// than are left, and there is no time for both a further round and the purge. It goes by the line's last round.
func (l *line) caughtAndDue(now time.Duration) (n int) {
	b := &l.batch
	elected := b.up.Elected(b.group)
	if first := l.queue[0]; first.Came >= elected || first.Plain() && !isScript(first.Write) { // whose client has asked for no verdict
		return 0
	}
	timeout, round := max(b.up.ElectionTimeout(), ShortestTimeout), now-max(b.sent, elected)
	left := elected + timeout*7/4 - now // the news of the election has taken a while too
	overdue := isWrite(l.queue[0]) && scriptIsOverdue(l.queue[0].Write, now-elected, timeout)
	if !overdue && (b.sent == 0 || now-elected < timeout*3/4 || 2*round < left) {
		return 0
	}
	n = l.purgeable(func(r *request.Request) bool { return r.Came < elected })
	if n == 0 || !overdue && together(l.queue[:n], l.most) == n && round < left { // their own round takes no longer
		return 0
	}
	return n
}

// outOfTime returns how many writes at the front must be cancelled now, because the first would be refused while its group serves.
// They include those whose time ends soon after. Otherwise a steady overload would leave the line no round for anything else.
func (l *line) outOfTime(now time.Duration) int {
	up, first := l.batch.up, l.queue[0]
	if !l.served || first.Came >= l.cutoff && up.deadline(timedFrom(first), now) > now {
		return 0
	}
	soon := now + 2*up.grace(now) - up.Longest()
	return l.purgeable(func(r *request.Request) bool { return r.Came < l.cutoff || timedFrom(r) < soon })
}

// purgeable returns how many writes at the front are due, and can be cancelled.
func (l *line) purgeable(due func(*request.Request) bool) (n int) {
	for n < len(l.queue) && due(l.queue[n]) && canBePurged(l.queue[n]) {
		n++
	}
	return n
}

func canBePurged(r *request.Request) bool {
	return isWrite(r) && !r.ID.IsZero() && !r.FailFast && r.Since == 0 && r.Write.CanBePart() && r.Write.Kind() != command.Void
}

// endPiece does nothing if p is nil.
func (p *purge) endPiece() {
	if p != nil && p.pieces.Add(-1) == 0 {
		p.line.done(p.n)
	}
}

// payload returns what to send for the batch's requests.
func (b *Batch) payload() []*request.Request {
	if b.line.purge == nil {
		return b.reqs
	}
	cancellations := make([]*request.Request, len(b.reqs))
	for i, r := range b.reqs {
		cancellations[i] = &request.Request{Kind: request.Write, Group: r.Group, ID: r.ID, Write: r.Write.Cancellation(), ResponseRoom: r.ResponseRoom}
	}
	return cancellations
}
