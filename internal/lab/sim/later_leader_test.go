package sim

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// Stories in which a hold is written after a pause, and the elections around it could bring that time back.

// The paused leader wakes, writes a hold, and hears a heartbeat of its successor. That one dies
// before anyone has its entries, and the first is elected again. No other node restarts.
func TestAHoldLastsThoughItsLeaderHasHeardASuccessorThatLackedIt(t *testing.T) {
	tell(t, 3, func(s *stage) {
		old, woke := s.leader, false
		s.net.dropIf = func(from, to cluster.NodeID, m *message.Message) bool {
			return isRaft(m, raftpb.MsgApp) || to == old.id && !woke
		}
		hold := s.stopClocks(2*time.Second, true, 0)
		s.moment()
		next := s.group.leader()
		s.must(next != nil && next != old, "another voter leads")
		woke = true
		s.within(timeout, "the old leader follows", func() bool { return old.replica(0).Leader == next.id })
		next.crash(false)
		s.net.dropIf = nil
		s.must(s.successor() == old, "the old leader is elected again")
		s.expect(hold, outcome.Committed)
		s.expectValue(old, 0, "mine")
	})
}

// The paused leader is elected again and begins a new epoch, of which only a hears. So its successor has
// an earlier epoch than those two. It is paused in its turn, commits a hold with them, and dies.
func TestAHoldLastsThoughItsVotersHadHeardALaterEpochThanItsLeaders(t *testing.T) {
	tell(t, 5, func(s *stage) {
		first := s.leader
		s.net.dropIf = func(from, to cluster.NodeID, m *message.Message) bool {
			campaigns := from != first.id && isRaft(m, raftpb.MsgPreVote)
			return campaigns || isRaft(m, raftpb.MsgApp) || isFromLeader(m) && to != s.a.id
		}
		s.pass(timeout / 2)
		resume := first.pause()
		s.pass(3 * timeout)
		first.process.started += 3 * timeout
		resume()
		s.must(s.successor() == first, "the paused leader is elected again")
		s.pass(timeout / 4)

		reconnect := s.isolate(first, s.a)
		s.net.dropIf = nil
		for s.leader = s.successor(); s.leader == first; {
			s.leader = s.successor()
		}
		reconnect()
		s.pass(timeout)
		s.must(s.group.leader() == s.leader, "its successor stays in office")

		rest := except(s.nodes[:5], first, s.a, s.leader)
		reconnect = s.isolate(rest...)
		s.net.dropIf = func(_, _ cluster.NodeID, m *message.Message) bool { return isRaft(m, raftpb.MsgPreVote) }
		s.expect(s.stopClocks(4*time.Second, true, 0), outcome.Committed)
		s.leader.crash(false)
		reconnect()
		s.net.dropIf = nil
		s.successor()
		s.expectValue(s.a, 0, "mine")
	})
}

// The leader of a cold election is paused before it has rejoined. It alone has the hold, stays up, and is elected again.
func TestAHoldLastsThoughItsLeaderWasPausedBeforeItHadRejoined(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.net.dropIf = func(_, _ cluster.NodeID, m *message.Message) bool { return isFromLeader(m) }
		s.restartTogether(s.nodes...)
		s.leader = s.successor()
		s.moment()
		s.net.dropIf = func(_, _ cluster.NodeID, m *message.Message) bool {
			return isFromLeader(m) || isRaft(m, raftpb.MsgPreVote)
		}
		const pause = 2 * time.Second
		for id, p := range s.group.proposed { // the term's first entries commit after the pause, which the stopwatch loses
			p.at += pause
			s.group.proposed[id] = p
		}
		hold := s.stopClocks(pause, true, 0)
		s.within(2*timeout, "the leader steps down", func() bool { return !s.leader.replica(0).Leading })
		s.must(!s.leader.replica(0).Trusted, "it has not rejoined")
		s.net.dropIf = nil
		s.must(s.successor() == s.leader, "it is elected again")
		s.expect(hold, outcome.Committed)
		s.expectValue(s.leader, 0, "mine")
	})
}

// A voter with writes of an earlier term takes no higher reading from a heartbeat, but it must take a lower one.
// Here that is all that it hears of the pause, and no other voter hears anything.
func TestAHoldLastsThoughOnlyHeartbeatsToldAFormerLeaderOfThePause(t *testing.T) {
	tell(t, 3, func(s *stage) {
		old := s.leader
		s.net.dropIf = func(_, to cluster.NodeID, m *message.Message) bool {
			return to == old.id && isRaft(m, raftpb.MsgApp)
		}
		reconnect := s.isolate(old)
		s.req(old, s.hold(0, key(0, 1), "lone", time.Hour))
		s.moment()
		for s.leader == old {
			s.leader = s.successor()
		}
		s.commit(s.leader)
		reconnect()
		s.within(2*timeout, "the old leader follows", func() bool { return old.replica(0).Leader == s.leader.id })
		third := s.a
		if third == s.leader {
			third = s.b
		}
		third.crash(false)
		s.moment()
		const pause = 4 * time.Second
		for id, p := range s.group.proposed { // an entry may commit only after the pause, which the stopwatch loses
			p.at += pause
			s.group.proposed[id] = p
		}
		hold := s.stopClocks(pause, true, 0)
		s.pass(2 * timeout)
		saved := old.image[0].entries
		s.must(saved[len(saved)-1].GetTerm() < s.group.term, "the old leader has no entry of the new term")
		s.leader.crash(true)
		s.leader.skew = 0
		s.heal()
		s.expect(s.req(old, hold.job), outcome.Committed)
		s.expectValue(old, 0, "mine")
	})
}
