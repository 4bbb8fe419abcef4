package sim

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// aheadOfTheGroup returns a write whose ID is dated lead after group time.
func (s *stage) aheadOfTheGroup(lead time.Duration) *job {
	s.commit(s.outsider)
	j := s.set(0, key(0, 1), "first")
	j.id = outcome.NewID(s.group.state.Time()+lead.Milliseconds(), s.rand.Uint64(), s.rand.Uint64())
	return j
}

// The leader takes two writes through the log, and its answers are lost. The first ID is valid by the next term.
func TestAWriteThatPassedWhileItWasAheadIsNotProposedAgain(t *testing.T) {
	tell(t, 3, func(s *stage) {
		j := s.aheadOfTheGroup(outcome.MaxLead + timeout/4)
		intercept[*message.Answers](s, s.leader, s.outsider)
		first, second := s.req(s.outsider, j), s.req(s.outsider, s.set(0, key(0, 1), "second"))
		s.pass(timeout / 3)
		s.leader.crash(false)
		s.successor()
		s.expect(first, outcome.Ahead)
		s.expect(second, outcome.Committed)
		s.expectValue(s.outsider, 1, "second")
	})
}

// A valid ID is lost with the leader, and the resend behind it has committed through another node.
func TestAValidIDThatWasLostBeforeAResendCommits(t *testing.T) {
	tell(t, 3, func(s *stage) {
		j, resent := s.aheadOfTheGroup(outcome.MaxLead-time.Second), s.incr(0)
		s.expect(s.req(s.a, resent), outcome.Committed)
		intercept[*message.Forward](s, s.outsider, s.leader)
		first, second := s.req(s.outsider, j), s.req(s.outsider, resent)
		s.pass(timeout / 3)
		s.leader.crash(false)
		s.successor()
		s.expect(first, outcome.Committed)
		s.expect(second, outcome.Committed)
	})
}
