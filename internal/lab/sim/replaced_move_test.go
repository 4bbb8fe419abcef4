package sim

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

func TestAReplacedProcessIsGivenNoNewReplica(t *testing.T) {
	tell(t, 5, func(s *stage) {
		x := s.outsider
		change := func(op command.ChangeOp, n *node) {
			s.expect(s.req(s.leader, s.change(0, op, n)), outcome.Committed)
			s.pass(3 * timeout)
		}
		swap := func(m machine) machine {
			s.within(timeout, "its disk is idle", func() bool { return x.process.drive.syncing == idle })
			x.pause()
			was := machine{x.process, x.contents}
			x.process, x.contents = m.process, m.contents
			x.process.paused = false
			x.process.wake()
			return was
		}
		old := s.replaceMachine(x)
		s.within(10*timeout, "the replacement rejoins", func() bool { return !x.stillForgetful() })
		replacement := swap(old)
		change(command.AddLearner, x)
		change(command.Promote, x)
		change(command.Remove, s.d)
		s.a.copyDisk()
		mend := s.isolate(s.b, s.c)
		s.commit(s.leader) // on the leader, a and the old process

		s.suspend(s.leader)
		s.a.crash(true)
		swap(replacement)
		s.must(len(x.process.host.Rejoining(nil)) == 0, "the replacement says that it has rejoined")
		s.a.restartFromCopy()
		s.publish(1)
		mend()
		s.noSuccessor()
	})
}
