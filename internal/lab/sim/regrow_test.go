package sim

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/host"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// grow adds each of nodes as a voter, without waiting for members that are away.
func (s *stage) grow(nodes ...*node) {
	for _, n := range nodes {
		for _, op := range []command.ChangeOp{command.AddLearner, command.Promote} {
			s.expect(s.req(s.leader, s.change(0, op, n)), outcome.Committed)
			s.pass(3 * timeout)
		}
	}
}

// growAndWipeTheFirstVoter grows the group to five and commits a write. It then
// cuts the first two voters off together, and restarts the first with an empty disk.
func (s *stage) growAndWipeTheFirstVoter() {
	s.grow(s.nodes[3:]...)
	s.commit(s.leader)

	s.isolate(s.a, s.leader)
	s.leader.crash(false)
	s.leader.wipe()
	s.leader.start()
}

// Two of two voters share only one with a majority of three, and that one may be the lost disk.
func TestAVoterThatMissedTheThirdIsNotElectedByAnEmptyDisk(t *testing.T) {
	tellAmong(t, 2, 5, func(s *stage) {
		s.alter(command.AddLearner, s.outsider)
		s.pass(3 * timeout)

		// a holds the promotion, and is cut off before it hears that this has committed.
		epoch := s.group.members.Epoch
		s.net.censor = func(_, to cluster.NodeID, m *message.Message) bool {
			return to == s.a.id && (s.group.members.Epoch > epoch || !isRaft(m, raftpb.MsgApp))
		}
		s.expect(s.req(s.leader, s.change(0, command.Promote, s.outsider)), outcome.Committed)
		away := s.isolate(s.a)
		s.net.censor = nil
		s.pass(2 * timeout)
		s.growAndWipeTheFirstVoter()
		away()
		s.pass(grace + 5*timeout)
		s.expectRefusal(s.a)
	})
}

// The same holds for the barrier of a leader that two trusted voters elected.
func TestALeaderThatMissedTheThirdDoesNotAdmitAnEmptyDisk(t *testing.T) {
	tellAmong(t, 2, 5, func(s *stage) {
		s.alter(command.AddLearner, s.outsider)
		s.pass(3 * timeout)

		// a holds the promotion, and is handed the lead before it hears that this has committed.
		epoch := s.group.members.Epoch
		s.net.censor = func(from, to cluster.NodeID, m *message.Message) bool {
			if s.group.members.Epoch == epoch {
				return to == s.a.id && !isRaft(m, raftpb.MsgApp)
			}
			election := isRaft(m, raftpb.MsgTimeoutNow) || isRaft(m, raftpb.MsgVote) || isRaft(m, raftpb.MsgVoteResp)
			return (from == s.a.id || to == s.a.id) && !election
		}
		s.req(s.leader, s.change(0, command.Promote, s.outsider))
		s.await("the promotion to commit", func() bool { return s.group.members.Epoch > epoch })
		s.leader.do(func(h *host.Host) { h.Transfer(0, s.a.id) })
		s.await("a to lead", func() bool { return s.group.leader() == s.a })
		resume := s.a.pause()
		away := s.isolate(s.a)
		s.net.censor = nil
		s.pass(5 * timeout)
		s.growAndWipeTheFirstVoter()
		away()
		resume()
		s.pass(grace + 5*timeout)
		s.expectRefusal(s.a)
	})
}

// proposeThird leaves the outsider's promotion in both voters' logs, with nobody knowing that both hold it.
func (s *stage) proposeThird() {
	s.alter(command.AddLearner, s.outsider)
	s.pass(3 * timeout)
	s.net.censor = func(from, _ cluster.NodeID, m *message.Message) bool {
		return from == s.a.id && isRaft(m, raftpb.MsgAppResp)
	}
	s.req(s.leader, s.change(0, command.Promote, s.outsider))
	s.pass(timeout / 4)
}

// The learner cannot run, so it must not get entries that only the lost disk had.
func TestTwoVotersElectWithTheLearnerThatTheyWerePromoting(t *testing.T) {
	tellAmong(t, 2, 5, func(s *stage) {
		s.proposeThird()
		away := s.unlink(s.leader, s.a)
		s.req(s.leader, s.incr(0))
		s.pass(timeout / 4)
		s.leader.crash(false)
		s.leader.wipe()
		s.net.censor = nil
		away()
		s.leader.start()
		s.pass(grace + 5*timeout)
		s.commit(s.a)
		s.reached("vote.learner-asked")
	})
}

func TestAPowerCutDuringTheThirdPromotionEndsInAnElection(t *testing.T) {
	tellAmong(t, 2, 5, func(s *stage) {
		s.proposeThird()
		for _, n := range s.nodes {
			n.crash(true)
		}
		s.net.censor = func(from, _ cluster.NodeID, m *message.Message) bool {
			return from == s.outsider.id && isRaft(m, raftpb.MsgVoteResp)
		}
		elections := s.marks["election.won"]
		s.start(s.nodes...)
		s.pass(2 * timeout)
		s.must(s.marks["election.won"] == elections, "nobody is elected without the learner's vote")

		s.net.censor = nil
		s.pass(grace + 5*timeout)
		s.commit(s.a)
		s.reached("vote.learner-asked")
	})
}
