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

// A story for each way in which a returning node could do harm.

// restartFromCopy brings n back with the disk as it was last copied.
func (n *node) restartFromCopy() {
	n.crash(true)
	n.rollBack(n.copies[len(n.copies)-1])
	n.start()
}

// loseDisks brings nodes back with empty disks.
func (s *stage) loseDisks(nodes ...*node) {
	for _, n := range nodes {
		n.crash(false)
		n.wipe()
		n.start()
	}
}

func TestAnOldDiskDoesNotHelpAMinorityToForgetAWrite(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.a.copyDisk()
		rejoin := s.isolate(s.c, s.d)
		s.commit(s.leader) // on the leader, a and b
		s.isolate(s.leader, s.b)
		s.a.restartFromCopy()
		rejoin()

		// Three of five are in touch, and none of them knows of the write.
		s.noSuccessor()
		s.expectRefusal(s.a)
		s.heal()
		s.expectValue(s.a, "count", "1")
	})
}

func TestAnOldDiskDoesNotHelpADeposedLeaderToCommit(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.a.copyDisk()
		term, resume := s.group.term, s.leader.pause()
		rejoin := s.isolate(s.leader)
		s.successor()
		s.commit(s.a)

		// a forgets the new term, and meets the leader of the old one.
		s.isolate(s.b)
		s.a.restartFromCopy()
		rejoin()
		resume()
		write := s.send(s.leader, newCall(s.incr(0), history.FailFast, term), nil)
		s.expectRefusal(s.leader)

		// The two are a majority, so the write waits until b shows that its term is over.
		s.noSuccessor()
		s.must(!write.answered(), write.String()+" waits")
		s.heal()
		s.expect(write, outcome.NotApplied, outcome.TermClosed)
	})
}

func TestAFollowerThatHasLostWhatItAcknowledgedIsMended(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.a.copyDisk()
		s.commit(s.a)
		s.moment()
		s.a.restartFromCopy()

		s.heal()
		s.reached("rejoin.lost-entries")
		s.must(s.group.leader() == s.leader, "no election is needed")
		s.b.crash(false)
		s.commit(s.a)
	})
}

func TestAnEmptyDiskCatchesUpAndThenCounts(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.commit(s.a)
		s.loseDisks(s.a)
		s.expectValue(s.a, "count", "1")

		s.heal()
		s.reached("rejoin.warm")
		s.leader.crash(false)
		s.successor()
		s.commit(s.a)
	})
}

func TestACandidateOnAnOldDiskDoesNotLeadItsTermAgain(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.a.copyDisk()
		s.loseRaft(raftpb.MsgApp)
		s.transfer(s.group, s.a)
		s.successor()
		s.req(s.a, s.incr(0))
		s.moment()

		// The others have its vote on their disks, and nothing else of its term.
		term := s.group.term
		s.a.restartFromCopy()
		s.successor()
		s.must(s.group.term > term, "the term is a new one")
	})
}

func TestNoVoteIsAskedForBeforeTheTermIsDurable(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.a.diskStalled, s.b.diskStalled = true, true
		s.leader.crash(false)
		s.pass(timeout) // the check on the wire is watching
		s.must(s.a.replica(0).Term > s.group.term || s.b.replica(0).Term > s.group.term, "someone is a candidate")
		s.blackout(nil)
	})
}

func TestAfterAPowerCutAllFiveResumeAtOnce(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.commit(s.a)
		s.blackout(nil)
		s.start(s.nodes...)
		s.expectValue(s.b, "count", "1")
		s.reached("rejoin.cold")
	})
}

func TestAfterAPowerCutFourWaitForTheGracePeriodAndThreeForEver(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.commit(s.a)
		s.blackout(nil)
		s.start(s.a, s.b, s.c)
		s.noSuccessor()

		s.d.start()
		started := s.now
		s.successor()
		s.must(s.now-started >= grace, "the fifth is waited for")
		s.expectValue(s.d, "count", "1")
	})
}

func TestWhenTheWaitForTheFifthEndsOnlyOneRuns(t *testing.T) {
	tell(t, 5, func(s *stage) {
		for _, late := range []time.Duration{grace / 2, 2 * grace} {
			term := s.group.term
			s.pass(timeout) // for the logs to be equal
			s.blackout(nil)
			s.start(except(s.nodes, s.d)...)
			s.d.startIn(late)
			s.successor()
			s.must(s.group.term == term+1, "the votes do not split")
			s.pass(2 * grace)
		}
	})
}

func TestTwoOldDisksAreSafeIfAllFiveAnswer(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.a.copyDisk()
		s.b.copyDisk()
		rejoin := s.isolate(s.c, s.d)
		s.commit(s.leader)
		s.blackout(nil)
		rejoin()

		// Only the old leader has the write, and it is the last to return.
		s.a.restartFromCopy()
		s.b.restartFromCopy()
		s.start(s.c, s.d)
		s.leader.startIn(grace / 2)
		s.must(s.successor() == s.leader, "the newest log wins")
		s.expectValue(s.a, "count", "1")
	})
}

func TestARemovedNodeWithAnOldDiskServesNothingStale(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.a.copyDisk()
		s.alter(command.AddLearner, s.outsider)
		s.alter(command.Promote, s.outsider)
		s.alter(command.Remove, s.a)
		s.await("the replica to go", func() bool { return !s.hasLeftoverReplicas() })
		s.commit(s.b)

		term := s.group.term
		s.a.restartFromCopy()
		s.expectValue(s.a, "count", "1")
		s.within(10*timeout, "the ghost goes", func() bool { return !s.hasLeftoverReplicas() })
		s.must(s.group.term == term, "it disturbs nothing")
	})
}

func TestAReadIndexFromBeforeARestartIsNotBelieved(t *testing.T) {
	tell(t, 5, func(s *stage) {
		deliver := intercept[*message.IndexReply](s, s.leader, s.a)
		s.plain(s.a, readAll(0))
		s.pass(timeout)
		s.a.crash(false)
		s.heal()
		s.pass(timeout)

		// a misses a write, and then gets the old index in answer to a new read.
		s.net.dropIf = func(_, to cluster.NodeID, _ *message.Message) bool { return to == s.a.id }
		s.commit(s.leader)
		s.after(timeout/20, deliver)
		s.after(timeout/10, func() { s.net.dropIf = nil })
		s.expectValue(s.a, "count", "1")
	})
}

func TestAfterAWipedMajorityOnlyRecoveryServesAndDeniesNothing(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.commit(s.a)
		s.pass(timeout)
		rejoin := s.isolate(s.a)
		lost := s.once(s.b, s.incr(0))
		s.expect(lost, outcome.Committed)
		s.loseDisks(s.leader, s.b)
		rejoin()
		s.noSuccessor()
		s.expectRefusal(s.a)

		s.recover(s.group, s.a)
		s.heal()
		s.expectValue(s.b, "count", "1")
		s.expect(s.fate(s.b, lost), outcome.Expired)
		s.expect(s.cancel(s.b, lost.job), outcome.Expired)
		s.expect(s.req(s.b, lost.job), outcome.Expired)
	})
}

// Three restarted voters of five cannot elect a leader, but they are a majority, and so nobody is cut off.
func TestANodeThatReachesARestartedMajorityWaits(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.blackout(nil)
		s.start(s.a, s.b, s.c, s.outsider)
		writes := []*call{s.req(s.a, s.incr(0)), s.req(s.outsider, s.incr(0)), s.req(s.b, s.incr(0))}
		plain := []*call{s.plain(s.b, s.incr(0)), s.plain(s.outsider, s.incr(0))}
		s.noSuccessor()
		for _, write := range writes {
			s.must(!write.answered(), write.String()+" waits")
		}
		for _, write := range plain { // their leases have ended
			s.expect(write, outcome.NotApplied, outcome.NoLeader)
		}
		s.expectRefusal(s.a)

		s.start(s.leader, s.d)
		s.successor()
		for _, write := range writes {
			s.expect(write, outcome.Committed)
		}
		s.expectValue(s.b, "count", "3")
	})
}
