package sim

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/settle"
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

// Every node would refuse an attempt with FAILFAST, so the client must not make one.
func TestTheClientDoesNotCallAResumedIDNotAppliedWithoutALeader(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		j := s.incr(0)
		s.expect(s.req(s.a, j), outcome.Committed)
		s.pass(2 * s.settings.Retention)
		s.leader.crash(false)
		s.b.crash(false)
		s.pass(5 * timeout)
		for _, once := range []bool{false, true} {
			status := s.runErrand(j, settle.Request[*clientCall]{Kind: settle.Write, Once: once, Deadline: s.now + 5*timeout})
			s.must(status == outcome.Unknown, "the write is unknown")
		}
	})
}

// No clock has a part in a replica's answer about a closed term.
func TestAReplicaThatIsCutOffAnswersFateByItsOwnFloor(t *testing.T) {
	for name, skew := range map[string]time.Duration{"right": 0, "fast": time.Hour, "slow": -time.Hour} {
		t.Run(name, func(t *testing.T) {
			tellTimes(t, 2, 3, func(s *stage) {
				s.a.boot, s.a.skew = 1, skew
				old := s.incr(0)
				s.expect(s.req(s.a, old), outcome.Committed)
				s.pass(2 * s.settings.Retention)
				done, unsent, term := s.incr(0), s.incr(0), s.group.term
				s.expect(s.req(s.a, done), outcome.Committed)
				s.leader.process.host.Transfer(0, s.a.id)
				s.pass(3 * timeout)

				s.isolate(s.a)
				resume := s.a.pause()
				s.pass(2 * s.settings.Retention)
				resume()
				fate := func(j *job) *call { return s.send(s.a, newCall(j, history.Fate, term), nil) }
				s.expect(fate(old), outcome.Expired)
				s.expect(fate(done), outcome.Committed)
				s.expect(fate(unsent), outcome.NotApplied)
				s.a.skew = 0
			})
		})
	}
}
