package sim

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// Only a leader gives group time, and without it a node cannot tell that an ID is above the floor.
func TestAFailFastWriteIsRefusedAtANodeThatHasHadNoLeaderSinceItStarted(t *testing.T) {
	tellTimes(mark.OpenBug(t, "A51", "the write that was never sent is refused"), 1, 5, func(s *stage) {
		for _, n := range s.nodes {
			n.crash(false)
		}
		s.start(s.a, s.b, s.c)
		s.pass(5 * timeout)
		s.expectPromptRefusal(s.once(s.a, s.incr(0)))
	})
}

// The node's bound on the floor has run out, so it assumes the shortest retention period.
func TestAFailFastWriteWithAnOlderIDIsRefusedInALongOutage(t *testing.T) {
	tellTimes(mark.OpenBug(t, "A51", "the write that was never sent is refused"), 1, 3, func(s *stage) {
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
		again := s.once(s.a, write)
		s.pass(5 * timeout)
		s.must(again.Outcome.Status != outcome.NotApplied, "an ID below the floor is not told not-applied")
		s.a.skew = 0
	})
}
