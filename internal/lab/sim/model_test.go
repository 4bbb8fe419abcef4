package sim

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/host"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// Stories at the edges of docs/fault-model.md.

// The leader's machine is suspended, so its monotonic clock stops. No wall clock is wrong.
// It wakes, commits a hold by its old stopwatch, and crashes. The voters' reports have run on.
func TestAHoldOutlastsALeaderWhoseMonotonicClockStopped(t *testing.T) {
	tell(t, 3, func(s *stage) {
		const suspended = 6 * time.Second
		rejoin := s.isolate(s.b) // so that nobody is elected meanwhile
		wake := s.leader.pause()
		s.pass(suspended)
		s.leader.process.started += suspended
		s.stoppedClocks = true

		hold := s.req(s.leader, s.hold(0, key(0, 0), "mine", 5*time.Second))
		wake()
		s.expect(hold, outcome.Committed)
		s.leader.crash(false)
		rejoin()
		s.successor()
		s.expectValue(s.a, 0, "mine")
	})
}

// One clock of three is set back in a power cut, by less than its length. All three voters return,
// and b has missed the last term.
func TestOneClockThatIsSetBackALittleDelaysNoExpiry(t *testing.T) {
	tellOutage(t, 10, 3, func(s *stage) {
		rejoin := s.isolate(s.b)
		s.leader.do(func(h *host.Host) { h.Transfer(0, s.a.id) })
		s.must(s.successor() == s.a, "a leads")
		s.expect(s.req(s.a, s.hold(0, key(0, 0), "mine", 2*time.Second)), outcome.Committed)
		s.blackout(nil)
		rejoin()
		s.pass(8 * time.Second)
		s.leader.skew, s.leader.wasSlow = -7500*time.Millisecond, true
		s.heal()
		s.expectAged(s.a, 0, "mine", 2*time.Second)
	})
}

func TestANodeWaitsForAnyRestartedMajority(t *testing.T) {
	tellOn(t, 100, 5, 7, func(s *stage) {
		s.a.copyDisk()
		s.commit(s.leader)
		var writes []*call
		s.leader.crash(s.rand.IntN(2) == 0)
		s.d.crash(true)
		for _, n := range []*node{s.a, s.b, s.c} {
			if n == s.a || s.rand.IntN(2) == 0 {
				n.crash(true)
			}
		}
		if s.rand.IntN(2) == 0 {
			s.damageDisk(s.a)
		}
		for _, n := range []*node{s.a, s.b, s.c} {
			if s.rand.IntN(2) == 0 {
				s.unlink(s.outsider, n)
			}
		}
		s.start(s.a, s.b, s.c)
		for _, n := range []*node{s.a, s.b, s.c, s.outsider, s.nodes[6]} {
			writes = append(writes, s.req(n, s.incr(0)))
		}
		s.pass(grace + 20*timeout)
		for _, write := range writes {
			s.must(!write.answered() || write.Outcome.Status != outcome.Unknown, write.String()+" is not unknown")
		}
	})
}

// The power fails at some moment of a promotion. Four voters return, which is a majority before it and after.
func TestANodeWaitsForAMajorityThatRestartedDuringAPromotion(t *testing.T) {
	tellOn(t, 100, 5, 7, func(s *stage) {
		s.alter(command.AddLearner, s.outsider)
		s.req(s.leader, s.change(0, command.Promote, s.outsider))
		s.pass(s.upTo(10 * time.Millisecond))
		s.blackout(nil)
		up := []*node{s.a, s.b, s.c, s.outsider, s.nodes[6]}
		s.start(up...)
		var writes []*call
		for _, n := range up {
			writes = append(writes, s.req(n, s.incr(0)))
		}
		s.pass(grace + 20*timeout)
		for _, write := range writes {
			s.must(!write.answered() || write.Outcome.Status != outcome.Unknown, write.String()+" is not unknown")
		}
	})
}
