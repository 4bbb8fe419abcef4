package sim

import (
	"fmt"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// A minority crashes. Of the three that are left, one has been cut off for a while, and needs a snapshot.
func TestVerdictsDoNotWaitForAVotersSnapshot(t *testing.T) {
	tell(mark.OpenBug(t, "P5", "within two timeouts of the election, and not after"), 5, func(s *stage) {
		rejoin := s.isolate(s.a)
		for i := range 200 { // two seconds' worth, at this stage's megabyte a second
			s.expect(s.req(s.b, s.set(0, key(0, fmt.Sprint("ballast", i)), strings.Repeat("x", 10_000))), outcome.Committed)
		}
		s.pass(timeout)
		s.leader.crash(false)
		s.d.crash(false)
		rejoin()
		write := s.req(s.b, s.incr(0))
		s.successor()
		s.promisedVerdicts(s.latestElection(), write)
	})
}

// Two followers have been frozen, and the leader dies just after they wake. Nobody has
// restarted, no disk is lost, and the four that are left all reach each other.
func TestVerdictsArePromptThoughTheSuccessorNeedsAVoterThatIsBehind(t *testing.T) {
	tell(mark.OpenBug(t, "P5", "within two timeouts of the election, and not after"), 5, func(s *stage) {
		wake := s.lasting(all(s.a.pause(), s.b.pause()))
		mend := s.isolate(s.a, s.b) // as when their sockets are full
		for i := range 500 {        // 1 MB, which is one second of the stage's bulk lane
			s.expect(s.req(s.leader, s.set(0, key(0, seats+i), strings.Repeat("x", 2000))), outcome.Committed)
		}
		s.pass(2 * timeout)

		s.loseRaft(raftpb.MsgApp)
		write := s.once(s.c, s.incr(0))
		s.moment()
		mend()
		wake()
		s.leader.crash(false)
		s.net.censor = nil

		s.within(50*timeout, "a leader is elected", func() bool { return s.group.term > write.Term })
		elected := s.now
		s.within(50*timeout, "the write is decided", write.definite)
		took := write.finished - elected
		s.must(took <= 2*timeout, "the verdict comes within two timeouts of the election, and not after "+took.String())
	})
}
