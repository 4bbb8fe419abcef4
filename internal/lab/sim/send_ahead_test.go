package sim

import (
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

const (
	slowSync  = timeout / 5
	aheadSize = 10_000 // of the value that a new leader is sent
)

// electOnSlowDisks returns a successor that has just sent its first append, and will have no answer for a sync.
func (s *stage) electOnSlowDisks() *node {
	for _, n := range s.nodes {
		n.diskBacklog = slowSync
		s.lasting(func() { n.diskBacklog = 0 })
	}
	s.commit(s.a)
	s.pass(3 * slowSync)
	s.leader.crash(false)
	next := s.successor()
	s.pass(slowSync / 20)
	return next
}

// onLargeAppend drops each append of aheadSize or more for which lose says so.
func (s *stage) onLargeAppend(lose func(to cluster.NodeID) bool) {
	s.net.dropIf = func(_, to cluster.NodeID, m *message.Message) bool {
		raft, ok := m.Body.(*message.Raft)
		if !ok || raft.Msg.GetType() != raftpb.MsgApp {
			return false
		}
		var e message.Encoder
		e.Add(m)
		return len(e.Frame()) >= aheadSize && lose(to)
	}
}

func TestANewLeadersWritesDoNotWaitForItsFirstCommit(t *testing.T) {
	tell(t, 5, func(s *stage) {
		next := s.electOnSlowDisks()
		commit, copies := next.replica(0).Commit, map[cluster.NodeID]int{}
		s.onLargeAppend(func(to cluster.NodeID) bool {
			copies[to]++
			return false
		})
		expectOneCopyEach := func(when string) {
			for _, n := range except([]*node{s.a, s.b, s.c, s.d}, next) {
				s.must(copies[n.id] == 1, "each follower has been sent the write once "+when)
			}
		}
		write := s.req(next, s.set(0, key(0, 1), strings.Repeat("x", aheadSize)))
		s.pass(slowSync / 4)
		s.must(next.replica(0).Commit == commit, "the term's first entry has yet to commit")
		expectOneCopyEach("before that")
		s.expect(write, outcome.Committed)
		s.pass(timeout)
		expectOneCopyEach("in the end")
	})
}

func TestWritesThatWereSentAheadAndLostAreSentAgain(t *testing.T) {
	tell(t, 5, func(s *stage) {
		next := s.electOnSlowDisks()
		term, copies := s.group.term, map[cluster.NodeID]int{}
		s.onLargeAppend(func(to cluster.NodeID) bool {
			copies[to]++
			return copies[to] == 1
		})
		write := s.req(next, s.set(0, key(0, 1), strings.Repeat("x", aheadSize)))
		s.within(timeout, "the write is answered", func() bool { return write.returned != 0 })
		s.expect(write, outcome.Committed)
		s.reached("leader.sent-ahead")
		s.must(s.group.term == term, "that needs no election")
	})
}

// The learner says in its heartbeats' answers that it is fetching, and so is sent no entries.
func TestANewLeaderDoesNotSpinOnALearnerThatIsCatchingUp(t *testing.T) {
	tell(t, 5, func(s *stage) {
		loseAcks, fetching := false, false
		s.net.dropIf = func(_, _ cluster.NodeID, m *message.Message) bool {
			switch body := m.Body.(type) {
			case *message.Chunk:
				return true
			case *message.Raft:
				fetching = fetching || body.Fetching
				return loseAcks && body.Msg.GetType() == raftpb.MsgAppResp
			}
			return false
		}
		s.expect(s.req(s.leader, s.change(0, command.AddLearner, s.outsider)), outcome.Committed)
		s.within(5*timeout, "the learner is fetching", func() bool { return fetching })
		loseAcks = true
		s.leader.crash(false)
		next := s.successor()
		s.pass(timeout / 3)
		write := s.req(next, s.incr(0))
		s.pass(timeout / 4)
		s.must(next.replica(0).Leading && write.returned == 0, "the write waits for the term's first commit")
		s.must(next.process.spins == 0, "the leader waits too")
		s.net.dropIf = nil
		s.expect(write, outcome.Committed)
	})
}
