package sim

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// Stories in which a replica sits out the grace period and is paused, and only later are two disks lost.

// waitWithoutD restarts the leader and a while d is cut off. Only the leader may run, and lose names what else is lost.
func (s *stage) waitWithoutD(lose func(*message.Message) bool) (reconnect func()) {
	reconnect = s.isolate(s.d)
	s.net.dropIf = func(from, _ cluster.NodeID, m *message.Message) bool {
		return lose(m) || from != s.leader.id && isRaft(m, raftpb.MsgPreVote)
	}
	s.restartTogether(s.leader, s.a)
	return reconnect
}

// loseTwoDisksBehindAPause pauses the leader and a. The others commit a write, and b and c forget it.
// Then all five answer within half the grace period, d last. Until then, lose names what else is lost.
func (s *stage) loseTwoDisksBehindAPause(reconnect func(), lose ...func(*message.Message) bool) {
	resume := s.suspend(s.leader, s.a)
	s.moment()
	s.b.copyDisk()
	s.c.copyDisk()
	s.net.dropIf = nil
	reconnect()
	s.successor()
	s.commit(s.d)
	s.moment() // a message that is still on its way would remind b and c of the term

	reconnect = s.isolate(s.d)
	s.isolate(s.outsider)
	s.b.restartFromCopy()
	s.c.restartFromCopy()
	s.moment()
	s.net.dropIf = func(_, _ cluster.NodeID, m *message.Message) bool { return len(lose) > 0 && lose[0](m) }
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

// The candidate learns of the new starts from their votes alone.
func TestACandidateWaitsAgainForVotersWhoseVotesComeBeforeTheirStandings(t *testing.T) {
	tell(t, 5, func(s *stage) {
		reconnect := s.waitWithoutD(func(m *message.Message) bool { return isRaft(m, raftpb.MsgPreVote) })
		s.pass(2 * grace)
		s.loseTwoDisksBehindAPause(reconnect, func(m *message.Message) bool {
			_, standing := m.Body.(*message.Standing)
			return standing
		})
	})
}

// All five elect the leader. It has waited for d to back its barrier for most of the grace period when it is paused.
func TestALeaderWaitsAgainForBackersThatHaveRestartedDuringItsWait(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.net.dropIf = func(from, to cluster.NodeID, m *message.Message) bool {
			return to == s.d.id && isFromLeader(m) || from != s.leader.id && isRaft(m, raftpb.MsgPreVote)
		}
		s.restartTogether(s.leader, s.a)
		s.must(s.successor() == s.leader, "all five elect the leader")
		reconnect := s.isolate(s.d)
		s.pass(grace * 9 / 10)
		s.must(!s.leader.replica(0).Trusted, "the leader still waits")
		admitted := false
		s.loseTwoDisksBehindAPause(reconnect, func(m *message.Message) bool {
			_, admit := m.Body.(*message.Admit)
			admitted = admitted || admit
			return false
		})
		s.must(!admitted, "nobody is admitted on the word of two lost disks")
	})
}

// Four voters are up. Two replicas without a vote start again and again.
func TestLearnersThatKeepRestartingDoNotPutOffAColdElection(t *testing.T) {
	tellAmong(t, 5, 7, func(s *stage) {
		learners := s.nodes[5:]
		for _, n := range learners {
			s.expect(s.req(s.leader, s.change(0, command.AddLearner, n)), outcome.Committed)
			s.pass(3 * timeout)
		}
		s.d.crash(false)
		s.restartTogether(s.leader, s.a, s.b, s.c)
		term := s.group.term
		for range 10 {
			s.restartTogether(learners...)
			s.pass(grace / 2)
		}
		s.must(s.group.term > term, "four voters elect a leader")
		s.commit(s.a)
	})
}

// Three voters stay up. The other two keep crashing, and one of them is up at a time.
func TestTwoVotersThatRestartInTurnDoNotPutOffAColdElection(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.blackout(nil)
		s.start(s.leader, s.a, s.b, s.outsider)
		term := s.group.term
		for i := range 20 {
			n := []*node{s.c, s.d}[i%2]
			n.start()
			s.pass(2 * timeout)
			n.crash(false)
			s.pass(timeout / 10)
		}
		s.must(s.group.term > term, "four voters elect a leader")
		s.commit(s.a)
	})
}

// Six voters of nine stay up, which is enough by itself. One is down, and two keep restarting together.
func TestTwoVotersThatKeepRestartingDoNotPutOffAColdElectionAmongNine(t *testing.T) {
	tellTimes(t, 3, 9, func(s *stage) {
		s.blackout(nil)
		s.start(s.nodes[:8]...)
		term := s.group.term
		for range 10 {
			s.restartTogether(s.nodes[6:8]...)
			s.pass(grace / 2)
		}
		s.must(s.group.term > term, "six voters elect a leader")
		s.commit(s.nodes[0])
	})
}

// One node stays away after a power cut. The others stall in turn, so often that the four are never in touch for a whole grace period.
func TestStallsDoNotBeginTheGracePeriodAgain(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.blackout(nil)
		s.start(except(s.nodes, s.d)...)
		term := s.group.term
		for _, n := range []*node{s.leader, s.a, s.b, s.c} {
			s.pass(grace / 4)
			resume := n.pause()
			s.pass(2 * timeout)
			resume()
		}
		s.must(s.group.term > term, "a leader is elected")
	})
}
