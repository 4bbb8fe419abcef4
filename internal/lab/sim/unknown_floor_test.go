package sim

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// Only a leader gives group time, and a refusal needs none.
func TestAFailFastWriteIsRefusedAtANodeThatHasHadNoLeaderSinceItStarted(t *testing.T) {
	tellTimes(t, 3, 5, func(s *stage) {
		for _, n := range s.nodes {
			n.crash(false)
		}
		s.start(s.a, s.b, s.c)
		s.pass(5 * timeout)
		s.expectPromptRefusal(s.once(s.a, s.incr(0)))
	})
}

// By now the group could have taken a shorter retention period, unknown to the node.
func TestAFailFastWriteWithAnOlderIDIsRefusedInALongOutage(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		s.setRetention(2, time.Minute, s.nodes...)
		s.pass(timeout)
		s.leader.crash(false)
		s.b.crash(false)
		s.pass(retentionNotice + 5*timeout)
		s.expectPromptRefusal(s.once(s.a, s.oldJob()))
	})
}

func (s *stage) expectPromptRefusal(write *call) {
	s.pass(2 * timeout)
	s.must(write.returned != 0 && write.Outcome.Status == outcome.NotApplied, "the write that was never sent is refused")
}

// By its own clock and its own disk the node is in a power cut, and the ID is young. But the group has gone on without it.
func TestANodeThatStartsCutOffWithASlowClockDoesNotSayNotAppliedOfAnExpiredID(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		s.a.crash(false)
		write := s.incr(0)
		s.expect(s.req(s.leader, write), outcome.Committed)
		away := 3 * s.settings.Retention
		s.pass(away)
		s.commit(s.leader)
		s.must(s.group.state.Floor() > write.id.Time(), "the ID is below the floor")

		s.isolate(s.a)
		s.a.skew, s.a.wasSlow = -away, true
		s.a.start()
		s.moment()
		s.expectOnlyTheAttemptRefused(s.a, write)
		s.a.skew = 0
	})
}
