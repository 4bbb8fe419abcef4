package relay

import (
	"cmp"
	"sync/atomic"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// To package settle a sequence is one write, which takes effect at most once. This file answers its parts.

func (b *Batch) endSequence(report Report, transcript []byte) {
	switch {
	case report.Status == outcome.NotApplied && report.Reason < outcome.Cancelled && b.reqs[0].FailFast && report.Rejected == nil:
		b.endAll(report, report.Outcome) // that was the one attempt of each
	case report.Status == outcome.NotApplied || report.Status == outcome.Ahead && report.Unapplied:
		// That is no answer for a part: it has a lease of its own, or an ID that others may have sent.
		b.line.done(0)
	case report.Status != outcome.Committed:
		b.endAll(report, outcome.Outcome{Status: outcome.Unknown})
	case len(transcript) == 0 && report.Result.N > 0: // as in the answer to FATE, which has little room
		now := b.up.Now()
		b.sequence, b.deadline = report.Outcome, max(b.deadline, now+b.up.grace(now))
		b.send(b.up.Now(), lookUp(report.ID, request.Sequence(b.reqs).ResponseRoom), (*Batch).answerParts)
	default:
		b.sequence = report.Outcome
		b.answerParts(report, transcript)
	}
}

// lookUp returns a request that gets the answer of a write that has committed. It is a cancellation that comes too late.
// It has no hash, so its answer is that of whatever command has the ID.
func lookUp(id outcome.ID, room int32) *request.Request {
	return &request.Request{Kind: request.Write, ID: id, Write: command.NewVoid(outcome.Cancelled), ResponseRoom: room}
}

// endAll gives one outcome to the parts of a sequence that has not committed, or is not known to have.
func (b *Batch) endAll(sequence Report, o outcome.Outcome) {
	for i, part := range b.reqs {
		if part.Kind == request.Read {
			b.finishRead(part, false)
			continue
		}
		id := cmp.Or(part.ID, command.PartID(sequence.ID, i))
		b.finishWrite(part, Report{ID: id, Outcome: o, Trouble: sequence.Trouble}, nil)
	}
	b.line.done(len(b.reqs))
}

// answerParts finishes the parts that a sequence has performed. Without a transcript, it recalls them.
func (b *Batch) answerParts(report Report, transcript []byte) {
	performed, rest := b.reqs[:b.sequence.Result.N], command.Transcript(transcript)
	for i, part := range performed {
		if part.Kind == request.Write {
			part.ID = cmp.Or(part.ID, command.PartID(report.ID, i))
		}
	}
	if len(rest) == 0 {
		b.recall(report.ID, performed)
		return
	}
	request.GiveResponses(performed, rest)
	for _, part := range performed {
		if part.Kind == request.Write {
			part.Outcome, rest = rest.CutOutcome()
			b.finish(part)
			continue
		}
		var items command.Items
		items, rest = rest.CutItems()
		b.finishRead(part, true, items)
	}
	b.line.done(len(performed))
}

// recall finishes the parts whose answers were lost with their transcript. The table of outcomes has the writes'. Those are
// all asked for at once, since a round for each would outlast the timeout. A read that was made again could show a later write, so it is refused.
func (b *Batch) recall(sequence outcome.ID, parts []*request.Request) {
	reports := make([]Report, len(parts))
	var left atomic.Int32
	left.Store(1) // for this function
	answered := func() {
		if left.Add(-1) > 0 {
			return
		}
		for i, part := range parts {
			if isWrite(part) {
				b.finishWrite(part, reports[i], nil)
			} else {
				b.finishRead(part, false)
			}
		}
		b.line.done(len(parts))
	}
	now := b.up.Now()
	for i, part := range parts {
		if !isWrite(part) {
			continue
		}
		left.Add(1)
		question := &Batch{up: b.up, line: new(line), group: b.group, deadline: b.up.deadline(timedFrom(parts[0]), now)}
		var end step = func(_ *Batch, report Report, _ []byte) {
			report.Rejected, report.Unexecuted = nil, false // they are not about the write
			reports[i] = report
			answered()
		}
		if part.ID != command.PartID(sequence, i) {
			end = confirm(part, end)
		}
		question.send(now, lookUp(part.ID, 0), end)
	}
	answered()
}

// confirm returns the step after a lookUp of a client's ID. Only the write itself can show that what has
// committed is not another command. It is not sent before that is known, since it could then run out of its turn.
func confirm(write *request.Request, then step) step {
	return func(b *Batch, report Report, body []byte) {
		if report.Status != outcome.Committed {
			then(b, report, body)
			return
		}
		now := b.up.Now()
		b.deadline = max(b.deadline, now+b.up.grace(now))
		b.send(now, &request.Request{Kind: request.Write, ID: write.ID, Write: write.Write}, then)
	}
}
