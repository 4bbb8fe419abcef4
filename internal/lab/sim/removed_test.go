package sim

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// After a power cut a group of three needs every vote. A replica that has missed
// its own removal must not take the vote of a member with an old disk.
func TestARemovedReplicaDoesNotTakeAVoteThatTheMembersNeed(t *testing.T) {
	tellAmong(t, 3, 5, func(s *stage) {
		removed, oldDisk, added := s.a, s.b, s.nodes[3:]
		s.commit(s.leader)
		s.pass(timeout)
		oldDisk.copyDisk()
		resume := s.suspend(removed)
		s.pass(3 * timeout) // so that no learner is told to fetch from it
		s.moveVoter(removed, added[0])
		s.moveVoter(s.leader, added[1]) // the old leader's replica is not destroyed yet

		for _, n := range added {
			n.crash(true)
		}
		oldDisk.restartFromCopy()
		s.net.dropIf = func(from, to cluster.NodeID, m *message.Message) bool {
			raft, ok := m.Body.(*message.Raft)
			vote := ok && raft.Msg.GetType() == raftpb.MsgVoteResp && !raft.Msg.GetReject()
			s.must(!vote || to != removed.id, "the removed replica gets no vote")
			return false
		}
		resume()
		s.pass(10 * timeout)
		s.must(removed.replica(0).Members.IsVoter(removed.replica(0).Replica), "the removed replica takes itself for a voter")
		s.must(s.leader.replica(0).Trusted, "the old leader's replica still runs")

		s.start(added...)
		s.expectValue(s.successor(), "count", "1")
	})
}
