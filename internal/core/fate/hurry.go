package fate

import (
	"cmp"
	"slices"

	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/command"
)

// A proposal whose verdict is due waits behind no other work. It goes to the front of the ledger, and
// its cancellation goes in its place if it might be much work itself, or the log has no time for its bytes.
// Origins say which are due, and when.
// Those are always the first of their stream, so each stream keeps its order.
// See journal/bugs/history-9-verdicts-waited-behind-scripts.md.

// worthCancelling is the size above which a write takes much more of the log than its cancellation.
const worthCancelling = 128

// noteDue takes in what f says of the proposals of s that will be due.
func (l *Ledger) noteDue(s *stream, f *message.Forward) {
	if f.Due == 0 {
		return
	}
	if at := l.w.Now.Running + f.DueIn; s.due == 0 || at < s.dueAt {
		s.dueAt = at
	}
	s.due, l.caughtUntil = max(s.due, f.Due), l.w.Now.Running+l.w.ElectionTimeout
	if !slices.Contains(l.pressed, s) {
		l.pressed = append(l.pressed, s)
	}
}

// hurry brings the proposals that are due to the front, if there is a queue.
// What has only waited for the leader to become ready is none.
func (l *Ledger) hurry() {
	l.ready = cmp.Or(l.ready, l.w.Now.Running)
	allDue := l.settling() && l.after(10) <= l.w.Now.Running // a large forward is long on its way
	isDue := func(s *stream) bool { return allDue || s.dueAt <= l.w.Now.Running }
	if !slices.ContainsFunc(l.pressed, isDue) {
		return
	}
	first := l.proposed
	for first < len(l.batches) && l.batches[first].hurried {
		first++
	}
	if first < len(l.batches) && l.w.Since(max(l.batches[first].taken, l.ready)) < l.w.ElectionTimeout/16 {
		return
	}
	var front, back []*Batch
	room := l.roomInTime()
	for _, b := range l.batches[first:] {
		due, rest := l.divide(b, &room, func(c claim) bool { return c.Serial <= c.stream.due && isDue(c.stream) })
		if due != nil {
			front = append(front, due)
		}
		if rest != nil {
			back = append(back, rest)
		}
	}
	l.batches = slices.Concat(l.batches[:first], front, back)
	l.pressed = slices.DeleteFunc(l.pressed, isDue)
}

// divide returns two batches in place of b. One that would be empty is nil. The writes that are due use up room, in bytes.
func (l *Ledger) divide(b *Batch, room *int, isDue func(claim) bool) (due, rest *Batch) {
	if b.Change || !slices.ContainsFunc(b.claims, isDue) {
		return nil, b
	}
	l.w.Mark("forward.hurried")
	due = &Batch{Entry: machine.NewEntry(nil, l.term), taken: b.taken, hurried: true}
	rest = &Batch{Entry: machine.NewEntry(nil, l.term), taken: b.taken, transcripts: b.transcripts}
	claims := b.claims
	for id, w := range b.Entry.Writes() {
		to := rest
		if isDue(claims[0]) {
			to = due
		}
		if to == due && (mayBeHeavy(w) || len(w) > max(*room, worthCancelling)) {
			l.w.Mark("forward.cancelled")
			w = w.Cancellation()
		}
		if to == due {
			*room -= machine.WriteOverhead + len(w)
		}
		to.Entry, to.claims, claims = to.Entry.With(id, w), append(to.claims, claims[0]), claims[1:]
		to.size += machine.WriteOverhead + len(w)
	}
	l.bytes += due.size + rest.size - b.size
	if len(rest.claims) == 0 {
		due.transcripts, rest = b.transcripts, nil
	}
	return due, rest
}

// mayBeHeavy reports whether w could be as much work as copying the largest value. Any script could.
func mayBeHeavy(w command.Write) bool {
	if w.Kind() == command.Sequence {
		for _, part := range w.Parts() {
			if part.Write != nil && mayBeHeavy(part.Write) {
				return true
			}
		}
		return false
	}
	return eval.UnforeseenWork(w) >= command.MaxValue
}
