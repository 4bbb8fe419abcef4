package sim

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// The old leader has an entry that nobody else has, and then a disk that hangs.
func TestAMuteReplicaWithTheNewestLogDoesNotHoldUpAColdElection(t *testing.T) {
	tell(t, 5, func(s *stage) {
		reconnect := s.isolate(s.leader)
		s.req(s.leader, s.incr(0))
		s.moment()
		for _, n := range except(s.nodes, s.leader) {
			n.crash(false)
		}
		s.leader.diskStalled = true
		s.pass(2 * timeout)
		reconnect()
		s.start(s.nodes...)
		write := s.req(s.outsider, s.incr(0))
		s.within(25*timeout+2*grace, "the write is answered", write.answered)
		s.expect(write, outcome.Committed)
	})
}

func TestAMuteLearnerHidesNoCut(t *testing.T) {
	tellAmong(t, 3, 5, func(s *stage) {
		s.alter(command.AddLearner, s.outsider)
		s.outsider.diskStalled, s.a.diskStalled = true, true
		s.commit(s.leader)
		s.isolate(s.a, s.outsider)
		s.pass(30 * timeout)
		for _, n := range []*node{s.a, s.outsider} {
			write := s.req(n, s.incr(0))
			s.within(3*timeout, "the write is answered", write.answered)
			s.expect(write, outcome.Unknown)
		}
	})
}

func TestAMajorityThatIsMuteInAColdStartCutsNobodyOff(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.restartTogether(s.nodes...)
		s.a.diskStalled, s.b.diskStalled, s.c.diskStalled = true, true, true
		calls := []*call{s.req(s.a, s.incr(0)), s.req(s.d, s.incr(0)), s.req(s.outsider, s.incr(0))}
		s.pass(40 * timeout)
		s.heal()
		for _, c := range calls {
			s.expect(c, outcome.Committed)
		}
	})
}
