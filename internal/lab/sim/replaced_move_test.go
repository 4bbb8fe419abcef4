package sim

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// No map lists the replacement, so the group knows only what the replacement has told it.
// The leader that was told is gone when the old process is added.
func TestAReplacedProcessDoesNotBecomeAVoter(t *testing.T) {
	tell(t, 5, func(s *stage) {
		x := s.outsider
		old := s.replaceMachine(x)
		s.within(10*timeout, "the replacement rejoins", func() bool { return !x.stillForgetful() })
		s.leader.crash(false)
		heir := s.successor()
		s.pass(timeout)

		changeBack := s.runInstead(x, old)
		s.expect(s.req(heir, s.change(0, command.AddLearner, x)), outcome.Committed)
		s.pass(3 * timeout)
		s.must(x.process.world.Replaced, "the old process knows that it has been replaced")
		s.req(heir, s.change(0, command.Promote, x))
		s.pass(3 * timeout)
		member, _ := s.group.members.On(x.id)
		s.must(member.Learner, "the old process is no voter")
		changeBack()
	})
}

func TestAReplacementHasNotRejoinedUntilAMajorityKnowsOfIt(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.loseRaft(raftpb.MsgApp, s.a)
		s.replaceMachine(s.outsider)
		s.pass(3 * timeout)
		s.must(s.outsider.stillForgetful(), "the replacement waits")
		s.net.censor = nil
		s.within(10*timeout, "the replacement rejoins", func() bool { return !s.outsider.stillForgetful() })
	})
}
