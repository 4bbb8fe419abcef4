package sim

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// withholdGuess has n take its state of group 0 for a guess. The story fails if n answers from that state, or copies it.
func (s *stage) withholdGuess(n *node) (accept func()) {
	n.process.world.Guessed = []cluster.GroupID{0}
	s.net.dropIf = func(from, _ cluster.NodeID, m *message.Message) bool {
		usesState := false
		switch body := m.Body.(type) {
		case *message.ReadReply, *message.Answers:
			usesState = true
		case *message.Behind:
			body.Source, body.SourceNode = n.replica(0).Replica, n.id // as a leader of b01ab46a may
		case *message.Chunk:
			usesState = body.Form == message.Snapshot || body.Form == message.Difference
		}
		s.must(!usesState || from != n.id || m.Group != 0 || n.process.world.Guessed == nil, "a guess stays at its node")
		return false
	}
	return func() { n.process.world.Guessed = nil }
}

func TestAGuesserGivesNoSnapshot(t *testing.T) {
	tell(t, 3, func(s *stage) {
		rejoin := s.leaveBehind()
		s.withholdGuess(s.b)
		rejoin()
		s.awaitCatchUp(s.a, 6*timeout)
		s.reached("catch-up.refused")
		s.reached("snapshot.installed")
	})
}

func TestAGuesserWithTheLongestLogOnlyHandsOver(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.keepLongLogs()
		rejoin := s.isolate(s.a)
		s.commit(s.leader)
		s.withholdGuess(s.b)
		s.leader.crash(false)
		rejoin()
		s.within(10*timeout, "the replica that has not guessed leads", func() bool { return s.group.leader() == s.a })
		s.reached("leader.unfit")
		s.pass(timeout)
		s.commit(s.b)
		s.expectValue(s.b, "count", "2")
	})
}

func TestAGuesserThatLeadsServesNothingUntilItsGuessIsAccepted(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.a.process.world.Guessed, s.b.process.world.Guessed = []cluster.GroupID{0}, []cluster.GroupID{0}
		accept := s.withholdGuess(s.leader)
		s.pass(timeout)
		write := s.req(s.a, s.incr(0))
		s.expectRefusal(s.a)
		s.expectRefusal(s.leader)
		s.must(!write.answered(), "the write waits")
		accept()
		s.expect(write, outcome.Committed)
		s.expectValue(s.a, "count", "1")
	})
}
