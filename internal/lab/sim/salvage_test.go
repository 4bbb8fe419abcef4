package sim

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

func (s *stage) seal(n *node) {
	s.expect(s.req(n, &job{id: s.newID(0), write: command.NewSeal(), args: []string{"seal"}}), outcome.Committed)
}

// One replica gets the seal in a snapshot, and later all replay it from their disks.
func TestASealOutlivesSnapshotsAndPowerCuts(t *testing.T) {
	tell(t, 3, func(s *stage) {
		rejoin := s.leaveBehind()
		before, after := s.incr(0), s.incr(0)
		first := s.expect(s.req(s.b, before), outcome.Committed)
		s.seal(s.b)
		s.expect(s.once(s.b, after), outcome.NotApplied, outcome.Sealed)
		rejoin()
		s.heal()
		for _, n := range s.nodes {
			n.crash(true)
		}
		s.heal()
		for _, n := range s.nodes {
			s.must(s.expect(s.req(n, before), outcome.Committed) == first, "an earlier write keeps its answer")
			s.expect(s.req(n, after), outcome.NotApplied, outcome.Sealed)
			s.expect(s.req(n, s.incr(0)), outcome.NotApplied, outcome.Sealed)
			s.expectRefusal(n)
		}
	})
}

// Three of five are taken for gone. Two of them come back, which with the survivors would be a majority.
func TestFrozenSurvivorsHelpNobodyToCommit(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.commit(s.leader)
		s.pass(timeout)
		s.d.crash(true)
		mend := s.isolate(s.b, s.c)
		s.pass(3 * timeout)
		for _, n := range []*node{s.leader, s.a} {
			n.process.host.Freeze(0)
		}
		last := s.group.last
		mend()
		s.req(s.b, s.incr(0))
		s.noSuccessor()
		s.must(s.group.last == last, "nothing more commits")
		s.expectRefusal(s.leader)

		// It is the server that makes a freeze last, and the simulator has none.
		s.leader.crash(false)
		s.a.crash(false)
	})
}
