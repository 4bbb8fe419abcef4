package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
)

func withSyncMarks(draw func(*rand.Rand) shape) func(*rand.Rand) shape {
	return func(dice *rand.Rand) shape {
		sh := draw(dice)
		sh.bootClocks, sh.syncMarks = true, true
		return sh
	}
}

func TestRandomRunsWithSyncMarks(t *testing.T) {
	runSeedsOf(t, []script{
		{"sync-marks", 132, withSyncMarks(drawShape), (*sim).playSyncMarks},
		{"long-pause-with-sync-marks", 133, withSyncMarks(drawLongPauseShape), (*sim).playLongPause},
		{"own-fences", 208, withSyncMarks(drawShape), (*sim).playSyncMarks},
		{"long-pause-with-own-fences", 209, withSyncMarks(drawLongPauseShape), (*sim).playLongPause},
	}, "rejoin.fences-folded", "mark.resumed", "spell.run-elsewhere", "spell.bare-restarts")
}

// tellWithMarks is tell on machines that stay up, and keep sync marks.
func tellWithMarks(t mark.Test, replicas int, story func(*stage)) {
	tellFromFounding(t, 10, replicas, replicas+1, func(s *stage) {
		s.syncMarks = true
		s.publish(1)
		s.raiseCurtain()
		s.commit(s.leader)
		s.moment()
		story(s)
	})
}

func TestABareMajorityServesThroughRestartsOfItsProcesses(t *testing.T) {
	tellWithMarks(t, 5, func(s *stage) {
		s.c.crash(true)
		s.d.crash(true)
		for _, nodes := range [][]*node{{s.a}, {s.leader}, {s.a, s.b}, {s.leader, s.a, s.b}} {
			s.req(s.b, s.incr(0))
			s.pass(s.upTo(3 * s.latency))
			s.restartTogether(nodes...)
			s.restartTogether(nodes...)
			if len(nodes) > 1 {
				s.start(s.c) // two proofs need one more than a majority
				s.pass(grace + timeout)
				s.commit(s.b)
				s.c.crash(true)
			}
			s.commit(s.b)
		}
	})
}

// None of the three knows the fence, so no wait is long enough.
func TestTwoFoldersThatHaveRunElsewhereTogetherWaitForTheOthers(t *testing.T) {
	tellWithMarks(t, 5, func(s *stage) {
		moved := []*node{s.a, s.b}
		s.c.crash(true)
		for _, n := range moved {
			n.crash(false)
			n.copyDisk()
			n.changePlace()
		}
		s.start(moved...)
		s.pass(grace + timeout)
		s.commit(s.leader)
		s.isolate(s.leader, s.d)
		for _, n := range moved {
			n.crash(false)
			n.changePlace()
			n.rollBack(n.copies[0])
		}
		term := s.group.term
		s.start(s.a, s.b, s.c)
		s.pass(3 * grace)
		s.must(s.group.term == term, "the three elect nobody")
	})
}

// The originals and c are four starts with proofs. Only the old leader knows better, and it answers within the grace period.
func TestThreeFoldersThatHaveRunElsewhereWaitForTheGracePeriod(t *testing.T) {
	tellWithMarks(t, 5, func(s *stage) {
		moved := []*node{s.a, s.b, s.d}
		s.c.crash(true)
		for _, n := range moved {
			n.crash(false)
			n.copyDisk()
			n.changePlace()
		}
		s.start(moved...)
		s.pass(grace + 2*timeout)
		s.commit(s.leader)
		mend := s.isolate(s.leader)
		for _, n := range moved {
			n.crash(false)
			n.changePlace()
			n.rollBack(n.copies[0])
		}
		term := s.group.term
		s.start(s.a, s.b, s.c, s.d)
		s.pass(grace - timeout)
		mend()
		s.noSuccessor()
		s.must(s.group.term == term, "the four elect nobody")
		s.recover(s.group, s.leader) // a majority has forgotten
		s.pass(6 * timeout)
	})
}

// The machine goes back to when its process was down: its disk, its memory and its clock.
func TestAMachineThatIsResumedFromASnapshotHasNoProof(t *testing.T) {
	tellWithMarks(t, 3, func(s *stage) {
		mend := s.isolate(s.b)
		s.a.crash(false)
		s.a.copyDisk()
		memory, then := s.a.place, s.now
		memory.file = slices.Clone(memory.file)
		s.start(s.a)
		s.commit(s.leader)
		s.pass(6 * time.Second)
		s.leader.crash(true)
		s.a.crash(true)
		s.a.rollBack(s.a.copies[0])
		s.a.place, s.a.skew, s.a.wasSlow = memory, then-s.now, true
		mend()
		s.start(s.a)
		s.a.process.drive.chain = 0 // so the invariants take its disk for a lost one
		s.noSuccessor()
		s.a.skew = 0

		// Its clock has been set right while it ran, which the mark allows.
		s.pass(timeout)
		s.restartTogether(s.a)
		s.a.process.drive.chain = 0
		s.noSuccessor()
	})
}

func TestALearnerThatStartsDoesNotEndAVotersProof(t *testing.T) {
	tellWithMarks(t, 3, func(s *stage) {
		s.alter(command.AddLearner, s.outsider)
		s.outsider.crash(true)
		s.outsider.reboot()
		s.b.crash(true)
		s.restartTogether(s.leader, s.outsider)
		s.commit(s.a)
	})
}

func TestALeaderThatHearsOfAFenceEndsTheProofOfAStartThatWaits(t *testing.T) {
	tellWithMarks(t, 3, func(s *stage) {
		s.b.crash(true)
		s.a.diskStalled = true
		s.restartTogether(s.a)
		s.pass(timeout / 3)
		s.a.skew, s.a.wasSlow = -6*time.Second, true
		s.pass(timeout / 3)
		s.a.skew, s.a.diskStalled = 0, false
		s.pass(timeout)
		s.reached("rejoin.disproved")
		s.must(!s.a.replica(0).Trusted, "a bare majority does not admit it")
	})
}

func TestARestartedMachineHasNoProof(t *testing.T) {
	tellWithMarks(t, 3, func(s *stage) {
		s.leader.crash(true)
		s.a.crash(true)
		s.a.reboot()
		s.a.start()
		s.noSuccessor()
	})
}

// The write is on a and the leader. Then a meets the voter that lacks it, on a copy from before.
func TestAnOldCopyHasNoProofAtAnyStart(t *testing.T) {
	tellWithMarks(t, 3, func(s *stage) {
		mend := s.isolate(s.b)
		s.a.copyDisk()
		s.commit(s.leader)
		s.leader.crash(true)
		s.a.crash(false)
		s.a.rollBack(s.a.copies[0])
		mend()
		for range 2 {
			s.restartTogether(s.a)
			s.noSuccessor()
		}
	})
}

func TestACopyThatLacksOneSyncHasNoProof(t *testing.T) {
	tellWithMarks(t, 3, func(s *stage) {
		s.b.crash(true)
		s.pass(timeout / 2)
		s.a.copyDisk()
		s.req(s.leader, s.incr(0))
		s.passUntil(timeout, func() bool { return s.a.log != s.a.copies[0].log })
		s.a.crash(false)
		s.a.rollBack(s.a.copies[0])
		s.start(s.a)
		s.moment()
		s.must(s.a.replica(0).Doubt.Unproved(), "the copy has no proof")
	})
}

// Of those that the original meets, only b has heard of the other run, and it lacks that run's write.
func TestPeersCatchAMarkWhoseFolderHasRunElsewhere(t *testing.T) {
	tellWithMarks(t, 5, func(s *stage) {
		s.c.crash(true)
		s.a.crash(false)
		s.a.copyDisk()
		s.a.changePlace()
		s.a.start()
		s.passUntil(timeout, func() bool { return s.a.replica(0).Trusted })
		s.b.crash(true)
		s.commit(s.leader)
		for _, n := range []*node{s.leader, s.d, s.a} {
			n.crash(true)
		}
		s.a.changePlace()
		s.a.rollBack(s.a.copies[0])
		s.start(s.a)
		s.moment()
		s.must(s.a.replica(0).Doubt.Proved, "the mark alone cannot tell")
		s.start(s.b, s.c)
		s.noSuccessor()
		s.must(!s.a.replica(0).Doubt.Proved, "the fence in b's mark ends the proof")
		s.restartTogether(s.a)
		s.noSuccessor()
	})
}

// As above, but b and c never restart, so the original's proof would complete a majority.
func TestTrustedPeersCatchAMarkWhoseFolderHasRunElsewhere(t *testing.T) {
	tellWithMarks(t, 5, func(s *stage) {
		mendC := s.isolate(s.c)
		s.a.crash(false)
		s.a.copyDisk()
		s.a.changePlace()
		s.a.start()
		s.passUntil(timeout, func() bool { return s.a.replica(0).Trusted })
		mendB := s.isolate(s.b)
		s.commit(s.leader)
		for _, n := range []*node{s.leader, s.d, s.a} {
			n.crash(true)
		}
		s.a.changePlace()
		s.a.rollBack(s.a.copies[0])
		mendB()
		mendC()
		s.start(s.a)
		s.noSuccessor()
	})
}

// The winner counts these voters as witnesses of a start without a proof, and they never hear from it again.
func TestAWitnessOfAnElectionKnowsItsFence(t *testing.T) {
	tellWithMarks(t, 5, func(s *stage) {
		s.d.crash(true)
		s.c.crash(true)
		s.a.crash(true)
		s.a.reboot()
		s.b.crash(true)
		s.b.reboot()
		s.net.dropIf = func(_, _ cluster.NodeID, m *message.Message) bool {
			standing, ok := m.Body.(*message.Standing)
			return isFromLeader(m) || ok && standing.Fences.Latest().Index == 0
		}
		voters := []*node{s.leader, s.a, s.b, s.c}
		s.restartTogether(voters...)
		term := s.group.term
		s.passUntil(2*grace, func() bool { return s.group.term > term })
		for _, n := range voters {
			s.must(n.process.drive.mark.Proof(0).Fence.Term > term, "each voter has the new fence in its mark")
		}
		s.net.dropIf = nil
	})
}

// These are the cases in which a lost voter delays verdicts after a restart of the machines.
func TestVerdictsDoNotWaitForALostVoterAfterARestartOfProcesses(t *testing.T) {
	t.Run("it had a write under way", func(t *testing.T) { tellWithMarks(t, 5, (*stage).loseAVoterWithAWriteUnderWay) })
	t.Run("the first barrier is slow", func(t *testing.T) { tellWithMarks(t, 5, (*stage).loseAVoterAtASlowBarrier) })
}

// The survivor is far away, so its news comes later than an election would take.
func TestOldMembersWithProofsWaitForTheNewsOfARecovery(t *testing.T) {
	tellWithMarks(t, 5, func(s *stage) {
		s.pass(timeout)
		old := []*node{s.leader, s.b, s.c, s.d}
		for _, n := range append(old, s.outsider) {
			n.crash(true)
		}
		s.recover(s.group, s.a)
		s.pass(5 * timeout)

		elections, mend := len(s.group.elections), s.isolate(s.a)
		s.start(old...)
		s.pass(2 * timeout)
		mend()
		s.within(grace, "each old replica is kept as a file", func() bool {
			return !slices.ContainsFunc(old, func(n *node) bool { return len(n.image[0].retired) != 1 })
		})
		s.must(len(s.group.elections) == elections, "no old member has led")
	})
}
