package sim

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// Two voters of five are cut off, and the group replaces one of them. A third then loses its disk, and joins their side.
// By the members that they know, the three are a majority that waits for the rest. But the rest serve without them.
// So a write at one of the three waits. Another node decides its ID, which has expired by the time that the cut heals.
func TestAWriteWaitsAmongVotersThatHaveMissedAChangeOfMembers(t *testing.T) {
	for name, spoil := range map[string]func(*node){"empty": (*node).wipe, "old copy": (*node).restartFromCopy} {
		t.Run(name, func(t *testing.T) {
			tellTimes(t, 1, 5, func(s *stage) {
				secondCut := s.gatherOutdatedVoters(spoil)
				j := s.incr(0)
				write := s.req(s.a, j)
				write.outdatedNode = true
				s.pass(5 * timeout)
				s.expect(s.req(s.leader, j), outcome.Committed)
				s.pass(2 * s.settings.Retention)
				s.commit(s.leader)
				s.must(!write.answered(), "the write waits, as it would after a power cut")

				secondCut()
				s.within(grace, "the write is answered", write.answered)
				s.expect(write, outcome.Expired)
			})
		})
	}
}

func (s *stage) gatherOutdatedVoters(spoil func(*node)) (mend func()) {
	s.expect(s.req(s.leader, s.change(0, command.AddLearner, s.outsider)), outcome.Committed)
	s.pass(grace)
	s.c.copyDisk()
	firstCut := s.isolate(s.a, s.b)
	s.pass(timeout)
	s.expect(s.req(s.leader, s.change(0, command.Promote, s.outsider)), outcome.Committed)
	s.pass(timeout)
	s.expect(s.req(s.leader, s.change(0, command.Remove, s.a)), outcome.Committed)
	s.pass(timeout)

	s.c.crash(true)
	spoil(s.c)
	s.b.crash(true)
	secondCut := s.isolate(s.a, s.b, s.c)
	firstCut()
	s.start(s.b, s.c)
	return secondCut
}

func TestANodeAmongOutdatedVotersSaysUnknown(t *testing.T) {
	tellTimes(mark.OpenBug(t, "K19", "expected that the cut-off node answers"), 1, 5, func(s *stage) {
		s.gatherOutdatedVoters((*node).restartFromCopy)
		write := s.req(s.a, s.incr(0))
		write.outdatedNode = true
		s.within(3*grace, "the cut-off node answers", write.answered)
		s.expect(write, outcome.Unknown)
	})
}

// The twin of that story: the others have died before the change. The three hear the same, and may not say unknown.
func TestOneVouchHelpsVotersThatHaveMissedNoChange(t *testing.T) {
	tellTimes(t, 3, 5, func(s *stage) {
		s.expect(s.req(s.leader, s.change(0, command.AddLearner, s.outsider)), outcome.Committed)
		s.pass(grace)
		for _, n := range except(s.nodes, s.a) {
			n.crash(true)
		}
		s.pass(3 * timeout)
		s.start(s.b, s.c)
		write := s.req(s.a, s.incr(0))
		s.pass(3 * grace)
		s.must(!write.answered(), "the write waits")
		s.must(s.vouchFor(s.b, s.c) == 0, "both can be vouched for")
		s.within(grace, "the write is answered", write.answered)
		s.expect(write, outcome.Committed)
	})
}

// A voter misses a change of members, and then reaches only the one that has been removed, which tells it of the change.
// Both have restarted, so it cannot catch up from that one. By the members in its own log the two are a majority, but it now knows better.
func TestARemovedVoterMakesNoMajority(t *testing.T) {
	tellTimes(t, 5, 3, func(s *stage) {
		s.expect(s.req(s.leader, s.change(0, command.AddLearner, s.outsider)), outcome.Committed)
		s.pass(grace)
		firstCut := s.isolate(s.a)
		s.expect(s.req(s.leader, s.change(0, command.Promote, s.outsider)), outcome.Committed)
		s.expect(s.req(s.leader, s.change(0, command.Remove, s.b)), outcome.Committed)
		s.pass(2 * timeout)
		s.a.crash(true)
		s.b.crash(true)
		s.isolate(s.a, s.b)
		firstCut()
		s.start(s.a, s.b)
		s.pass(timeout)

		write := s.req(s.a, s.incr(0))
		s.within(3*grace, "the cut-off node answers", write.answered)
		s.expect(write, outcome.Unknown)
	})
}
