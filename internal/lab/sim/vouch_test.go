package sim

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/core/host"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// vouchFor does what a lossless recovery does on each of nodes, and returns their refusals.
func (s *stage) vouchFor(nodes ...*node) (refusals int) {
	for _, n := range nodes {
		nonce := n.replica(0).Doubt.Nonce
		n.process.vouched = true
		n.do(func(h *host.Host) {
			if h.Vouch(0, nonce) != nil {
				refusals++
			}
		})
	}
	s.moment()
	return refusals
}

// The write is in the survivors' logs, but none of them knows that it was committed.
func TestVouchingForAMajorityKeepsAcknowledgedWrites(t *testing.T) {
	for name, replicas := range map[string]int{"two of three": 3, "three of five": 5} {
		t.Run(name, func(t *testing.T) {
			tell(t, replicas, func(s *stage) {
				write := s.req(s.leader, s.incr(0))
				first := s.expect(write, outcome.Committed)
				s.blackout(nil)
				survivors := except(s.nodes, s.leader, s.d, s.outsider)
				s.start(survivors...)
				s.noSuccessor()

				s.must(s.vouchFor(survivors...) == 0, "every survivor can be vouched for")
				s.expectValue(s.a, "count", "1")
				again := s.expect(s.req(s.a, write.job), outcome.Committed)
				s.must(again == first, "the request ID keeps its outcome")
				s.commit(s.b)
			})
		})
	}
}

func TestVouchingAfterOneDeathAndOneRestart(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.commit(s.leader)
		s.leader.crash(true)
		s.a.crash(false)
		s.a.start()
		s.noSuccessor()
		s.vouchFor(s.a, s.b)
		s.expectValue(s.a, "count", "1")
	})
}

// A survivor's log holds a write that was told not-applied.
func TestVouchingRevivesNothingThatWasNotApplied(t *testing.T) {
	tell(t, 3, func(s *stage) {
		mend := s.isolate(s.leader)
		write := s.once(s.leader, s.incr(0))
		s.successor()
		s.expect(s.fate(s.a, write), outcome.NotApplied)
		s.blackout(nil)
		mend()
		s.start(s.leader, s.a)
		s.noSuccessor()
		s.vouchFor(s.leader, s.a)
		s.expectValue(s.a, "count", "")
	})
}

func TestAnEmptyDiskCannotBeVouchedFor(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.blackout(nil)
		s.c.wipe()
		s.start(s.a, s.b, s.c)
		s.moment()
		s.must(s.vouchFor(s.a, s.b, s.c) == 1, "the empty one refuses")
		s.noSuccessor()
	})
}

func TestAVouchEndsWithTheStartThatItNames(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.blackout(nil)
		s.start(s.a, s.b)
		s.moment()
		earlier := s.b.replica(0).Doubt.Nonce
		s.b.crash(true)
		s.b.start()
		s.b.do(func(h *host.Host) { s.must(h.Vouch(0, earlier) != nil, "the later start refuses") })
		s.vouchFor(s.a)
		s.noSuccessor()
	})
}

func TestSurvivorsKnowThatADiskIsOutOfDate(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.a.copyDisk()
		s.commit(s.leader)
		s.pass(timeout / 2)
		s.commit(s.leader)
		s.blackout(nil)
		s.a.restartFromCopy()
		s.start(s.b, s.c)
		s.moment()

		old, current, acked := s.a.replica(0), s.c.replica(0), s.b.replica(0).Acked
		s.must(old.Last < acked.Of(old.Replica), "b has a record that a's log was longer")
		s.must(current.Last >= acked.Of(current.Replica), "b has none against c")
	})
}

func TestTheTimerVouchesOnlyAfterAMajorityHasWaited(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.commit(s.leader)
		s.blackout(nil)
		s.vouchAfter = 10 * timeout
		s.start(s.a, s.b)
		s.pass(3 * (grace + s.vouchAfter))
		s.start(s.c)
		s.pass(grace + s.vouchAfter - 2*timeout)
		s.must(s.marks["rejoin.vouched-by-timer"] == 0, "the time without a majority does not count")
		s.within(6*timeout, "a rejoins", func() bool { return s.a.replica(0).Trusted })
		s.expectValue(s.a, "count", "1")
	})
}

// A fourth disk makes the larger quorum, which is safe with an old copy. So the shortest timer must leave it the grace period.
func TestTheTimerLetsTheLargerQuorumGoFirst(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.commit(s.leader)
		s.blackout(nil)
		s.vouchAfter = 2 * timeout
		s.start(s.a, s.b, s.c, s.d)
		s.within(2*grace, "a rejoins", func() bool { return s.a.replica(0).Trusted })
		s.must(s.marks["rejoin.vouched-by-timer"] == 0, "nobody has vouched")
	})
}

func TestTheTimerDoesNotVouchForADiskThatIsEmptyOrProvedOld(t *testing.T) {
	for name, lose := range map[string]func(*node){"empty": (*node).wipe, "old": func(n *node) { n.rollBack(n.copies[0]) }} {
		t.Run(name, func(t *testing.T) {
			tell(t, 5, func(s *stage) {
				s.a.copyDisk()
				s.commit(s.leader)
				s.pass(10 * timeout)
				s.commit(s.leader)
				s.pass(timeout)
				s.blackout(nil)
				lose(s.a)
				s.vouchAfter = timeout
				s.start(s.a, s.b, s.c)
				s.a.process.world.VouchAfter = timeout
				s.pass(2 * grace)
				s.must(s.b.replica(0).Doubt.Vouched && !s.a.replica(0).Doubt.Vouched, "only the current disks are vouched for")
				s.noSuccessor()
			})
		})
	}
}
