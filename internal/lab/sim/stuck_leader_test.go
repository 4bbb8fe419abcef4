package sim

import (
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// It sends nothing large while it follows, so it seems well, and is handed the group again.
func TestALeaderWhoseLanesAreStuckIsDeposedEachTime(t *testing.T) {
	tellTimes(t, 3, 5, func(s *stage) {
		s.dropLarge(s.leader, s.nodes...)
		for range 3 {
			s.commitLarge(s.a, 10*timeout, 4*timeout)
			s.group.leader().process.host.Transfer(0, s.leader.id)
			s.within(timeout, "it leads again", func() bool { return s.group.leader() == s.leader })
		}
	})
}

func TestTwoNodesWhoseLanesAreStuckDoNotSucceedEachOther(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.prefer(s.leader, s.a)
		s.dropLarge(s.leader, s.nodes...)
		s.dropLarge(s.a, s.nodes...)
		term := s.group.term
		s.commitLarge(s.b, 10*timeout, 6*timeout)
		s.must(s.group.term <= term+2, "each is deposed once")
	})
}

func TestANodeThatWasStuckLeadsIfNoOtherCan(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.dropLarge(s.leader, s.nodes...)
		s.commitLarge(s.a, timeout, 4*timeout)
		s.heal()
		second := s.group.leader()
		s.must(s.leader.process.world.Health.LatelyStuck(s.group.members), "the first leader was lately stuck")

		s.loseRaft(raftpb.MsgApp, s.leader)
		c := s.req(s.leader, s.incr(0))
		s.moment()
		s.expect(c, outcome.Committed)
		second.crash(false)
		s.net.dropIf = nil
		s.within(2*timeout, "it leads again", func() bool { return s.group.leader() == s.leader })
	})
}

// One pair of nodes loses its large packets, and a little later another. A healthy majority is there throughout.
func TestWritesGoOnWhileOnePairOfNodesAfterAnotherIsStuck(t *testing.T) {
	tell(t, 5, func(s *stage) {
		for range 4 {
			first := s.group.leader()
			others := except(s.nodes, first, s.outsider)
			s.prefer(first, others[0])
			s.dropLarge(first, s.nodes...)
			s.dropLarge(others[0], s.nodes...)
			s.commitLarge(others[1], 20*timeout, 5*timeout)
			s.heal()
			s.pass(7 * timeout)
		}
	})
}

// Each of five nodes leads a group, and two of them lose their large packets at the same moment.
func TestTwoLeadersWhoseLanesStickAtOnceAreBothDeposed(t *testing.T) {
	t.Parallel()
	const nodes = 5
	s := fullSizeStage(t, nodes, nodes)
	failure := s.attempt(func() {
		s.heal()
		s.pass(timeout)
		for g := range cluster.GroupID(nodes) {
			s.groups[g].leader().process.host.Transfer(g, s.nodes[g].id)
		}
		s.pass(timeout)
		s.dropLarge(s.nodes[0], s.nodes...)
		s.dropLarge(s.nodes[1], s.nodes...)
		var writes []*call
		for g := range cluster.GroupID(nodes) {
			for _, n := range s.nodes[2:] {
				writes = append(writes, s.req(n, s.set(g, key(g, "large"), strings.Repeat("x", 2000))))
			}
		}
		s.pass(5 * timeout / 2)
		for _, w := range writes {
			s.must(w.committed(), w.String()+" has committed")
		}
	})
	if failure != nil {
		t.Fatal(failure)
	}
}
