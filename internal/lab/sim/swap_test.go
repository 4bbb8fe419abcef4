package sim

import (
	"fmt"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// beginSwap swaps the outsider in for out, and returns at the instant at which that commits.
func (s *stage) beginSwap(out *node) {
	s.alter(command.AddLearner, s.outsider)
	s.pass(timeout)
	s.req(s.leader, s.swap(0, s.outsider, out))
	s.within(timeout, "the group is joint", func() bool { return s.group.members.Joint() })
}

func (s *stage) expectSwapEnds() {
	s.within(3*timeout, "the swap ends", func() bool { return !s.group.members.Joint() })
}

// The old and the new voter share a zone. Each timing loses one of three zones at a random moment.
func TestAGroupOutlivesAnyZoneAtAnyMomentOfASwap(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			tellTimes(t, 100, replicas, func(s *stage) {
				zones := [3][]*node{}
				for i, n := range shuffled(s.rand, s.nodes[:replicas]) {
					zones[i%3] = append(zones[i%3], n)
				}
				home := s.rand.IntN(3)
				zones[home] = append(zones[home], s.outsider)
				s.alter(command.AddLearner, s.outsider)
				s.pass(timeout)

				mend := s.unlink(s.leader, pick(s.rand, except(s.nodes, s.leader)...))
				s.req(s.leader, s.swap(0, s.outsider, zones[home][0]))
				s.req(s.leader, s.incr(0))
				s.pass(s.between(0, 8*s.latency))
				lost := zones[s.rand.IntN(3)]
				for _, n := range lost {
					n.crash(true)
				}
				mend()

				s.pass(2 * timeout)
				s.commit(except(s.nodes, lost...)[0])
				s.expectSwapEnds()
			})
		})
	}
}

func TestASwapEndsUnaskedThoughOneOfItsVotersDies(t *testing.T) {
	tellTimes(t, 30, 3, func(s *stage) {
		out := pick(s.rand, s.a, s.leader)
		s.beginSwap(out)
		pick(s.rand, out, s.outsider).crash(true)
		s.pass(2 * timeout)
		s.commit(s.b)
		s.expectSwapEnds()
		_, stays := s.group.members.On(out.id)
		s.must(!stays && s.group.members.Size() == 3, "the new voter has taken the old one's place")
	})
}

func TestASoleVoterSwapsItselfOutWithoutATimeout(t *testing.T) {
	tell(t, 1, func(s *stage) {
		s.beginSwap(s.leader)
		s.within(timeout/2, "the new voter leads", func() bool { return s.group.leader() == s.outsider })
		s.commit(s.leader)
	})
}

// With one vote each, the leader and either voter of the swap would be two of three.
func TestHalfOfASharedVoteNeitherCommitsNorConfirmsARead(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.beginSwap(s.a)
		s.b.crash(true)
		pick(s.rand, s.a, s.outsider).crash(true)
		write, randomRead := s.req(s.leader, s.incr(0)), s.plain(s.leader, readAll(0))
		s.noSuccessor()
		s.must(s.group.members.Joint() && !write.committed() && randomRead.Refused, "the group does not serve")
	})
}

func TestNoChangeComesBetweenASwapAndItsEnd(t *testing.T) {
	tellAmong(t, 3, 5, func(s *stage) {
		s.beginSwap(s.a)
		s.expect(s.req(s.leader, s.change(0, command.AddLearner, s.nodes[4])), outcome.NotApplied, outcome.ChangePending)
		s.expectSwapEnds()
	})
}

func TestVouchingEndsASwapAfterAPowerCutAndTheLossOfItsZone(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.beginSwap(s.a)
		for _, n := range s.nodes {
			n.crash(true)
		}
		s.start(s.leader, s.b)
		s.noSuccessor()
		s.vouch(s.leader)
		s.vouch(s.b)
		s.successor()
		s.expectSwapEnds()
		s.commit(s.b)
	})
}

// No disk has the news that the swap has ended, so after the power cut the shared vote needs the old voter.
func TestARemovedReplicaStaysUntilItsRemovalIsStored(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.beginSwap(s.a)
		voters := except(s.nodes, s.a)
		s.loseRaft(raftpb.MsgAppResp)
		s.moment()
		for _, n := range voters {
			n.diskStalled = true
		}
		s.net.dropIf = nil
		s.expectSwapEnds()
		s.pass(10 * timeout)
		for _, n := range s.nodes {
			n.copyDisk()
			n.crash(true)
			n.contents, n.diskStalled = n.copies[len(n.copies)-1], false // nothing that was under way reaches the disk
		}
		s.must(!s.b.hasStoredCommit(0, s.group.members.Epoch), "the voters have forgotten the end")
		s.start(s.nodes...)
		s.successor()
	})
}
