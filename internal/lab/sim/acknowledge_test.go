package sim

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
)

// Raft answers an append from below its commit index by acknowledging that index,
// without comparing any entry. A replica can learn of a commit from the map, and stay
// in an earlier term. It then acknowledges entries that a deposed leader has yet to write.
func TestADeposedLeaderDoesNotCountAnAcknowledgementOfOtherEntries(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.withoutSuspicion()
		s.b.copyDisk()
		s.c.copyDisk()

		// A change of members, at the end of a long log, reaches only a.
		reconnect := s.isolate(s.leader, s.a)
		for range 20 {
			s.once(s.leader, s.incr(0))
			s.pass(timeout / 40)
		}
		s.req(s.leader, s.change(0, command.AddLearner, s.outsider))
		s.moment()
		s.leader.copyDisk()

		// d is elected without it, and paused before anyone has its entries.
		var probes [2]message.Encoder // for the two with the long log
		var acks message.Encoder
		long, reachesD := []*node{s.a, s.leader}, []*node{s.b, s.c}
		s.net.dropIf = func(from, to cluster.NodeID, m *message.Message) bool {
			if i := slices.Index(long, s.node(to)); i >= 0 && from == s.d.id && isRaft(m, raftpb.MsgApp) {
				probes[i].Reset()
				probes[i].Add(m)
			}
			return isRaft(m, raftpb.MsgPreVote) && from != s.d.id || isRaft(m, raftpb.MsgApp) || isRaft(m, raftpb.MsgHeartbeat)
		}
		s.must(s.successor() == s.d, "d is elected")
		term := s.group.term
		s.moment()
		resume := s.d.pause()

		// The first leader is elected again, and commits the change and a write.
		alone := s.a
		reachesD = nil
		s.net.dropIf = func(from, to cluster.NodeID, m *message.Message) bool {
			if to == s.d.id && isRaft(m, raftpb.MsgAppResp) && m.Body.(*message.Raft).Msg.GetTerm() == term && s.node(from) == alone {
				acks.Add(m)
			}
			if from == s.d.id || to == s.d.id {
				return !slices.Contains(reachesD, s.node(from)) && !slices.Contains(reachesD, s.node(to))
			}
			return s.node(from) == alone || s.node(to) == alone
		}
		reconnect()
		s.must(s.successor() == s.leader, "the first leader is elected again")
		s.commit(s.leader)

		// a hears of the change from the map, and answers d. So does the leader, from an old disk.
		for i, n := range long {
			alone = n
			if n == s.leader {
				s.moment()
				n.restartFromCopy()
			}
			s.publish(1)
			s.pass(timeout)
			s.must(n.replica(0).Commit == s.group.members.Epoch, "it has committed the change")
			s.net.carry(n, 0, probes[i].Frame())
			s.moment()
			alone = nil
			s.within(20*timeout, "it is back in the group", func() bool { return n.replica(0).Trusted && n.replica(0).Term > term && n.replica(0).Leader != 0 })
			s.commit(n)
		}

		// Only now is the next disk lost. b follows d, and the two answers keep arriving.
		alone, reachesD = s.b, []*node{s.b}
		s.moment()
		s.b.restartFromCopy()
		resume()
		s.net.carry(s.d, 0, acks.Frame())
		write := s.req(s.d, s.incr(0))
		for range 2 * (grace + timeout) / timeout {
			s.net.carry(s.d, 0, acks.Frame())
			s.pass(timeout / 2)
		}
		s.must(!write.answered() || write.Outcome.Position.Term != term, "the deposed leader commits nothing")
	})
}
