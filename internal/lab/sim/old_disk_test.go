package sim

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// cutPowerAndRollBack leaves every node down, and a with a disk that b and c can
// prove to be old. The second increment is then on the disks of the leader and d alone.
func (s *stage) cutPowerAndRollBack() {
	s.a.copyDisk()
	s.commit(s.leader)
	s.pass(timeout / 2)
	s.expectCommitOfOtherKey() // with which b and c store their records
	mend := s.isolate(s.b, s.c)
	s.commit(s.leader)
	s.blackout(nil)
	mend()
	s.a.restartFromCopy()
}

func (s *stage) expectCommitOfOtherKey() {
	c := s.req(s.leader, s.hold(0, key(0, 0), "mine", timeout))
	s.within(timeout, "the hold commits", c.committed)
	s.moment()
}

func (s *stage) startEmpty(n *node) {
	n.wipe()
	n.incarnation++
	n.start()
}

func TestReplacingAMissingNodeDoesNotLetAnOldDiskCount(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.cutPowerAndRollBack()
		s.start(s.b, s.c)
		s.noSuccessor()
		s.startEmpty(s.d)
		s.noSuccessor()
		s.expectRefusal(s.b)

		s.heal()
		s.expectValue(s.b, "count", "2")
	})
}

func TestACandidateChecksAVotersLogAgainstItsRecord(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.cutPowerAndRollBack()
		s.net.dropIf = func(_, to cluster.NodeID, m *message.Message) bool {
			_, standing := m.Body.(*message.Standing)
			return standing && to == s.a.id
		}
		s.start(s.b, s.c)
		s.startEmpty(s.d)
		s.noSuccessor()
		s.must(!s.a.replica(0).Stale, "a has not heard the evidence")
		s.reached("election.campaign")
	})
}

func TestAnOldDiskLosesItsVouchAndStaysMarked(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.cutPowerAndRollBack()
		s.moment()
		s.must(s.vouchFor(s.a) == 0, "a knows of nothing against its disk")
		s.start(s.b, s.c)
		s.moment()
		s.must(s.a.process.world.StaleDisk, "a's other groups are told")
		s.vouchFor(s.b, s.c)
		s.noSuccessor()

		s.blackout(nil)
		s.a.start()
		s.moment()
		s.must(s.a.replica(0).Stale && s.vouchFor(s.a) == 1, "a remembers by itself that its disk is old")
		s.heal()
		s.must(!s.a.replica(0).Stale, "the mark ends when a has rejoined")
	})
}

func TestADiskThatAnotherGroupHasProvedOldCountsAsEmpty(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.blackout(nil)
		s.a.start()
		s.a.process.world.StaleDisk = true
		s.moment()
		s.must(s.a.replica(0).Stale && s.a.replica(0).Doubt.Blank, "a's replica is marked")
	})
}

// It may be blank only because its log is set aside, and get that back at the next start.
func TestABlankReplicaRemembersThatItsDiskWasProvedOld(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.blackout(nil)
		s.a.image[0].state.Blank = true
		s.a.start()
		s.a.process.world.StaleDisk = true
		s.pass(timeout)
		s.must(s.a.image[0].state.Stale, "the mark is on a's disk")
		s.heal()
		s.must(!s.a.replica(0).Stale, "the mark ends when a has rejoined")
	})
}

// The write is on the leader's disk alone, and an operator has wrongly vouched for a's.
// Another group proves that disk old after a has voted, and before b's recount reaches it.
func TestAVoterWhoseDiskIsThenProvedOldDoesNotReaffirm(t *testing.T) {
	tell(t, 3, func(s *stage) {
		rejoin := s.isolate(s.b)
		s.a.copyDisk()
		s.commit(s.leader)
		s.blackout(nil)
		rejoin()
		s.a.restartFromCopy()
		s.b.start()

		var recount message.Encoder
		asked := false
		s.net.dropIf = func(from, _ cluster.NodeID, m *message.Message) bool {
			if _, held := m.Body.(*message.Recount); held {
				recount.Add(m)
				asked = true
				return true
			}
			return from == s.a.id && isRaft(m, raftpb.MsgPreVote)
		}
		s.moment()
		s.vouchFor(s.a, s.b)
		s.within(5*timeout, "b has a's vote", func() bool { return asked })

		s.a.process.world.StaleDisk = true
		s.within(timeout/4, "a is marked", func() bool { return s.a.replica(0).Stale })
		s.net.carry(s.a, 0, recount.Frame())
		s.pass(timeout)
		s.heal()
		s.expectValue(s.b, "count", "1")
	})
}
