package sim

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// Stories in which a replica sits out the grace period and is paused, and only later are two disks lost.

// waitWithoutD restarts the leader and a while d is cut off. Only the leader may run, and lose names what else is lost.
func (s *stage) waitWithoutD(lose func(*message.Message) bool) (reconnect func()) {
	reconnect = s.isolate(s.d)
	s.net.censor = func(from, _ cluster.NodeID, m *message.Message) bool {
		return lose(m) || from != s.leader.id && isRaft(m, raftpb.MsgPreVote)
	}
	s.restartTogether(s.leader, s.a)
	return reconnect
}

// loseTwoDisksBehindAPause pauses the leader and a. The others commit a write, and b and c forget it.
// Then all five answer within half the grace period, d last.
func (s *stage) loseTwoDisksBehindAPause(reconnect func()) {
	resume := s.suspend(s.leader, s.a)
	s.moment()
	s.b.copyDisk()
	s.c.copyDisk()
	s.net.censor = nil
	reconnect()
	s.successor()
	s.commit(s.d)

	reconnect = s.isolate(s.d)
	s.isolate(s.outsider)
	s.b.restartFromCopy()
	s.c.restartFromCopy()
	s.moment()
	resume()
	s.pass(grace / 2)
	reconnect()
	s.heal()
	s.expectValue(s.a, "count", "1")
}

func TestALeaderWaitsAgainForVotersThatHaveRestartedSinceItsElection(t *testing.T) {
	tell(t, 5, func(s *stage) {
		reconnect := s.waitWithoutD(isFromLeader)
		s.must(s.successor() == s.leader, "four elect the leader")
		s.loseTwoDisksBehindAPause(reconnect)
	})
}

func TestACandidateWaitsAgainForVotersThatHaveRestartedSinceItsWait(t *testing.T) {
	tell(t, 5, func(s *stage) {
		reconnect := s.waitWithoutD(func(m *message.Message) bool { return isRaft(m, raftpb.MsgPreVote) })
		s.pass(2 * grace)
		s.loseTwoDisksBehindAPause(reconnect)
	})
}
