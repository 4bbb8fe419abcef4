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
	"github.com/tallyhoe/verdict/internal/settle"
)

// A story for each way in which a write can meet its fate.

func TestAWriteThatOnlyTheDeadLeaderHeldIsNotApplied(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.loseRaft(raftpb.MsgApp)
		write := s.once(s.a, s.incr(0))
		s.moment()
		s.leader.crash(true)
		s.net.dropIf = nil

		s.successor()
		s.expect(write, outcome.NotApplied, outcome.TermClosed)

		// The same ID may then go again, and counts once when the old leader is back.
		s.expect(s.once(s.b, write.job), outcome.Committed)
		s.heal()
		s.expectValue(s.leader, "count", "1")
	})
}

// A higher term proves nothing: the next leader may commit the old one's entry.
func TestAWriteThatTheSuccessorInheritsIsCommitted(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.loseRaft(raftpb.MsgApp, s.b)
		write := s.once(s.a, s.incr(0))
		s.moment()
		s.leader.crash(false)
		s.net.dropIf = nil

		s.must(s.successor() == s.b, "the longest log wins")
		o := s.expect(write, outcome.Committed)
		s.must(o.Position.Term == write.Term, "the position is in the old term")
	})
}

// Nor does an overwrite: figure 8 of the Raft paper.
func TestAWriteThatItsOriginSawOverwrittenMayStillCommit(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.loseRaft(raftpb.MsgApp, s.a)
		write := s.once(s.a, s.incr(0))
		s.moment()

		// The other three elect a rival, whose first entry reaches only the origin.
		resume := s.leader.pause()
		rejoinOrigin := s.isolate(s.a)
		rival := s.successor()
		rejoinOrigin()
		s.within(timeout, "the origin's copy is overwritten", func() bool { return s.a.replica(0).LastTerm > write.Term })
		s.must(!write.answered(), "the origin says nothing yet")

		// The rival dies, and the first leader returns with the last copy.
		rival.crash(false)
		rejoinOrigin = s.isolate(s.a)
		s.net.dropIf = nil
		resume()
		s.must(s.successor() == s.leader, "the first leader wins again")
		rejoinOrigin()
		s.expect(write, outcome.Committed)
	})
}

func TestAForwardThatArrivesAfterItsTermStaysDead(t *testing.T) {
	tell(t, 3, func(s *stage) {
		deliver := intercept[*message.Forward](s, s.outsider, s.leader)
		write := s.once(s.outsider, s.incr(0))
		s.moment()
		s.transfer(s.group, s.a)
		s.successor()
		s.expect(write, outcome.NotApplied, outcome.TermClosed)

		s.transfer(s.group, s.leader)
		s.successor()
		deliver()
		s.moment()
		s.reached("forward.fenced-out")
		s.expectValue(s.outsider, "count", "")
	})
}

func TestALostForwardIsSentAgainAndKeepsItsPlace(t *testing.T) {
	tell(t, 3, func(s *stage) {
		deliver := intercept[*message.Forward](s, s.a, s.leader)
		first := s.once(s.a, s.set(0, key(0, 0), "first"))
		s.moment()
		s.net.dropIf = nil
		second := s.once(s.a, s.set(0, key(0, 0), "second"))

		s.expect(first, outcome.Committed)
		s.expect(second, outcome.Committed)
		s.reached("forward.gap")
		deliver()
		s.moment()
		s.expectValue(s.b, 0, "second")
	})
}

func TestALostAnswerIsAskedForAgain(t *testing.T) {
	tell(t, 3, func(s *stage) {
		intercept[*message.Answers](s, s.leader, s.a)
		write := s.once(s.a, s.incr(0))
		s.moment()
		s.net.dropIf = nil
		s.expect(write, outcome.Committed)
		s.expectValue(s.a, "count", "1")
	})
}

func TestAWriteWithoutFailFastOutlivesItsTerm(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.isolate(s.leader)
		write := s.req(s.outsider, s.incr(0))
		s.successor()
		s.expect(write, outcome.Committed)
		s.reached("write.proposed-again")
	})
}

func TestADeposedLeaderSaysUnknownAndRefusesReads(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.isolate(s.leader, s.a)
		write := s.once(s.leader, s.incr(0))
		s.expectRefusal(s.leader)
		s.commit(s.b)
		s.expectRefusal(s.a)
		s.expect(write, outcome.Unknown, outcome.CutOff)

		// The majority knows better.
		s.expect(s.fate(s.b, write), outcome.NotApplied, outcome.TermClosed)
	})
}

func TestAPausedLeaderWakesUpAndDoesNotSayUnknown(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.loseRaft(raftpb.MsgApp)
		write := s.once(s.leader, s.incr(0))
		s.moment()
		resume := s.leader.pause()
		s.net.dropIf = nil
		s.successor()
		s.commit(s.a)
		s.pass(10 * timeout)

		resume()
		s.expectValue(s.leader, "count", "1")
		s.expect(write, outcome.NotApplied, outcome.TermClosed)
	})
}

func TestAFollowerThatCannotReachTheLeaderGoesThroughAPeer(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.unlink(s.a, s.leader)
		s.commit(s.a)
		s.pass(5 * timeout)
		s.expectValue(s.a, "count", "1")
		s.must(s.group.leader() == s.leader, "the false alarm deposes nobody")
	})
}

func TestFateIsOpenUntilTheWriteOrItsCancellationIsInTheLog(t *testing.T) {
	tell(t, 3, func(s *stage) {
		deliver := intercept[*message.Forward](s, s.outsider, s.leader)
		write := s.once(s.outsider, s.incr(0))
		s.moment()
		s.outsider.crash(true)
		s.expect(s.fate(s.a, write), outcome.Open)

		s.expect(s.cancel(s.a, write.job), outcome.NotApplied, outcome.Cancelled)
		deliver()
		s.expect(s.req(s.b, write.job), outcome.NotApplied, outcome.Cancelled)
		s.expectValue(s.b, "count", "")
	})
}

func TestAnOutcomeOutlivesASnapshotAndAPowerCut(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.a.crash(false)
		write := s.incr(0)
		first := s.expect(s.req(s.b, write), outcome.Committed)
		for range 50 {
			s.expect(s.req(s.b, s.set(0, key(0, 0), "filler")), outcome.Committed)
			s.moment()
		}
		s.heal()
		s.reached("snapshot.installed")
		s.blackout(nil)
		s.heal()
		s.pass(timeout)
		s.transfer(s.group, s.a)
		s.within(timeout, "the node that missed the write leads", func() bool { return s.group.leader() == s.a })

		s.must(s.expect(s.req(s.a, write), outcome.Committed) == first, "a resend gets the same answer")
		s.must(s.expect(s.cancel(s.a, write), outcome.Committed) == first, "it is too late to cancel")
		s.expectValue(s.a, "count", "1")
	})
}

func TestBelowTheFloorNothingIsDeniedOrExecuted(t *testing.T) {
	tell(t, 3, func(s *stage) {
		write := s.once(s.a, s.incr(0))
		s.expect(write, outcome.Committed)
		s.transfer(s.group, s.a)
		s.pass(s.settings.Retention + 2*time.Second)

		s.expect(s.req(s.b, write.job), outcome.Expired)
		s.expect(s.fate(s.b, write), outcome.Expired)
		s.expect(s.cancel(s.b, write.job), outcome.Expired)
		s.expectValue(s.b, "count", "1")
	})
}

func TestOfTwoChangesAtOnceTheSecondIsRefusedAloud(t *testing.T) {
	tell(t, 5, func(s *stage) {
		conn := s.newConn()
		add := s.send(s.a, newCall(s.change(0, command.AddLearner, s.outsider), history.Resendable, 0).on(conn), nil)
		again := s.send(s.a, newCall(add.job, history.Resendable, 0).on(conn), nil)
		remove := s.send(s.a, newCall(s.change(0, command.Remove, s.b), history.Resendable, 0).on(conn), nil)

		s.must(s.expect(add, outcome.Committed) == s.expect(again, outcome.Committed), "a copy shares the outcome")
		s.expect(remove, outcome.NotApplied, outcome.ChangePending)
		s.expect(s.req(s.b, s.change(0, command.Promote, s.c)), outcome.NotApplied, outcome.ChangeInvalid)
		s.expect(s.req(s.b, s.change(0, command.Remove, s.leader)), outcome.NotApplied, outcome.ChangeUnsafe)
	})
}

func TestAChangeThatDiesWithItsLeaderIsNotApplied(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.loseRaft(raftpb.MsgApp)
		change := s.once(s.a, s.change(0, command.AddLearner, s.outsider))
		s.moment()
		s.leader.crash(false)
		s.net.dropIf = nil
		s.successor()
		s.expect(change, outcome.NotApplied, outcome.TermClosed)
	})
}

func TestAWritePendingOnARemovedReplicaGetsItsAnswer(t *testing.T) {
	tell(t, 5, func(s *stage) {
		intercept[*message.Forward](s, s.a, s.leader)
		write := s.once(s.a, s.incr(0))
		s.alter(command.Remove, s.a)
		s.leader.crash(false)
		s.successor()
		s.expect(write, outcome.NotApplied, outcome.TermClosed)
	})
}

func TestTheClientSettlesAWriteWhoseLeaderWentSilent(t *testing.T) {
	tell(t, 5, func(s *stage) {
		client, fresh := s.libraries[0], settle.Request[*clientCall]{Kind: settle.Write, Fresh: true}
		client.run(s.incr(0), fresh, nil)
		s.pass(timeout)

		s.lasting(s.leader.pause())
		write := client.run(s.incr(0), fresh, nil)
		s.within(2*timeout, "the write commits", func() bool { return write.outcome.Status == outcome.Committed })
		s.reached("client.asked-fate")

		// The first attempt is still in the old leader's socket.
		s.heal()
		s.expectValue(s.leader, "count", "2")
	})
}

func TestAFollowerJudgesAClosedTermWithoutTheLeader(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.loseRaft(raftpb.MsgApp)
		writes := []*call{s.once(s.a, s.incr(0)), s.once(s.b, s.incr(0))}
		s.moment()
		s.leader.crash(false)
		s.net.dropIf = func(_, _ cluster.NodeID, m *message.Message) bool {
			_, asks := m.Body.(*message.Question)
			return asks
		}
		s.successor()
		for _, write := range writes {
			s.expect(write, outcome.NotApplied, outcome.TermClosed)
		}
		s.must(s.marks["write.own-replica-behind"] == 0, "nobody waits for a heartbeat")
	})
}

func TestAFollowerThatIsBehindAsksTheLeader(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.loseRaft(raftpb.MsgApp, s.b)
		write := s.once(s.a, s.incr(0))
		s.moment()
		s.leader.crash(false)
		s.loseRaft(raftpb.MsgApp, s.c, s.d)

		s.successor()
		s.within(timeout/2, "the write is answered", write.answered)
		s.expect(write, outcome.Committed)
		s.reached("write.own-replica-behind")
	})
}
