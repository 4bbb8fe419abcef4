package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/lab/history"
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
		s.net.dropIf = nil

		s.within(50*timeout, "a leader is elected", func() bool { return s.group.term > write.Term })
		elected := s.now
		s.within(50*timeout, "the write is decided", write.definite)
		took := write.finished - elected
		s.must(took <= 2*timeout, "the verdict comes within two timeouts of the election, and not after "+took.String())
	})
}

// leaveFarBehind isolates a until it needs a second to catch up.
func (s *stage) leaveFarBehind() (rejoin func()) {
	rejoin = s.isolate(s.a)
	for i := range 100 {
		s.expect(s.req(s.b, s.set(0, key(0, fmt.Sprint("ballast", i)), strings.Repeat("x", 10_000))), outcome.Committed)
	}
	s.pass(timeout)
	return rejoin
}

// The old leader's answer is lost, but its followers have heard that the write committed.
func TestAWriteThatIsKnownToHaveCommittedDoesNotWaitForALaggard(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		rejoin := s.leaveFarBehind()
		intercept[*message.Answers](s, s.leader, s.outsider)
		write := s.once(s.outsider, s.incr(0))
		s.pass(timeout / 3)
		s.leader.crash(false)
		rejoin()
		s.successor()
		s.promisedVerdicts(s.latestElection(), write)
		s.must(write.committed(), "the write has committed")
	})
}

// The write names a term that is over, so it is never forwarded.
func TestAWriteThatWasNeverSentDoesNotWaitForALaggard(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		rejoin, old := s.leaveFarBehind(), s.group.term
		s.leader.crash(false)
		rejoin()
		s.successor()
		s.moment()
		write := s.send(s.b, newCall(s.incr(0), history.FailFast, old), nil)
		s.expect(write, outcome.NotApplied, outcome.NoLeader)
	})
}

// Writes of 14 MB overfill the origin's window at the leader, so that the last has not left when the leader dies.
func TestAWriteThatWaitedAtItsOriginDoesNotWaitForALaggard(t *testing.T) {
	tellAlone(t, 1, 3, 4, func(s *stage) {
		rejoin := s.leaveFarBehind()
		intercept[*message.Forward](s, s.outsider, s.leader)
		var last *call
		for range 14 {
			last = s.send(s.outsider, newCall(s.set(0, key(0, "plan"), strings.Repeat("x", 1_000_000)), history.FailFast, 0), nil)
			s.pass(time.Millisecond)
		}
		s.leader.crash(false)
		rejoin()
		s.successor()
		s.promisedVerdicts(s.latestElection(), last)
		s.reached("write.never-sent")
	})
}
