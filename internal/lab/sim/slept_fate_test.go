package sim

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// An ID commits and expires while a leader's machine sleeps. It wakes cut off, and is asked about an earlier term,
// in which the write did not take effect, and about the one in which it did.
func TestALeaderWhoseMachineSleptSpeaksOnlyForClosedTerms(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		s.expect(s.plain(s.leader, s.incr(0)), outcome.Committed)
		closed := s.group.term - 1
		s.isolate(s.leader)
		resume := s.leader.pause()
		began := s.now
		j := s.incr(0)
		s.expect(s.req(s.successor(), j), outcome.Committed)
		s.pass(2 * s.settings.Retention)
		s.leader.process.started += s.now - began // its monotonic clock stood still
		c := s.send(s.leader, newCall(j, history.Fate, closed), nil)
		open := s.send(s.leader, newCall(j, history.Fate, s.group.term), nil)
		s.moment()
		resume()
		s.pass(6 * timeout)
		s.expect(c, outcome.NotApplied, outcome.TermClosed)
		s.expect(open, outcome.Unknown)
	})
}

// The wall clock hides the sleep.
func TestALeaderWhoseMachineSleptSpeaksOnlyForClosedTermsThoughItsClockIsSetBack(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		s.leader.boot = 1
		s.expect(s.plain(s.leader, s.incr(0)), outcome.Committed)
		closed := s.group.term - 1
		s.isolate(s.leader)
		resume := s.leader.pause()
		began := s.now
		j := s.incr(0)
		s.expect(s.req(s.successor(), j), outcome.Committed)
		s.pass(2 * s.settings.Retention)
		s.leader.process.started += s.now - began // its monotonic clock stood still
		s.leader.skew = began - s.now
		c := s.send(s.leader, newCall(j, history.Fate, closed), nil)
		open := s.send(s.leader, newCall(j, history.Fate, s.group.term), nil)
		s.moment()
		resume()
		s.pass(6 * timeout)
		s.expect(c, outcome.NotApplied, outcome.TermClosed)
		s.expect(open, outcome.Unknown)
		s.leader.skew = 0
	})
}
