package relay

import (
	"time"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

// ShortestTimeout stands in for a shorter election timeout, which makes no round quicker.
const ShortestTimeout = 200 * time.Millisecond

// overdueAt returns a test for the writes that are owed their answer before another round would give it. They are not sent.
func (l *line) overdueAt(now time.Duration) func(*request.Request) bool {
	e := l.batch.up
	timeout, elected := max(e.ElectionTimeout(), ShortestTimeout), e.Elected(l.batch.group)
	return func(r *request.Request) bool {
		switch {
		case !isWrite(r) || l.purge != nil:
			return false
		case r.Came < l.cutoff:
			return true
		case l.batch.up.Patient && !hasID(r):
			return false
		case r.FailFast:
			return now-r.Came > timeout*5/4
		}
		return r.Came < elected && scriptIsOverdue(r.Write, now-elected, timeout)
	}
}

// scriptIsOverdue reports whether w is a script that is not to be sent so long after the election
// that caught it. A thousand other writes take one round, but a long script ends its sequence.
func scriptIsOverdue(w command.Write, since, timeout time.Duration) bool {
	return since > timeout*5/4 && isScript(w)
}

func isScript(w command.Write) bool {
	return w.Kind() == command.General && syntax.Numbered(w.Call().Number()).IsScript()
}

// isFetch reports whether r asks for the response of a write that has committed.
func isFetch(r *request.Request) bool { return r.Kind == request.Fate && r.LacksResponse() }

// fetchDeadline returns when a fetch must end, if its write came at that time. Unlike a command, it
// is tried however late it is, since its client cannot send the write again for the reply.
func (up *Relay) fetchDeadline(came, now time.Duration) time.Duration {
	return max(came+up.Longest(), now+up.Timeout/16)
}

// endFetch gives up only in an outage. If the group is merely slow, a late reply is better than a lost one, so it gets a whole timeout.
func (b *Batch) endFetch(report Report, body []byte) {
	if report.Status != outcome.Unknown || report.Trouble != outcome.Overloaded {
		b.endSingle(report, body)
		return
	}
	now := b.up.Now()
	b.deadline = now + b.up.Timeout
	b.send(now, b.reqs[0], (*Batch).endSingle)
}
