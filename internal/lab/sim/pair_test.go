package sim

import (
	"math/rand/v2"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/command"
)

func TestRandomRunsWithPairs(t *testing.T) {
	draw := func(dice *rand.Rand) shape {
		sh := drawShape(dice)
		sh.nodeCount = sh.replicas + 3
		return sh
	}
	play := func(s *sim) { s.playSpells(s.interruptedPair, s.interruptedPair, s.interruptedPair, s.storm) }
	runSeedsOf(t, []script{{"pairs", 211, draw, play}}, "spell.pair-joins", "spell.pair-leaves", "swap.stayed-joint")
}

// The pair's voters are in two of three zones. Each timing loses a zone at a random moment.
func TestAGroupOutlivesAnyZoneAtAnyMomentBetweenThreeVotersAndFive(t *testing.T) {
	for _, op := range []command.ChangeOp{command.Promote, command.Remove} {
		t.Run(op.String(), func(t *testing.T) {
			tellOn(t, 100, 3, 5, func(s *stage) {
				founders, two := shuffled(s.rand, s.nodes[:3]), s.nodes[3:]
				zones := [][]*node{{founders[0], two[0]}, {founders[1], two[1]}, {founders[2]}}
				size := 5
				for _, n := range two {
					s.alter(command.AddLearner, n)
					s.pass(timeout)
					if op == command.Remove {
						s.alter(command.Promote, n)
						size--
					}
				}
				epoch := s.group.members.Epoch
				s.req(s.leader, s.pair(0, op, two[0], two[1]))
				s.req(s.leader, s.incr(0))
				s.pass(s.between(0, 8*s.latency))
				lost := pick(s.rand, zones...)
				for _, n := range lost {
					n.crash(true)
				}

				s.pass(2 * timeout)
				s.commit(except(s.nodes, lost...)[0])
				s.expectSwapEnds()
				s.must(s.group.members.Epoch == epoch || s.group.members.Size() == size, "both have changed, or neither")
			})
		})
	}
}

// They are three of five, but only one of the three that may not have heard of the change.
func TestAPairAndOneOtherVoterNeitherCommitNorConfirmARead(t *testing.T) {
	tellAmong(t, 3, 5, func(s *stage) {
		s.alter(command.AddLearner, s.nodes[3])
		s.alter(command.AddLearner, s.nodes[4])
		s.pass(timeout)
		s.req(s.leader, s.pair(0, command.Promote, s.nodes[3], s.nodes[4]))
		s.within(timeout, "the group is joint", func() bool { return s.group.members.Joint() })
		s.a.crash(true)
		s.b.crash(true)
		write, randomRead := s.req(s.leader, s.incr(0)), s.plain(s.leader, readAll(0))
		s.noSuccessor()
		s.must(s.group.members.Joint() && !write.committed() && randomRead.Refused, "the group does not serve")
	})
}
