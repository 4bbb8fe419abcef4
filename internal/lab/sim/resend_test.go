package sim

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// The leader dies, and each of 16,000 holds is sent six times to one node, as by clients that time out.
func TestResendsDoNotDelayTheVerdictsOfABacklog(t *testing.T) {
	tellTimes(t, 1, 5, func(s *stage) {
		nearby := setFor(&s.latency, 16*time.Millisecond)
		s.pass(10 * timeout)
		s.commit(s.a)
		s.group.leader().crash(true)
		var holds []*job
		for i := range 16_000 {
			holds = append(holds, s.hold(0, key(0, seats+i), "mine", 50*timeout))
		}
		var attempts []*call
		for range 6 {
			for _, hold := range holds {
				attempts = append(attempts, s.req(s.a, hold))
			}
		}
		s.expectVerdictsInTime(attempts)
		nearby()
	})
}

// The node's own replica knows the outcome, so the resend need not wait behind new writes.
func TestAResendOfACommittedWriteDoesNotWaitInABacklog(t *testing.T) {
	tellTimes(t, 1, 5, func(s *stage) { s.resendBehindABacklog(s.a, false) })
}

// A node without a replica cannot tell a resend from a new write. But it keeps no backlog for the resend
// to wait in, if it has been served as much as its connections would need to bring so many writes.
func TestAResendOfACommittedWriteDoesNotWaitAtABusyNodeWithoutAReplica(t *testing.T) {
	tellTimes(t, 1, 5, func(s *stage) { s.resendBehindABacklog(s.outsider, true) })
}

// The burst comes from idle, so most of it waits for the leader's credit. Only the leader can tell which of those is a resend.
func TestAResendOfACommittedWriteDoesNotWaitAtANodeWithoutAReplica(t *testing.T) {
	tellTimes(t, 1, 5, func(s *stage) { s.resendBehindABacklog(s.outsider, false) })
}

func (s *stage) resendBehindABacklog(n *node, withCredit bool) {
	nearby := setFor(&s.latency, 16*time.Millisecond)
	s.pass(10 * timeout)
	hold := s.hold(0, key(0, 1), "ann", 50*timeout)
	s.expect(s.req(s.b, hold), outcome.Committed)
	s.pass(timeout)
	if withCredit {
		s.earnCredit(n)
	}
	for i := range 30_000 {
		s.req(n, s.hold(0, key(0, seats+i), "mine", 50*timeout))
	}
	s.pass(timeout / 5)
	again := s.req(n, hold)
	s.within(timeout, "the resend is answered", again.definite)
	nearby()
}
