package sim

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// Stories in which some clocks say that more time has passed than the holds have had.

// Two voters restart at once, with clocks that are ahead. The third stays up and hears them, so it knows that there was no outage.
func TestAVoterThatStayedUpOverrulesTwoWhoseClocksJumped(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.wildClocks = true
		s.expect(s.req(s.a, s.hold(0, key(0, 0), "mine", 5*time.Second)), outcome.Committed)
		s.moment()
		for _, n := range []*node{s.leader, s.a} {
			n.crash(false)
			n.skew = 6 * time.Second
		}
		s.group.stamp = stamp{} // judge by what a client sees
		s.heal()
		s.expectValue(s.b, 0, "mine")
	})
}

// Whichever of five voters stays up, and though its own wall clock jumps too.
func TestAVoterThatStayedUpOverrulesFourWhoseClocksJumped(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.wildClocks = true
		s.expect(s.req(s.a, s.hold(0, key(0, 0), "mine", 5*time.Second)), outcome.Committed)
		s.moment()
		stays := pick(s.rand, s.leader, s.a)
		for _, n := range s.nodes {
			n.skew = 6 * time.Second
			if n != stays {
				n.crash(false)
			}
		}
		s.heal()
		s.expectValue(s.b, 0, "mine")
		s.pass(5 * time.Second)
		s.expectValue(s.b, 0, "")
	})
}

// Most clocks are slow, so group time lags. The survivor stays up, and knows that only seconds pass.
func TestALossyRecoveryEndsNoHoldBecauseGroupTimeLagged(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.settings.Retention = 5 * time.Minute
		s.leader.skew, s.leader.wasSlow = -time.Minute, true
		s.b.skew, s.b.wasSlow = -time.Minute, true
		s.blackout(nil)
		s.pass(40 * time.Second)
		s.heal()
		s.expect(s.req(s.a, s.hold(0, key(0, 0), "mine", 30*time.Second)), outcome.Committed)
		s.pass(timeout)

		s.recoverToOne()
		s.expectValue(s.a, 0, "mine")
	})
}

// Every clock is slow. The operator sets the survivor's right while it is down, as the recovery demands.
func TestALossyRecoveryEndsNoHoldBecauseTheSurvivorsClockWasSetRight(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.settings.Retention = 5 * time.Minute
		s.blackout(nil)
		for _, n := range s.nodes {
			n.skew, n.wasSlow = -time.Minute, true
		}
		s.pass(40 * time.Second)
		s.heal()
		s.expect(s.req(s.a, s.hold(0, key(0, 0), "mine", 30*time.Second)), outcome.Committed)
		s.pass(timeout)

		s.blackout(nil)
		for _, n := range s.nodes {
			n.skew = 0
		}
		s.start(s.a, s.outsider)
		s.moment()
		s.recoverToOne()
		s.expectValue(s.a, 0, "mine")
		s.pass(30 * time.Second)
		s.expectValue(s.a, 0, "")
	})
}
