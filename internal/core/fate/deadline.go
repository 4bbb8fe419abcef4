package fate

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// Renew takes new deadlines, also for proposals that have yet to arrive. It keeps r's spans.
func (l *Ledger) Renew(from message.Route, r *message.Renewal, members cluster.Members) {
	if r.Term != l.term {
		return
	}
	s := l.stream(r.Stream)
	if len(r.Spans) > 0 {
		s.renewed = r.Spans
	}
	s.renewer, s.stamp = from, r.Stamp
	l.w.Wishes.Echoes = true
	l.tellClock(r.Stream, members)
}

// CorrectClocks answers each origin's last renewal again, if this node's clock has been moved on since.
// An idle origin would otherwise go by its old reading, and the deadlines of its next writes would have passed.
func (l *Ledger) CorrectClocks(members cluster.Members) {
	if l.w.Health.Missed()-l.missed < lease.Beat {
		return
	}
	l.missed = l.w.Health.Missed()
	for _, id := range slices.Sorted(maps.Keys(l.streams)) {
		if l.streams[id].renewer.To != 0 {
			l.w.Mark("lease.clock-corrected")
			l.tellClock(id, members)
		}
	}
}

func (l *Ledger) tellClock(stream uint64, members cluster.Members) {
	s := l.streams[stream]
	l.w.Send(l.group, s.renewer, &message.Renewed{
		Stream: stream, Term: l.term, Stamp: s.stamp,
		Clock: l.w.Now.Process, Elapsed: l.w.Now.Elapsed, Unanswered: l.w.Health.Unanswered(members),
	})
}

// late reports whether c has a deadline, and that has passed. Each
// deadline was true when it was sent, so it does no harm if renewals come out of order.
// None revives a write that came late: it may stand in for a lost forward, which its origin took to be waiting here.
func (c *claim) late(now time.Duration) bool {
	if c.deadline == 0 {
		return false
	}
	if c.deadline == message.Passed {
		return true
	}
	spans := c.stream.renewed
	i, _ := slices.BinarySearchFunc(spans, c.Serial, func(s message.Span, serial uint64) int { return cmp.Compare(s.Last, serial) })
	if i < len(spans) && spans[i].First <= c.Serial {
		return now > spans[i].Deadline
	}
	return now > c.deadline
}

// cancelLate replaces each late write in b with its cancellation. The log then has the
// answer for every copy of the write, also for one that an earlier leader has appended.
func (l *Ledger) cancelLate(b *Batch) {
	now := l.w.Now.Process
	if !slices.ContainsFunc(b.claims, func(c claim) bool { return c.late(now) }) {
		return
	}
	kept, claims := machine.NewEntry(nil, l.term), b.claims
	for id, write := range b.Entry.Writes() {
		if claims[0].late(now) {
			l.w.Mark("forward.late")
			write = command.NewVoid(outcome.Cancelled)
		}
		kept, claims = kept.With(id, write), claims[1:]
	}
	b.Entry = kept
}
