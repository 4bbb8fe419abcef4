package proxy

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/value"
	"github.com/tallyhoe/verdict/internal/network/engine"
	"github.com/tallyhoe/verdict/internal/network/resp"
	"github.com/tallyhoe/verdict/internal/settle"
)

// A batch is requests of one line that travel as one: a single request, reads as one query, or a sequence.
type batch struct {
	up       *upstream
	line     *line
	group    cluster.GroupID
	reqs     []*request.Request
	first    [1]*request.Request // their memory, for most batches
	deadline time.Duration       // by the engine's clock
	sent     time.Duration       // likewise

	lease    lease.Lease
	named    bool // its client has chosen the ID that it is sent under
	then     step
	request  *request.Request // that the engine has
	askingOn bool             // it is a cancellation, since the write that it stands for has timed out
	sequence outcome.Outcome  // while its transcript is being fetched
}

// A step takes what became of a request to the engine. The body is its items, response or transcript, and is only lent.
type step func(b *batch, report engine.Report, body []byte)

// start sends the batch, once it has a date for any ID that it needs.
func (b *batch) start(now time.Duration) {
	switch dates := b.up.dates; {
	case !b.needsID():
	case !dates.known(b.group):
		dates.read(b.group, b.deadline, func() { b.sendAll(b.up.engine.Now()) })
		return
	default:
		dates.refresh(b.group, now)
	}
	b.sendAll(now)
}

func (b *batch) needsID() bool {
	return slices.ContainsFunc(b.reqs, isWrite) && (len(b.reqs) > 1 || b.reqs[0].ID.IsZero())
}

func (b *batch) sendAll(now time.Duration) {
	switch {
	case len(b.reqs) == 1 && b.mayBeAhead(now):
		b.send(now, &request.Request{Kind: request.Fate, ID: b.reqs[0].ID}, (*batch).sendUnlessAhead)
	case len(b.reqs) == 1:
		b.send(now, b.payload()[0], (*batch).endSingle)
	case slices.ContainsFunc(b.reqs, isWrite):
		sequence := request.Sequence(b.payload())
		sequence.FailFast, sequence.Term = b.reqs[0].FailFast, b.reqs[0].Term
		b.send(now, sequence, (*batch).endSequence)
	case slices.ContainsFunc(b.reqs, isEvaluated):
		b.send(now, joinEvaluated(b.reqs), (*batch).endEvaluated)
	default:
		b.send(now, joinReads(b.reqs), (*batch).endReads)
	}
}

// mayBeAhead reports whether a single write has an ID that its group could find too new.
func (b *batch) mayBeAhead(now time.Duration) bool {
	const lead = 30_000 // milliseconds: half of what a group allows
	r := b.reqs[0]
	return r.Kind == request.Write && !r.ID.IsZero() && r.ID.Time() > b.up.dates.at(b.group, now)+lead
}

// sendUnlessAhead takes the answer to a question about such an ID. Unlike a write, that leaves no copy in a silent node.
func (b *batch) sendUnlessAhead(report engine.Report, _ []byte) {
	if report.Status == outcome.Ahead {
		report.Unapplied = true
		b.endSingle(report, nil)
		return
	}
	b.send(b.up.engine.Now(), b.payload()[0], (*batch).endSingle)
}

// send gives r to the engine. A write without an ID gets a new one, which r has only once it is finished.
func (b *batch) send(now time.Duration, r *request.Request, then step) {
	b.lease, b.named, b.then, b.sent = r.Lease, !r.ID.IsZero(), then, now
	b.request = r
	e := b.up.engine
	var refuse error
	if now >= b.deadline {
		refuse = engine.ErrTimeout
	}
	slot, _ := cluster.SlotRange(b.group, e.Groups())
	e.Submit(slot, now, refuse, func(out *engine.Request) {
		out.ID, out.Term, out.Since, out.Deadline = r.ID, r.Term, r.Since, b.deadline
		out.Data = engine.Job{Body: out.Data.Body[:0], Caller: b}
		switch job := &out.Data; r.Kind {
		case request.Fate:
			out.Kind = settle.Fate
		case request.Read:
			out.Kind, job.Words, job.Items = settle.Read, 4, 1
			job.Body = appendNumber(append(job.Body, "$7\r\nENCODED\r\n$4\r\nREAD\r\n"...), int64(b.group))
			job.Body = resp.AppendBulk(job.Body, []byte(r.Query))
		case request.Write:
			out.Kind, job.Words, job.Write = settle.Write, 5, r.Write
			job.Body = appendNumber(append(job.Body, "$7\r\nENCODED\r\n$5\r\nWRITE\r\n"...), int64(b.group))
			job.Body = resp.AppendBulk(appendNumber(job.Body, int64(r.ResponseRoom)), []byte(r.Write))
			// Only an ID that is fresh is ever called not applied without a replica's word.
			out.Fresh, out.Once = r.ID.IsZero() || r.FailFast, r.FailFast
			if r.ID.IsZero() {
				out.ID = outcome.NewID(b.up.dates.at(b.group, now), rand.Uint64(), rand.Uint64())
			}
			if r.Lease.Held() {
				out.Lease = b
			}
		}
	})
}

func appendNumber(dst []byte, n int64) []byte {
	var digits [20]byte
	return resp.AppendBulk(dst, strconv.AppendInt(digits[:0], n, 10))
}

// Left implements [settle.Lease].
//
// A node voids a write that waits there until its lease has ended. The proxy then takes another ID, but it cannot for ONCE.
// So such a write is allowed the time that rounds have lately taken, lest a mere queue refuse it.
func (b *batch) Left() time.Duration {
	left := b.up.leases.left(b.lease, b.group)
	if left > 0 && b.named {
		left += min(2*b.up.rounds.longest(b.up.engine.Now()), b.up.timeout/2)
	}
	return left
}

// Finished implements [engine.Caller].
func (b *batch) Finished(report engine.Report, items []engine.Item) {
	var body []byte
	if len(items) > 0 {
		body = items[0].Value
	}
	if report.Status == outcome.Committed && !report.ID.IsZero() {
		report.Result, body = value.CutHead(body)
	}
	if report.Status == outcome.Committed {
		b.up.rounds.note(b.sent, b.up.engine.Now())
	}
	if report.Attempts > 1 {
		b.up.counts.retries.Add(int64(report.Attempts - 1))
	}
	if b.askingOn {
		report = ofTheWrite(report)
	}
	b.askingOn = b.isOnlySlow(report)
	if b.askingOn {
		b.askOn(report.ID)
		return
	}
	if (report.Status == outcome.Expired || report.Status == outcome.Ahead) && b.needsID() {
		b.up.dates.forget(b.group)
	}
	b.line.served = report.Status == outcome.Committed || report.Reason == outcome.Cancelled || report.Trouble == outcome.Overloaded
	if report.Cancelled && report.Status == outcome.NotApplied {
		b.line.cutoff = b.up.engine.Now()
	}
	b.then(b, report, body)
}

func (b *batch) endSingle(report engine.Report, body []byte) {
	r, committed := b.reqs[0], report.Status == outcome.Committed
	switch {
	case r.Kind == request.Read:
		b.finishRead(r, committed, body)
	case r.ID.IsZero() && report.Reason == outcome.Cancelled:
		// A node has voided the proxy's own ID. Another is tried, if the write's lease allows.
		b.line.done(0)
		return
	default:
		b.finishWrite(r, report, body)
	}
	b.line.done(1)
}

// finishRead gives r its items, which come in pieces, unless they are over its limit.
func (b *batch) finishRead(r *request.Request, served bool, pieces ...command.Items) {
	size := 0
	for _, piece := range pieces {
		size += len(piece)
	}
	r.Refused, r.Items = !served, r.Items[:0]
	if size <= r.Query.Limit() {
		for _, piece := range pieces {
			r.Items = append(r.Items, piece...)
		}
	}
	if served && len(r.Items) == 0 { // the Server will make it again, with more room
		b.line.skipFromWrite()
	}
	b.finish(r)
}

// finishWrite finishes a write or a question.
func (b *batch) finishWrite(r *request.Request, report engine.Report, response []byte) {
	// A node's error, IDAHEAD too, speaks for one attempt. So it is the answer only if no other is open.
	o, alone := report.Outcome, report.Unapplied || !r.ID.IsZero() && !r.FailFast && report.Attempts <= 1
	switch {
	case o.Status == outcome.Unknown, o.Status == outcome.Ahead && r.Kind == request.Write && !alone:
		o = outcome.Outcome{Status: outcome.Unknown, Reason: report.Trouble}
	case o.Status == outcome.NotApplied:
		o.Reason = cmp.Or(o.Reason, refusalFor(report.Trouble))
		r.Late = o.Reason <= outcome.Cancelled && r.Lease.Held() && b.up.leases.left(r.Lease, b.group) == 0
	case o.Result.BodySize() > 0 && len(response) <= int(r.ResponseRoom):
		r.Response = slices.Clone(response)
	}
	if report.Rejected() && alone {
		r.Rejected = report.Err
	} else if o.Status == outcome.Unknown && o.Reason != outcome.CutOff && (report.Unexecuted || b.line.purge != nil) {
		r.Rejected, o = unsent(o.Reason), outcome.Refusal(o.Reason)
	}
	r.ID, r.Outcome = report.ID, o
	b.finish(r)
}

func refusalFor(trouble outcome.Reason) outcome.Reason {
	if trouble == outcome.Overloaded {
		return trouble
	}
	return outcome.NoLeader
}

// unsent is the error for a write that has reached no leader, or a question that has had no answer. It is no verdict, since others may have sent its ID.
type unsent outcome.Reason

func (e unsent) Error() string {
	return "NOTREADY " + outcome.Reason(e).String() + ": this command was not executed; send it again, with the same ID"
}

func (b *batch) finish(r *request.Request) {
	if r.LacksResponse() { // the Server may not look at r until a slow client has taken the replies before it
		r.Waited = b.up.engine.Now() - r.Came
	}
	b.up.counts.add(r)
	r.Owner.Finished(r)
}
