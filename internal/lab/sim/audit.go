package sim

import (
	"fmt"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// audit holds an answer against the reference log, at the moment that it is given.
func (s *sim) audit(c *call) {
	s.absorb(c.Items)
	if s.trace != nil {
		s.tracef("%v", c)
	}
	if c.Kind == request.Read {
		return
	}
	o, truth := c.Outcome, s.groups[c.Group].outcomes[c.ID]
	s.absorb([]byte{byte(o.Status), byte(o.Reason)})
	s.mark(answerMarks[c.form][o.Status])

	switch o.Status {
	case outcome.Committed:
		if c.lacksResult() {
			o.Result = truth.Result
			s.auditLostResult(c)
		}
		if o != truth {
			s.fail("true-outcome", "%v, but the log says %+v", c, truth)
		}
	case outcome.NotApplied:
		barred := s.marks["log.barred"] > 0 && (o.Reason == outcome.NoRoom || truth.Status == 0) // and so in no table
		if o.Reason >= outcome.Cancelled && o != truth && !barred || c.denies(truth) {
			s.fail("not-applied", "%v, but the log says %+v", c, truth)
		}
	case outcome.Ahead:
		if !s.timeLagged && c.ID.Time() <= startTime.Add(c.submitted+maxSkew).UnixMilli() {
			s.fail("id-rules", "%v, for an ID that is not ahead at all", c)
		}
	case outcome.Expired:
		s.auditExpired(c)
	case outcome.Unknown:
		s.auditUnknown(c)
	}
}

// auditLostResult judges a write that was told committed without its result. That stands in for the answer
// that its node would otherwise have given: expired if its ID is below the floor, and else unknown.
func (s *sim) auditLostResult(c *call) {
	for _, n := range s.nodes {
		if n.replica(c.Group).Floor > c.ID.Time() || s.belowMark(c) {
			s.auditExpired(c)
			return
		}
	}
	s.auditUnknown(c)
}

// auditExpired checks that no outage has cost a write its verdict. It leaves out an ID that was old when
// it came, a node that was paused, and a group whose floor a recovery or wrong clocks may have raised.
func (s *sim) auditExpired(c *call) {
	young := startTime.Add(c.submitted).UnixMilli()-c.ID.Time() < cluster.MinRetention.Milliseconds()/2
	ran := c.finished-c.submitted-c.running < timeout
	if c.Kind == request.Write && young && ran && !c.outdatedNode && !s.wildClocks && s.marks["operator.recover"] == 0 {
		s.fail("three-answers", "%v, for an ID that was young when the node got it", c)
	}
}

var answerMarks = func() (names [history.Cancel + 1][outcome.Ahead + 1]string) {
	for form := range names {
		for status := range names[form] {
			names[form][status] = fmt.Sprintf("answer.%v.%v", history.Form(form), outcome.Status(status))
		}
	}
	return names
}()

// denies reports whether c's not-applied is at odds with truth, whatever other attempts there were.
func (c *call) denies(truth outcome.Outcome) bool {
	return truth.Status == outcome.Committed && !c.FailFast && (c.Kind != request.Fate || truth.Position.Term <= c.Term)
}

// auditLog checks, once all has come to rest, that each committed write has an
// attempt to account for it: one that fits its term and was not called dead.
func (s *sim) auditLog() {
	accounted := map[outcome.ID]bool{}
	for _, id := range s.streamed {
		accounted[id] = true
	}
	for _, c := range s.calls {
		truth, refused := s.groups[c.Group].outcomes[c.ID], c.Outcome.Status == outcome.NotApplied
		if refused && c.denies(truth) {
			s.fail("not-applied", "%v, but the log says %+v", c, truth)
		}
		if c.attempts() && !refused && (c.Term == 0 || c.Term == truth.Position.Term) {
			accounted[c.ID] = true
		}
	}
	for _, c := range s.calls {
		if truth := s.groups[c.Group].outcomes[c.ID]; truth.Status == outcome.Committed && !accounted[c.ID] {
			s.fail("not-applied", "%v, and no other attempt was open, but the log says %+v", c, truth)
		}
	}
}
