package sim

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// Stories in which a leader restarts with a write that no other voter has, and is elected again.

// loneOutage is longer than the hold that comes before it, and the 2 s by which that may be late.
const loneOutage = 5100 * time.Millisecond

// Every clock is right, and the leader restarts. The others stay up, but hear only the leader, so nobody else can win.
func TestAHoldAgesThoughALeaderWithALoneWriteMustLeadAgain(t *testing.T) {
	tellOutage(t, 10, 3, (*stage).loneWriteAndFrayedLinks)
}

func (s *stage) loneWriteAndFrayedLinks() {
	s.expect(s.req(s.a, s.hold(0, key(0, 1), "older", 3*time.Second)), outcome.Committed)
	s.moment()
	s.unlink(s.a, s.b)
	reconnect := s.isolate(s.leader)
	s.req(s.leader, s.hold(0, key(0, 0), "mine", 3*time.Second))
	s.moment()
	s.leader.crash(false)
	s.pass(loneOutage)
	reconnect()
	s.leader.start()
	s.must(s.successor() == s.leader, "the restarted leader is elected")
	s.expectAged(s.a, 1, "older", 3*time.Second)
}

// Every clock is right, and the power fails. Standings from before that tell the leader that a trusted majority lacks its write.
func TestAHoldAgesThoughOldStandingsReachALeaderWithALoneWrite(t *testing.T) {
	tellOutage(t, 10, 3, (*stage).loneWriteAndOldStandings)
}

func (s *stage) loneWriteAndOldStandings() {
	deliver := s.holdUpStandings()
	s.req(s.leader, s.hold(0, key(0, 0), "mine", 3*time.Second))
	s.pass(2 * timeout)
	s.blackout(nil)
	s.pass(loneOutage)
	s.electAfter(deliver)
	s.expectAged(s.a, 1, "older", 3*time.Second)
}

// The twin of the story above. Only the others were down for that time: the leader was paused, and wrote its hold on waking.
func TestALoneHoldOfAPausedLeaderLastsIfOldStandingsReachIt(t *testing.T) {
	tell(t, 3, func(s *stage) {
		deliver := s.holdUpStandings()
		resume := s.leader.pause()
		s.pass(2 * timeout)
		s.a.crash(true)
		s.b.crash(true)
		s.leader.process.started += 2 * timeout
		s.leader.skew -= 2 * timeout
		resume()
		hold := s.stopClocks(loneOutage, true, 0)
		s.moment()
		s.blackout(nil)
		s.leader.skew = 0
		s.electAfter(deliver)
		s.expect(s.req(s.a, hold.job), outcome.Committed)
		s.expectValue(s.a, 0, "mine")
	})
}

// holdUpStandings commits a hold, and then lets no message pass. The standings for the leader are kept until deliver is called.
func (s *stage) holdUpStandings() (deliver func()) {
	s.expect(s.req(s.a, s.hold(0, key(0, 1), "older", 3*time.Second)), outcome.Committed)
	s.moment()
	var kept message.Encoder
	s.net.dropIf = func(_, to cluster.NodeID, m *message.Message) bool {
		if _, is := m.Body.(*message.Standing); is && to == s.leader.id {
			kept.Add(m)
		}
		return true
	}
	return func() { s.net.carry(s.leader, 0, kept.Frame()) }
}

// electAfter starts the leader, calls deliver, and starts the rest. All are in doubt, so the newest log must win.
func (s *stage) electAfter(deliver func()) {
	s.leader.start()
	s.moment()
	deliver()
	s.pass(timeout / 2)
	s.net.dropIf = nil
	s.start(s.nodes...)
	s.must(s.successor() == s.leader, "the restarted leader is elected")
}

// Only the leader's process restarts. Its time since boot tells an outage from a pause, so the outage counts.
func TestAHoldAgesThoughALeaderWithALoneWriteLeadsAgainIfItsMachineStaysUp(t *testing.T) {
	t.Run("the others hear only the leader", func(t *testing.T) {
		tell(t, 3, func(s *stage) {
			s.leader.reboot()
			s.witnessed = true
			s.loneWriteAndFrayedLinks()
		})
	})
	t.Run("old standings", func(t *testing.T) {
		tell(t, 3, func(s *stage) {
			s.leader.reboot()
			s.witnessed = true
			s.loneWriteAndOldStandings()
		})
	})
}

// A pause and an outage of the process follow each other. The first must not count. A suspension stops only the monotonic clock.
func TestALoneHoldLastsThoughItsLeaderCountsTheOutageAfterAPause(t *testing.T) {
	for _, tenths := range []time.Duration{4, 9, 15, 200} {
		for _, suspended := range []bool{false, true} {
			t.Run(fmt.Sprint(tenths*timeout/10, " suspended ", suspended), func(t *testing.T) {
				tellTimes(t, 3, 3, func(s *stage) {
					s.leader.reboot()
					s.commit(s.leader)
					s.moment()
					s.unlink(s.a, s.b)
					reconnect := all(s.isolate(s.a), s.isolate(s.b))
					hold := s.stopClocks(tenths*timeout/10, !suspended, 0)
					woke := s.now
					s.moment()
					s.leader.crash(false)
					s.leader.skew = 0
					s.pass(time.Second)
					reconnect()
					s.leader.start()
					s.must(s.successor() == s.leader, "the restarted leader is elected")
					s.expect(s.req(s.a, hold.job), outcome.Committed)
					s.pass(woke + 3*time.Second - timeout/10 - s.now)
					s.expectValue(s.a, 0, "mine")
				})
			})
		}
	}
}

// The paused leader's machine restarts, and it hears a later leader that has counted the pause. That leader's entries reach nobody.
func TestALoneHoldLastsThoughItsRestartedLeaderHasHeardALaterOne(t *testing.T) {
	tell(t, 5, func(s *stage) {
		hold, reconnect := s.restartWithALoneHold()
		s.loseRaft(raftpb.MsgApp)
		s.leader.unfit = true // so that another runs first
		reconnect()
		later := s.successor()
		s.must(later != s.leader, "another voter is elected")
		s.within(timeout, "the restarted leader hears it", func() bool { return s.leader.replica(0).Leader == later.id })
		later.crash(false)
		s.net.dropIf = func(from, _ cluster.NodeID, m *message.Message) bool {
			return from != s.leader.id && isRaft(m, raftpb.MsgPreVote)
		}
		s.must(s.successor() == s.leader, "the restarted leader is elected")
		s.leader.unfit = false
		s.expect(s.req(s.outsider, hold.job), outcome.Committed)
		s.expectValue(s.outsider, 0, "mine")
	})
}

// Every clock is right. A follower is left alone with a committed write, since its leader loses its disk.
// Once it has restarted, it gets standings that were sent before that write's term began.
func TestAHoldAgesThoughStandingsOfAnEarlierTermReachAVoterWithALoneWrite(t *testing.T) {
	tellOutage(t, 10, 3, func(s *stage) {
		deliver := s.keepStandingsOfAnElection()
		s.expect(s.req(s.a, s.hold(0, key(0, 1), "older", 3*time.Second)), outcome.Committed)
		s.moment()
		s.net.dropIf = func(from, to cluster.NodeID, m *message.Message) bool {
			raft, is := m.Body.(*message.Raft)
			return from == s.leader.id && (to != s.a.id || !is || len(raft.Msg.GetEntries()) == 0)
		}
		s.expect(s.req(s.leader, s.incr(0)), outcome.Committed)
		s.blackout(nil)
		s.leader.wipe()
		s.pass(loneOutage)
		s.leader = s.a
		s.electAfter(func() { deliver(s.a) })
		s.expectAged(s.a, 1, "older", 3*time.Second)
	})
}

// The twin of the story above. The others have stayed up and they vote, but only their old standings arrive.
func TestALoneHoldOfAPausedLeaderLastsIfOnlyStandingsOfAnEarlierTermReachIt(t *testing.T) {
	tell(t, 3, func(s *stage) {
		deliver := s.keepStandingsOfAnElection()
		hold, reconnect := s.restartWithALoneHold()
		s.net.dropIf = func(from, _ cluster.NodeID, m *message.Message) bool {
			_, is := m.Body.(*message.Standing)
			return from != s.leader.id && (is || isRaft(m, raftpb.MsgPreVote))
		}
		reconnect()
		s.moment()
		deliver(s.leader)
		s.must(s.successor() == s.leader, "the restarted leader is elected")
		s.expect(s.req(s.a, hold.job), outcome.Committed)
		s.expectValue(s.a, 0, "mine")
	})
}

// keepStandingsOfAnElection has the group elect a leader, and casts the roles anew.
// deliver gives a node the standings that were meant for it before that election.
func (s *stage) keepStandingsOfAnElection() (deliver func(*node)) {
	kept := map[cluster.NodeID]*message.Encoder{s.leader.id: {}, s.a.id: {}, s.b.id: {}}
	s.net.dropIf = func(_, to cluster.NodeID, m *message.Message) bool {
		if _, is := m.Body.(*message.Standing); is {
			kept[to].Add(m)
		}
		return isRaft(m, raftpb.MsgHeartbeat) || isRaft(m, raftpb.MsgPreVote) || isRaft(m, raftpb.MsgApp)
	}
	s.pass(3 * timeout)
	s.raiseCurtain()
	return func(n *node) { s.net.carry(n, 0, kept[n.id].Frame()) }
}
