package sim

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// A story for each bug that the seeds have found in elections, members and routes;
// see journal/30-bugs-found.md.

func TestQuestionsAboutOldTermsDoNotHideThatANodeIsCutOff(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.commit(s.outsider)
		s.isolate(s.leader, s.outsider)
		s.net.dropIf = func(_, to cluster.NodeID, m *message.Message) bool { // so that it keeps asking the old leader
			_, status := m.Body.(*message.Status)
			return status && to == s.outsider.id
		}
		write := s.req(s.outsider, s.incr(0))
		for range 8 {
			s.send(s.outsider, newCall(s.incr(0), history.Fate, 1), nil)
			s.pass(timeout / 2)
		}
		s.must(write.Outcome.Status == outcome.Unknown, "the write is unknown")
	})
}

func TestAWayToOneCandidateDoesNotPutOffUnknown(t *testing.T) {
	tell(t, 5, func(s *stage) {
		// All that is left to the leader is the outsider, and through that one voter, which will not win.
		for _, n := range []*node{s.a, s.b, s.c} {
			s.unlink(s.leader, n)
			s.unlink(s.outsider, n)
		}
		s.unlink(s.leader, s.d)
		opens := s.now + 7*timeout/4
		s.net.dropIf = func(from, _ cluster.NodeID, m *message.Message) bool {
			raft, ok := m.Body.(*message.Raft)
			return ok && raft.Msg.GetType() == raftpb.MsgPreVote && (from == s.d.id || s.now < opens)
		}
		write := s.req(s.leader, s.incr(0))
		s.must(s.successor() != s.d, "another wins")
		s.expect(write, outcome.Unknown)
	})
}

func TestALeaderAsksAgainWhetherASnapshotHasLanded(t *testing.T) {
	tell(t, 3, func(s *stage) {
		rejoin := s.leaveBehind()
		s.net.dropIf = func(from, _ cluster.NodeID, m *message.Message) bool {
			ack, isAck := m.Body.(*message.ChunkAck)
			raft, isRaft := m.Body.(*message.Raft)
			return isAck && ack.Done || isRaft && from == s.a.id && raft.Msg.GetType() == raftpb.MsgAppResp && !raft.Msg.GetReject()
		}
		rejoin()
		s.within(5*timeout, "it installs a snapshot", func() bool { return s.marks["snapshot.installed"] > 0 })
		s.moment()
		s.net.dropIf = nil
		s.b.crash(false)
		s.commit(s.leader)
	})
}

func TestAMuteNodeDoesNotTakeANewLeaderForAWayOut(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.lasting(s.sever([]*node{s.a}, s.nodes))
		write := s.req(s.a, s.incr(0))
		s.pass(5 * timeout / 2)
		s.leader.crash(false)
		s.pass(3 * timeout / 2)
		s.must(write.Outcome.Status == outcome.Unknown, "the write is unknown")
	})
}

func TestALeaderThatReachesOnlyStalledDisksHandsOver(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.unlink(s.leader, s.a)
		s.unlink(s.leader, s.b)
		s.c.diskStalled = true
		write := s.req(s.d, s.incr(0))
		s.must(s.successor() == s.d, "the one that reaches everyone takes over")
		s.expect(write, outcome.Committed)
	})
}

func TestARemovedReplicaStaysForThoseWhoDoNotKnow(t *testing.T) {
	tell(t, 4, func(s *stage) {
		// The removal commits, and the map says so, but no disk does.
		s.req(s.leader, s.change(0, command.Remove, s.a))
		s.within(timeout, "the removal commits", func() bool { return s.group.members.Size() == 3 })
		s.leader.diskStalled = true
		for _, n := range []*node{s.leader, s.b, s.c} {
			n.crash(true)
		}
		s.publish(1)
		s.pass(10 * timeout)

		// The three return as three of four, too few for a cold start.
		s.heal()
	})
}

func TestTheMapTellsOfARemovalThatNoDiskRemembers(t *testing.T) {
	tell(t, 4, func(s *stage) {
		s.req(s.leader, s.change(0, command.Remove, s.a))
		s.within(timeout, "the removal commits", func() bool { return s.group.members.Size() == 3 })
		s.leader.diskStalled = true
		for _, n := range []*node{s.leader, s.a, s.b, s.c} {
			n.crash(true)
		}
		s.publish(1)

		// The three return as three of four, and the fourth has nothing left to vote with.
		s.a.wipe()
		s.start(s.a)
		s.publish(1)
		s.heal()
	})
}

func TestAnotherEntryAtTheEpochIsNotTakenForTheChange(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.withoutSuspicion()
		s.isolate(s.leader)
		for range 10 {
			s.once(s.leader, s.incr(0))
			s.moment()
		}
		heir := s.successor()
		s.moment()
		s.expect(s.req(heir, s.change(0, command.AddLearner, s.outsider)), outcome.Committed)
		s.pass(2 * timeout)

		// The old leader's log reaches the epoch, with writes that never committed.
		was := *s.leader.replica(0)
		s.must(was.Leader == 0 && was.Last >= s.group.members.Epoch, "the old leader has a longer log, and no leader")
		s.publish(1)
		s.pass(timeout)
		s.must(s.leader.replica(0).Commit == was.Commit, "it commits nothing")
	})
}

func TestAResentForwardIsAnsweredAtOnce(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.commit(s.outsider)
		mend := s.lasting(s.net.cut(s.leader, s.outsider, false))
		write := s.once(s.outsider, s.incr(0))
		s.moment()
		mend()
		s.within(3*timeout/4, "the write is answered", write.answered)
	})
}

func TestAResentForwardWhoseIDIsAheadIsAnsweredAtOnce(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.commit(s.outsider)
		mend := s.lasting(s.net.cut(s.leader, s.outsider, false))
		early := s.incr(0)
		early.id = s.newID(-time.Hour)
		write := s.req(s.outsider, early)
		s.moment()
		mend()
		s.within(3*timeout/4, "the write is answered", write.answered)
		s.expect(write, outcome.Ahead)
	})
}

func TestALearnerIsNotPromotedWhileItsDiskCallsItBlank(t *testing.T) {
	tell(t, 3, func(s *stage) {
		deliver := intercept[*message.Admit](s, s.leader, s.outsider)
		s.expect(s.req(s.a, s.change(0, command.AddLearner, s.outsider)), outcome.Committed)
		s.pass(timeout)
		s.outsider.diskStalled = true
		deliver()
		s.pass(timeout / 2)
		s.expect(s.req(s.a, s.change(0, command.Promote, s.outsider)), outcome.NotApplied, outcome.ChangeUnsafe)
	})
}

func TestACandidateWithAStalledDiskIsStillAWayToTheLeader(t *testing.T) {
	tell(t, 5, func(s *stage) {
		for _, n := range except(s.nodes, s.a, s.outsider) {
			s.unlink(s.outsider, n)
		}
		// a is told to take over, enters the next term, and cannot tell anyone.
		s.a.diskStalled = true
		s.transfer(s.group, s.a)
		s.pass(3 * timeout / 2)
		s.must(s.a.process.drive.written[0].state.Term > s.group.term, "a has left the leader's term")

		s.commit(s.outsider)
	})
}

func TestNewsOfACommitDoesNotEndACandidacy(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.commit(s.leader) // no follower has heard of the commit yet, but the leader's standing will tell
		term := s.group.term
		s.transfer(s.group, s.a)
		s.within(timeout/4, "the transfer is over", func() bool { return s.group.term > term })
	})
}

func TestACandidatesLateStandingIsNoResignation(t *testing.T) {
	tell(t, 5, func(s *stage) {
		deliver := intercept[*message.Standing](s, s.a, s.b)
		s.transfer(s.group, s.a)
		s.must(s.successor() == s.a, "the transfer succeeds")
		s.moment()
		before := s.marks["leader.resigned"]
		deliver()
		s.moment()
		s.must(s.marks["leader.resigned"] == before, "the follower keeps its leader")
	})
}

func TestANodeWithoutAReplicaIsAWayToTheLeader(t *testing.T) {
	tell(t, 5, func(s *stage) {
		for _, n := range []*node{s.leader, s.b, s.c, s.d} {
			s.unlink(s.a, n)
		}
		write := s.req(s.a, s.incr(0))
		s.within(5*timeout/4, "the way is found", func() bool { return write.Outcome.Status == outcome.Committed })
		s.pass(5 * timeout)
		s.expectValue(s.a, "count", "1")
		s.leader.crash(false)
		s.successor()
		s.commit(s.a)
	})
}

func TestASnapshotThatOutlivesItsTermIsInstalled(t *testing.T) {
	tell(t, 3, func(s *stage) {
		rejoin := s.leaveBehind()
		rejoin()
		s.within(5*timeout, "a has all of a snapshot", func() bool { return len(s.a.process.drive.drafts) > 0 })
		s.a.diskStalled = true
		s.transfer(s.group, s.b)
		s.successor()
		s.moment()

		intercept[*message.Chunk](s, s.b, s.a)
		s.a.diskStalled = false
		s.within(timeout, "it is installed", func() bool { return s.marks["snapshot.installed"] > 0 })
	})
}

func TestTheOnlyVoterThatReachesAMajorityIsGivenTheEntriesItLacks(t *testing.T) {
	tell(t, 5, func(s *stage) {
		// The leader's last entry gets to a alone. Then a and c reach only b.
		s.d.crash(false)
		s.unlink(s.leader, s.b)
		s.unlink(s.leader, s.c)
		s.unlink(s.a, s.c)
		s.once(s.leader, s.incr(0))
		s.moment()
		s.leader.crash(false)
		s.must(s.a.replica(0).Last > s.b.replica(0).Last, "a has the longer log")

		s.must(s.successor() == s.b, "the one in the middle is elected")
		s.commit(s.c)
	})
}

func TestTheOnlyVoterThatReachesAMajorityIsGivenALogThatHasDiverged(t *testing.T) {
	tell(t, 5, func(s *stage) {
		// The leader's last entry gets to b alone, and its successor's first to nobody.
		others := []*node{s.a, s.c, s.d}
		for _, n := range others {
			s.unlink(s.leader, n)
		}
		dead := s.once(s.leader, s.incr(0))
		s.moment()
		s.leader.crash(false)
		rejoin := s.isolate(s.b)
		s.loseRaft(raftpb.MsgApp)
		newest := s.successor()

		// Then that one and another reach only b.
		others = except(others, newest)
		others[0].crash(false)
		s.unlink(newest, others[1])
		s.pass(2 * timeout)
		s.net.dropIf = nil
		rejoin()

		s.must(s.successor() == s.b, "the one in the middle is elected")
		s.reached("election.tail-replaces")
		s.expect(s.fate(newest, dead), outcome.NotApplied)
	})
}

// A heartbeat commits as much as the leader remembers a follower to hold, without naming the entry.
func TestNoLeaderCountsOnEntriesThatATailHasReplaced(t *testing.T) {
	tell(t, 5, func(s *stage) {
		// A write gets to b alone, and the next leader's first entry to nobody.
		rejoin := s.isolate(s.leader, s.b)
		write := s.once(s.leader, s.incr(0))
		s.moment()
		index := s.b.replica(0).Last
		s.loseRaft(raftpb.MsgApp)
		stranded := s.successor()
		for _, n := range except(s.nodes, stranded, s.b) {
			s.unlink(stranded, n)
		}
		meet := s.unlink(stranded, s.b)

		// The old leader is elected again, and learns that b holds the write, but nothing more.
		acknowledged := false
		s.net.dropIf = func(from, to cluster.NodeID, m *message.Message) bool {
			raft, _ := m.Body.(*message.Raft)
			if isRaft(m, raftpb.MsgApp) && to == s.b.id {
				raft.Msg.Entries = nil
				return acknowledged
			}
			acknowledged = acknowledged || from == s.b.id && isRaft(m, raftpb.MsgAppResp) && !raft.Msg.GetReject() && raft.Msg.GetTerm() > stranded.replica(0).LastTerm
			return isRaft(m, raftpb.MsgApp) || isRaft(m, raftpb.MsgPreVote) && from != s.leader.id
		}
		s.pass(3 * timeout)
		rejoin()
		s.must(s.successor() == s.leader, "the old leader is elected")
		s.within(timeout, "b acknowledges the write", func() bool { return acknowledged })
		rejoin = s.isolate(s.b, stranded)

		// The write commits without b, which meanwhile gives it up for the stranded log.
		s.loseRaft(raftpb.MsgApp, except(s.nodes, s.b)...)
		s.expect(s.fate(s.leader, write), outcome.Committed)
		meet()
		s.within(3*timeout, "b takes the tail", func() bool { return s.marks["election.tail-replaces"] > 0 })
		s.moment()
		s.must(s.b.replica(0).Commit < index && s.leader.replica(0).Leading, "b has yet to hear of the commit")

		rejoin()
		s.pass(timeout)
		s.net.dropIf = nil
		s.expectValue(s.b, "count", "1")
	})
}

func TestALearnerThatHearsAMajorityDoesNotHideThatNobodyCanBeElected(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.alter(command.AddLearner, s.outsider)
		s.unlink(s.a, s.b)
		s.leader.crash(false)
		write := s.req(s.a, s.incr(0))
		s.pass(2 * timeout)
		s.expect(write, outcome.Unknown)
	})
}

func TestAReadsTimeCountsFromItsArrivalNotFromTheBatchBefore(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.commit(s.outsider)
		var answered uint64 // the last batch whose replies get through
		s.net.dropIf = func(_, _ cluster.NodeID, m *message.Message) bool {
			reply, is := m.Body.(*message.ReadReply)
			return is && reply.Serial > answered
		}
		first := s.plain(s.outsider, readAll(0))
		s.moment()
		second := s.plain(s.outsider, readAll(0))
		s.pass(timeout / 2)
		answered = 1
		s.within(3*timeout/2, "the second read is refused", second.answered)
		s.must(!first.Refused && second.Refused, "only the first is served")
	})
}

// The removed voter, a and b are a majority of the five that it knows, and two of the four that are left are not.
func TestARemovedReplicaDoesNotHideThatTooFewVotersAreLeft(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.d.crash(false)
		s.expect(s.req(s.leader, s.change(0, command.Remove, s.d)), outcome.Committed)
		s.pass(timeout)
		s.leader.crash(false)
		s.c.crash(false)
		s.d.start()
		write := s.req(s.outsider, s.incr(0))
		s.within(4*timeout, "the write is answered", write.answered)
	})
}

// c begins to catch up, and its disk stalls. The leader reaches no other majority, and must not wait for c for ever.
func TestALeaderDoesNotWaitForAFetchToAStalledDisk(t *testing.T) {
	tell(t, 5, func(s *stage) {
		rejoin := s.isolate(s.c)
		for range 3 {
			s.commit(s.d)
			s.pass(timeout)
		}
		s.onSend = func(n *node, body message.Body) {
			if _, fetches := body.(*message.Fetch); fetches && n == s.c {
				s.c.diskStalled = true
			}
		}
		rejoin()
		s.within(2*timeout, "c fetches", func() bool { return s.c.diskStalled })
		s.onSend = nil
		s.moment()
		s.unlink(s.leader, s.a)
		s.unlink(s.leader, s.b)
		write := s.req(s.d, s.incr(0))
		s.must(s.successor() == s.d, "the one that reaches everyone takes over")
		s.expect(write, outcome.Committed)
	})
}
