package sim

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// recoverFromASlowClock loses a write to a lossy recovery at a, whose clock alone is wrong.
func (s *stage) recoverFromASlowClock() (lost *job) {
	s.a.crash(true)
	s.pass(70 * time.Second)
	lost = s.incr(0)
	s.expect(s.req(s.leader, lost), outcome.Committed)
	s.leader.crash(true)
	s.b.crash(true)

	s.a.skew, s.a.wasSlow = -5*time.Minute, true
	s.a.start()
	s.pass(timeout)
	s.recover(s.group, s.a)
	s.pass(5 * timeout)
	s.a.skew = 0
	s.pass(10 * timeout)
	return lost
}

func TestALossyRecoveryAtASlowClockDeniesNoWrite(t *testing.T) {
	tellTimes(t, 2, 3, func(s *stage) {
		s.expect(s.cancel(s.a, s.recoverFromASlowClock()), outcome.Expired)
	})
}

func TestALossyRecoveryAtASlowClockRepeatsNoWrite(t *testing.T) {
	tellTimes(t, 2, 3, func(s *stage) {
		s.expect(s.req(s.a, s.recoverFromASlowClock()), outcome.Expired)
	})
}

func TestALossyRecoveryAtAFastClockKeepsHolds(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.expect(s.req(s.a, s.hold(0, key(0, 0), "mine", time.Hour)), outcome.Committed)
		s.pass(timeout)
		s.loseDisks(s.leader, s.b)
		s.a.skew = 5 * time.Hour
		s.recover(s.group, s.a)
		s.heal()
		s.expectValue(s.a, 0, "mine")
	})
}

// A majority of clocks was ahead, and has been set right. Only b has seen the time that they gave the group.
func TestALossyRecoveryStartsNoEarlierThanAnyReplicaHasSeen(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.a.crash(true)
		for _, n := range except(s.nodes, s.a) {
			n.skew = time.Hour
		}
		s.pass(timeout)
		s.expect(s.plain(s.leader, s.incr(0)), outcome.Committed)
		s.blackout(nil)
		for _, n := range s.nodes {
			n.skew = 0
		}
		s.start(s.b)
		s.moment()
		seen := s.b.replica(0).LatestTime
		s.must(seen > s.wall().Add(time.Hour/2).UnixMilli(), "b remembers the group's time")

		s.isolate(s.a)
		s.start(s.a)
		s.moment()
		s.recover(s.group, s.a)
		s.must(s.a.replica(0).Floor > seen, "the fence is above that time")
	})
}
