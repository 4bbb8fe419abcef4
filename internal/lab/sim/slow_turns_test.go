package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// reportStarvation has each node's kernel say that it gets a quarter of the processor time that it wants.
func (s *stage) reportStarvation() {
	s.pass(2 * timeout) // so that the leader is not new
	for _, n := range s.nodes {
		n.process.world.Health.NoteProcessorTime(time.Second, 3*time.Second, 3*time.Second)
	}
	for range 10 { // idle links are seldom pinged
		for _, n := range s.nodes {
			s.commit(n)
		}
	}
}

// The nodes answer pings, and their replicas get no turn.
func TestStarvedNodesThatAnswerPingsAreNotCutOff(t *testing.T) {
	tell(t, 5, func(s *stage) {
		term := s.group.term
		s.reportStarvation()
		s.net.dropIf = func(_, _ cluster.NodeID, m *message.Message) bool { return !m.ForMonitor() }
		write := s.req(s.a, s.incr(0))
		s.pass(4 * timeout)
		s.net.dropIf = nil
		s.expect(write, outcome.Committed)
		s.must(s.group.term == term, "the leader stays in office")
	})
}

func TestAStarvedLeaderThatIsCutOffIsReplaced(t *testing.T) {
	tell(t, 5, func(s *stage) {
		term := s.group.term
		s.reportStarvation()
		s.isolate(s.leader)
		write := s.req(s.leader, s.incr(0))
		s.within(timeout, "it is replaced", func() bool { return s.group.term > term })
		s.within(3*timeout, "its write is answered", write.answered)
	})
}

func TestANewLeaderIsNotReplacedForTheWorkOfItsElection(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.leader.crash(false)
		winner := s.successor()
		s.expect(s.req(winner, s.set(0, key(0, 0), strings.Repeat("x", 100_000))), outcome.Committed)
		term := s.group.term
		s.after(timeout/3, winner.pause())
		s.pass(3 * timeout)
		s.must(s.group.term == term, "the new leader stays in office")
	})
}

// The winner has had no work before, so its kernel has shown no starvation yet.
func TestANewLeaderOutlastsALongSilenceFromItsWork(t *testing.T) {
	tell(mark.OpenBug(t, "K26", "the new leader stays in office"), 5, func(s *stage) {
		s.leader.crash(false)
		winner := s.successor()
		term := s.group.term
		s.after(3*timeout/2, winner.pause())
		s.pass(3 * timeout)
		s.must(s.group.term == term, "the new leader stays in office")
	})
}
