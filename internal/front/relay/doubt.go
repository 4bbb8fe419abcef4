package relay

import (
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// Only a proxy that is cut off may say unknown. If its time runs out while a group in reach has the write, as
// on a slow disk or in the grace period, it goes on asking for the verdict. See journal/bugs/K38-the-proxy-said-unknown-without-a-cut.md.

// doubtTimeouts is how long it asks a group that serves nothing. At the defaults that is twice the grace period. A group that takes longer may be waiting for an operator.
const doubtTimeouts = 4

// mayYetLearn reports whether the batch's write has timed out in doubt, though its group is in reach.
func (b *Batch) mayYetLearn(report Report) bool {
	inDoubt := report.Status == outcome.Unknown && !report.Unexecuted && report.Rejected == nil
	switch {
	case !inDoubt || !isWrite(b.request) || b.line.purge != nil || report.Trouble == outcome.CutOff:
		return false
	case report.Trouble == outcome.Overloaded && b.up.Unserved(b.group) < lease.Bound/2:
		return true
	}
	return len(b.reqs) > 0 && b.up.Now()-timedFrom(b.reqs[0]) < doubtTimeouts*b.up.Timeout
}

// askOn cancels the write that has been sent under id. That loses to it, if the leader has begun it.
func (b *Batch) askOn(id outcome.ID) {
	w, now := b.request, b.up.Now()
	cancellation := &request.Request{Kind: request.Write, ID: id, Write: w.Write, Since: w.Since, ResponseRoom: w.ResponseRoom}
	if w.Write.Kind() != command.Void {
		cancellation.Write = w.Write.Cancellation()
	}
	b.deadline = now + b.up.Timeout/2
	b.send(now, cancellation, b.then)
}

// ofTheWrite makes the report on that cancellation one on the write, of which an earlier attempt is open.
func ofTheWrite(report Report) Report {
	report.Rejected, report.Unexecuted, report.Unapplied, report.Cancelled = nil, false, false, true
	report.Attempts++
	return report
}
