package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// One entry needs six seconds in each lane. A leader gives up a log that is stuck for four.
func TestALeaderWaitsForAnAppendThatIsStillInItsLanes(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		s.withoutSuspicion()
		s.narrowLanes(20 * time.Microsecond)
		term := s.group.term
		write := s.req(s.leader, s.set(0, key(0, 1), strings.Repeat("x", 300_000)))
		s.within(time.Minute, "the write commits", write.committed)
		s.must(s.group.term == term, fmt.Sprint("the leader stays in office, but the term has risen by ", s.group.term-term))
		s.pass(10 * time.Second)
	})
}

// Such an entry has not committed when its leader dies. The successor must send it to the one voter that is left.
func TestASuccessorWaitsForAnAppendThatIsStillInItsLane(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		s.withoutSuspicion()
		s.net.dropIf = func(from, to cluster.NodeID, m *message.Message) bool {
			raft, ok := m.Body.(*message.Raft)
			return ok && (raft.Msg.GetType() == raftpb.MsgApp && to == s.b.id || raft.Msg.GetType() == raftpb.MsgAppResp && from == s.a.id)
		}
		s.req(s.leader, s.set(0, key(0, 1), strings.Repeat("x", 300_000)))
		s.pass(timeout / 2)
		s.leader.crash(false)
		s.net.dropIf = nil
		s.narrowLanes(20 * time.Microsecond)
		s.successor()
		term := s.group.term
		s.within(time.Minute, "a write commits", s.req(s.a, s.incr(0)).committed)
		s.must(s.group.term == term, fmt.Sprint("the successor stays in office, but the term has risen by ", s.group.term-term))
		s.pass(10 * time.Second)
	})
}

// The lanes are never empty, and no append arrives.
func TestALeaderWhoseAppendsAreLostGivesUpThoughItsLanesAreBusy(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		s.withoutSuspicion()
		s.loseRaft(raftpb.MsgApp)
		s.narrowLanes(20 * time.Microsecond)
		s.req(s.leader, s.incr(0))
		for end := s.now + 2*grace + 30*timeout; s.now < end && s.marks["leader.abdicated"] == 0; s.pass(timeout / 2) {
			for _, n := range []*node{s.a, s.b} {
				s.net.enqueue(&s.net.links[s.leader.id][n.id], message.Data, 5500)
			}
		}
		s.reached("leader.appends-travel")
		s.reached("leader.abdicated")
	})
}

// Each entry needs about a timeout in the lanes. In some timings a follower therefore counts as behind, and then again does not.
func TestEntriesInALaneAreNotSentAgainToAFollowerThatWasBehind(t *testing.T) {
	tellTimes(t, 6, 3, func(s *stage) {
		const writes, size = 100, 10_000
		s.withoutSuspicion()
		s.narrowLanes(20 * time.Microsecond)
		sent := map[cluster.NodeID]int{}
		s.net.dropIf = func(_, to cluster.NodeID, m *message.Message) bool {
			if raft, ok := m.Body.(*message.Raft); ok {
				for _, e := range raft.Msg.Entries {
					sent[to] += len(e.Data)
				}
			}
			return false
		}
		for i := range writes {
			s.req(s.leader, s.set(0, key(0, i%5), strings.Repeat("x", size)))
			s.pass(201 * time.Millisecond)
		}
		most := max(sent[s.a.id], sent[s.b.id])
		s.must(most < writes*size*11/10, fmt.Sprint("no follower is sent much over ", writes*size, " bytes, but one was sent ", most))
	})
}
