package sim

import (
	"fmt"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// Stories in which a node is slow, and must not be sent the same thing over and over.

func TestAFailedDiskIsOfferedFewSnapshots(t *testing.T) {
	tell(t, 3, func(s *stage) {
		rejoin := s.leaveBehind()
		mend := s.lasting(setFor(&s.a.unfit, true))
		s.net.dropIf = func(_, _ cluster.NodeID, m *message.Message) bool {
			_, is := m.Body.(*message.Chunk)
			return is
		}
		rejoin()
		s.pass(200 * timeout)
		offers := s.marks["snapshot.sent"]
		s.must(2 <= offers && offers <= 6, fmt.Sprintf("it is offered a few, not %d", offers))

		s.net.dropIf = nil
		mend()
		s.within(10*timeout, "it gets one when it is fit", func() bool { return s.marks["snapshot.installed"] > 0 })
	})
}

func TestASlowDiskIsSentAProbeOnce(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.loseRaft(raftpb.MsgApp, s.b)
		s.commit(s.b)
		copies := map[uint64]int{}
		s.net.dropIf = func(_, to cluster.NodeID, m *message.Message) bool {
			if raft, ok := m.Body.(*message.Raft); ok && to == s.a.id {
				for _, e := range raft.Msg.Entries {
					copies[e.GetIndex()]++
				}
			}
			return false
		}
		lost := s.leader.replica(0).Last
		s.a.diskStalled = true
		s.pass(3 * timeout)
		s.must(copies[lost] == 1, fmt.Sprintf("the lost entry is sent once more, not %d times", copies[lost]))
	})
}

func TestAQueueThatMovesIsNotSentAgain(t *testing.T) {
	tell(t, 3, func(s *stage) {
		// Each write waits an election timeout for its answer, and answers keep coming.
		var late []func()
		var writes []*call
		for i := range 40 {
			if i >= 4 {
				late[i-4]()
			}
			late = append(late, intercept[*message.Answers](s, s.leader, s.a))
			writes = append(writes, s.req(s.a, s.incr(0)))
			if s.pass(timeout / 4); i == 8 {
				s.marks["write.overdue"] = 0
			}
		}
		s.must(s.marks["write.overdue"] == 0, "nothing is overdue once answers have begun")
		s.net.dropIf = nil
		s.expect(writes[len(writes)-1], outcome.Committed)
	})
}
