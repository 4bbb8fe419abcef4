package sim

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// grantAllButItsOwnVote kills the leader of five, and stalls the disk of the first candidate as it asks for votes.
func (s *stage) grantAllButItsOwnVote() (candidate *node) {
	term, granted := s.group.term, map[cluster.NodeID]bool{}
	s.onSend = func(n *node, body message.Body) { // a censor would bring the pre-vote back
		raft, ok := body.(*message.Raft)
		switch {
		case !ok:
		case raft.Msg.GetType() == raftpb.MsgVote && candidate == nil:
			candidate, n.diskStalled = n, true
		case raft.Msg.GetType() == raftpb.MsgVoteResp && !raft.Msg.GetReject():
			granted[n.id] = true
		}
	}
	s.leader.crash(false)
	s.within(3*timeout, "the other three have voted", func() bool { return len(granted) == 3 })
	s.moment()
	s.must(candidate.image[0].state.Term == term, "the candidate's term is not durable")
	s.must(s.group.term == term, "it does not lead")
	return candidate
}

func TestACandidateLeadsOnlyOnceItsOwnVoteIsDurable(t *testing.T) {
	tell(t, 5, func(s *stage) {
		candidate := s.grantAllButItsOwnVote()
		candidate.diskStalled = false
		s.commit(s.successor())
	})
}

func TestATermThatItsCandidateForgetsIsClosedLikeAnyOther(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.commit(s.leader)
		candidate := s.grantAllButItsOwnVote()
		forgotten := candidate.replica(0).Term
		attempt := s.send(candidate, newCall(s.incr(0), history.FailFast, forgotten), nil)
		s.moment()
		candidate.crash(false)
		candidate.diskStalled = false
		s.start(candidate, s.leader)
		s.must(candidate.replica(0).Term < forgotten, "the candidate has forgotten its term")

		s.successor()
		s.must(s.group.term > forgotten, "the votes for its earlier start elect nobody")
		s.expect(s.fate(candidate, attempt), outcome.NotApplied)
		s.expectValue(candidate, "count", "1")
	})
}
