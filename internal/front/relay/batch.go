package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/settle"
)

// A Batch is requests of one line that travel as one: a single request, reads as one query, or a sequence.
type Batch struct {
	up       *Relay
	line     *line
	group    cluster.GroupID
	reqs     []*request.Request
	first    [1]*request.Request // their memory, for most batches
	deadline time.Duration       // by the Upstream's clock
	sent     time.Duration       // likewise

	lease    lease.Lease
	named    bool // its client has chosen the ID that it is sent under
	then     step
	request  *request.Request // that package settle has
	askingOn bool             // it is a cancellation, since the write that it stands for has timed out
	sequence outcome.Outcome  // while its transcript is being fetched
}

// A step takes what became of a request to package settle. The body is its items, response or transcript, and is only lent.
type step func(b *Batch, report Report, body []byte)

// start sends the batch, once it has a date for any ID that it needs.
func (b *Batch) start(now time.Duration) {
	switch dates := b.up.Dates; {
	case !b.needsID():
	case !dates.Known(b.group):
		dates.Read(b.group, b.deadline, func() { b.sendAll(b.up.Now()) })
		return
	default:
		dates.Refresh(b.group, now)
	}
	b.sendAll(now)
}

func (b *Batch) needsID() bool {
	return slices.ContainsFunc(b.reqs, isWrite) && (len(b.reqs) > 1 || b.reqs[0].ID.IsZero())
}

func (b *Batch) sendAll(now time.Duration) {
	switch {
	case len(b.reqs) == 1 && b.mayBeAhead(now):
		b.send(now, &request.Request{Kind: request.Fate, ID: b.reqs[0].ID}, (*Batch).sendUnlessAhead)
	case len(b.reqs) == 1:
		b.send(now, b.payload()[0], (*Batch).endSingle)
	case slices.ContainsFunc(b.reqs, isWrite):
		sequence := request.Sequence(b.payload())
		sequence.FailFast, sequence.Term = b.reqs[0].FailFast, b.reqs[0].Term
		b.send(now, sequence, (*Batch).endSequence)
	case slices.ContainsFunc(b.reqs, isEvaluated):
		b.send(now, joinEvaluated(b.reqs), (*Batch).endEvaluated)
	default:
		b.send(now, joinReads(b.reqs), (*Batch).endReads)
	}
}

// mayBeAhead reports whether a single write has an ID that its group could find too new.
func (b *Batch) mayBeAhead(now time.Duration) bool {
	r := b.reqs[0]
	if r.Kind != request.Write || r.ID.IsZero() {
		return false
	}
	lead := cmp.Or(b.up.IDLead(), outcome.MaxLead)
	return r.ID.Time() > b.up.Dates.At(b.group, now)+lead.Milliseconds()/2
}

// sendUnlessAhead takes the answer to a question about such an ID. Unlike a write, that leaves no copy in a silent node.
func (b *Batch) sendUnlessAhead(report Report, _ []byte) {
	if report.Status == outcome.Ahead {
		report.Unapplied = true
		b.endSingle(report, nil)
		return
	}
	b.send(b.up.Now(), b.payload()[0], (*Batch).endSingle)
}

// send gives r to package settle. A write without an ID gets a new one, which r has only once it is finished.
func (b *Batch) send(now time.Duration, r *request.Request, then step) {
	b.lease, b.named, b.then, b.sent = r.Lease, !r.ID.IsZero(), then, now
	b.request = r
	b.up.Send(now, b, now >= b.deadline)
}

// Request returns what is to be sent, and to which group.
func (b *Batch) Request() (*request.Request, cluster.GroupID) { return b.request, b.group }

// Fill sets all of out for b, except its Data.
func Fill[T any](out *settle.Request[T], b *Batch) {
	r := b.request
	out.ID, out.Term, out.Since, out.Deadline = r.ID, r.Term, r.Since, b.deadline
	switch r.Kind {
	case request.Fate:
		out.Kind = settle.Fate
	case request.Read:
		out.Kind = settle.Read
	case request.Write:
		// Only an ID that is fresh is ever called not applied without a replica's word.
		out.Kind, out.Fresh, out.Once = settle.Write, r.ID.IsZero() || r.FailFast, r.FailFast
		if r.ID.IsZero() {
			out.ID = b.up.Dates.NewID(b.group, b.sent)
		}
		out.Patient = b.up.Patient && !hasID(r) && !slices.ContainsFunc(b.reqs, hasID)
		if r.Lease.Held() {
			out.Lease = b
		}
	}
}

// Left implements [settle.Lease].
//
// A node voids a write that waits there until its lease has ended. The proxy then takes another ID, but it cannot for ONCE.
// So such a write is allowed the time that rounds have lately taken, lest a mere queue refuse it.
func (b *Batch) Left() time.Duration {
	left := b.up.LeaseLeft(b.lease, b.group)
	if left > 0 && b.named {
		left += min(2*b.up.rounds.longest(b.up.Now()), b.up.Timeout/2)
	}
	return left
}

// Finished takes what became of the batch. The body is its items, response or transcript, and is only lent.
func (b *Batch) Finished(report Report, body []byte) {
	if report.Status == outcome.Committed {
		b.up.rounds.note(b.sent, b.up.Now())
	}
	if report.Attempts > 1 {
		b.up.Counts.Retries.Add(int64(report.Attempts - 1))
	}
	if b.askingOn {
		report = ofTheWrite(report)
	}
	b.askingOn = b.mayYetLearn(report)
	if b.askingOn {
		b.askOn(report.ID)
		return
	}
	if (report.Status == outcome.Expired || report.Status == outcome.Ahead) && b.needsID() {
		b.up.Dates.Forget(b.group)
	}
	b.line.served = report.Status == outcome.Committed || report.Reason == outcome.Cancelled || report.Trouble == outcome.Overloaded
	b.line.committed = report.Status == outcome.Committed
	if report.Cancelled && report.Status == outcome.NotApplied {
		b.line.cutoff = b.up.Now()
	}
	b.then(b, report, body)
}

func (b *Batch) endSingle(report Report, body []byte) {
	r, committed := b.reqs[0], report.Status == outcome.Committed
	switch {
	case r.Kind == request.Read:
		r.Rejected = report.Rejected
		b.finishRead(r, committed, body)
	case r.ID.IsZero() && (report.Reason == outcome.Cancelled || report.Status == outcome.Ahead && report.Unapplied):
		// A node has voided the proxy's own ID, or its date was stale. Another is tried, if the write's lease and time allow.
		b.line.done(0)
		return
	default:
		b.finishWrite(r, report, body)
	}
	b.line.done(1)
}

// finishRead gives r its items, which come in pieces, unless they are over its limit.
func (b *Batch) finishRead(r *request.Request, served bool, pieces ...command.Items) {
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
	if served && len(r.Items) == 0 { // the pipeline will make it again, with more room
		b.line.skipFromWrite()
	}
	b.finish(r)
}

// finishWrite finishes a write or a question.
func (b *Batch) finishWrite(r *request.Request, report Report, response []byte) {
	// A node's error, IDAHEAD too, speaks for one attempt. So it is the answer only if no other is open.
	o, alone := report.Outcome, report.Unapplied || !r.ID.IsZero() && !r.FailFast && report.Attempts <= 1
	switch {
	case o.Status == outcome.Unknown, o.Status == outcome.Ahead && r.Kind == request.Write && !alone:
		o = outcome.Outcome{Status: outcome.Unknown, Reason: report.Trouble}
	case o.Status == outcome.NotApplied:
		o.Reason = cmp.Or(o.Reason, refusalFor(report.Trouble))
		r.Late = o.Reason <= outcome.Cancelled && r.Lease.Held() && b.up.LeaseLeft(r.Lease, b.group) == 0
	case o.Result.BodySize() > 0 && len(response) <= int(r.ResponseRoom):
		r.Response = slices.Clone(response)
	}
	if report.Rejected != nil && alone {
		r.Rejected = report.Rejected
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

func (b *Batch) finish(r *request.Request) {
	if r.LacksResponse() { // the pipeline may not look at r until a slow client has taken the replies before it
		r.Waited = b.up.Now() - timedFrom(r)
	}
	b.up.Counts.add(r)
	r.Owner.Finished(r)
}
