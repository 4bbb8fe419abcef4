package sim

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// The reply to a read tells a of a commit, in the same turn in which it is asked to lead.
// Raft takes such news as a heartbeat, which would end the candidacy.
func TestAHandoverSucceedsThoughItsReceiverHearsOfACommitAtOnce(t *testing.T) {
	tellTimes(t, 40, 5, func(s *stage) {
		term := s.group.term
		s.pass(s.upTo(timeout / 5)) // no heartbeat or tick may come between
		s.commit(s.leader)
		s.moment()
		var wake func()
		s.onSend = func(n *node, body message.Body) {
			if _, asks := body.(*message.IndexRequest); asks && wake == nil {
				wake = func() {}
				s.after(0, func() { wake = n.pause() })
			}
		}
		s.plain(s.a, readAll(0))
		s.pass(timeout / 40)
		s.transfer(s.group, s.a)
		s.pass(timeout / 40)
		wake()
		s.pass(timeout / 4)
		s.must(s.group.leader() == s.a && s.group.term == term+1, "a leads the next term")
	})
}

func (s *stage) prefer(nodes ...*node) {
	var order []cluster.NodeID
	for _, n := range nodes {
		order = append(order, n.id)
	}
	for _, n := range s.nodes {
		n.process.world.Successors = [][]cluster.NodeID{order}
	}
}

func TestThePreferredSuccessorLeadsThoughAnotherHasALongerLog(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.prefer(s.c, s.b, s.d, s.a)
		s.loseRaft(raftpb.MsgApp, s.a)
		write := s.once(s.b, s.incr(0))
		s.moment()
		s.leader.crash(false)
		s.net.dropIf = nil
		s.must(s.successor() == s.c, "c leads")
		s.expect(write, outcome.NotApplied, outcome.TermClosed)
	})
}

func TestAPreferredSuccessorThatCannotWinDelaysNobody(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.prefer(s.c, s.b, s.d, s.a)
		s.loseRaft(raftpb.MsgApp, s.a, s.b)
		s.commit(s.a)
		s.leader.crash(false)
		s.net.dropIf = nil
		s.within(30*time.Millisecond, "b leads", func() bool { return s.group.leader() == s.b })
	})
}
