package sim

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// moveVoter moves a voter as placement does. The one that leaves need not answer.
func (s *stage) moveVoter(from, to *node) {
	step := func(op command.ChangeOp, n *node) {
		s.expect(s.req(s.group.leader(), s.change(0, op, n)), outcome.Committed)
		s.pass(3 * timeout)
	}
	step(command.AddLearner, to)
	step(command.Promote, to)
	if s.group.leader() == from {
		s.transfer(s.group, to)
		s.pass(3 * timeout)
	}
	step(command.Remove, from)
}

// suspend stops whole machines: they run nothing, and nothing reaches them, not even a map.
func (s *stage) suspend(nodes ...*node) (resume func()) {
	ends := []func(){s.isolate(nodes...)}
	for _, n := range nodes {
		ends = append(ends, s.lasting(n.pause()))
	}
	return all(ends...)
}

// loseTombstone gives a node that no longer holds a replica an empty disk and the
// map m, and waits for as long as an operator must before the next disk.
func (s *stage) loseTombstone(n *node, m *cluster.Map) {
	s.within(20*timeout, "the removed replica is destroyed", func() bool { return n.replica(0).Replica == 0 })
	n.crash(false)
	n.wipe()
	n.clusterMap = m
	n.start()
	s.within(20*timeout, "the node rejoins", func() bool { return !n.stillForgetful() })
}

func (s *stage) currentMap() *cluster.Map {
	m := s.leader.clusterMap.Clone()
	m.Groups[0] = cluster.Group{Members: s.group.members}
	return m
}

func (s *stage) expectNoWriteAt(deposed *node) {
	write := s.req(deposed, s.incr(0))
	s.pass(2 * timeout)
	s.must(write.Outcome.Status != outcome.Committed || write.Outcome == s.group.outcomes[write.ID], "the old members commit nothing")
}

func TestALostTombstoneDoesNotReviveAGroupThatHasMoved(t *testing.T) {
	tellAmong(t, 3, 6, func(s *stage) {
		s.commit(s.leader)
		s.b.copyDisk()
		resume := s.suspend(s.leader)
		s.successor()
		for i, n := range []*node{s.leader, s.a, s.b} {
			s.moveVoter(n, s.nodes[3+i])
		}
		s.commit(s.nodes[3])

		s.loseTombstone(s.a, s.currentMap())
		s.b.restartFromCopy()
		resume()
		s.expectNoWriteAt(s.leader)
	})
}

func TestALostTombstoneDoesNotReviveAGroupOfFive(t *testing.T) {
	tellAmong(t, 5, 9, func(s *stage) {
		s.commit(s.leader)
		s.b.copyDisk()
		resume := s.suspend(s.leader, s.a)
		s.successor()
		for i, n := range []*node{s.leader, s.a, s.c, s.d} {
			s.moveVoter(n, s.nodes[5+i])
		}
		s.commit(s.nodes[5])

		s.loseTombstone(s.c, s.currentMap())
		s.loseTombstone(s.d, s.currentMap())
		for _, n := range s.nodes[5:] { // b is still a member, and does not hear the real leader for a moment
			s.unlink(s.b, n)
		}
		s.b.restartFromCopy()
		resume()
		s.expectNoWriteAt(s.leader)
	})
}

// The node's map knows neither of the replica nor of its removal, and a restart
// drops all that the node has heard since. Only the tombstone is left.
func TestATombstoneIsRestoredUnderAMapOlderThanTheReplica(t *testing.T) {
	tellAmong(t, 3, 7, func(s *stage) {
		founding, late := s.currentMap(), s.nodes[3]
		s.moveVoter(s.a, late)
		s.b.copyDisk()
		resume := s.suspend(s.leader)
		s.successor()
		s.moveVoter(s.leader, s.nodes[4])
		s.moveVoter(late, s.nodes[5])
		s.moveVoter(s.b, s.nodes[6])
		s.commit(s.nodes[4])

		s.loseTombstone(late, founding)
		for _, n := range except(s.nodes, s.leader, s.b, late) {
			s.unlink(late, n)
			s.unlink(s.b, n)
		}
		s.b.restartFromCopy()
		late.crash(true)
		late.start()
		resume()
		s.expectNoWriteAt(s.leader)
	})
}

func TestANodeHasNotRejoinedAGroupThatItCannotRead(t *testing.T) {
	tell(t, 3, func(s *stage) {
		deliver := intercept[*message.MembersReply](s, s.a, s.outsider)
		s.unlink(s.outsider, s.leader)
		s.unlink(s.outsider, s.b)
		s.loseDisks(s.outsider)
		s.pass(5 * timeout)
		s.must(s.outsider.stillForgetful(), "it waits for the members")

		s.unlink(s.outsider, s.a)
		s.loseDisks(s.outsider)
		deliver()
		s.pass(timeout)
		s.must(s.outsider.stillForgetful(), "a reply to an earlier start is not enough")
	})
}

func TestANodeWhoseMapNamesOnlyRemovedMembersFindsTheGroup(t *testing.T) {
	tellAmong(t, 1, 3, func(s *stage) {
		founding, heir := s.currentMap(), s.nodes[2]
		s.moveVoter(s.leader, heir)
		s.leader.crash(true)
		s.outsider.crash(true)
		s.outsider.clusterMap = founding
		s.outsider.start()
		s.commit(s.outsider)
	})
}
