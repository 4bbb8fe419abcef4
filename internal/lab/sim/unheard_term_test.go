package sim

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// A node without a replica has restarted, so it knows no group time. It then misses two elections.
// The leader that it believes in leads again, and so has no cause to send it elsewhere.
func TestANodeWithoutAReplicaLearnsOfATermThatACallerNames(t *testing.T) {
	for name, behind := range map[string]uint64{"the present term": 0, "a closed term": 1} {
		t.Run(name, func(t *testing.T) {
			tell(t, 3, func(s *stage) {
				s.outsider.clusterMap = s.currentMap()
				s.outsider.crash(true)
				s.start(s.outsider)
				s.pass(timeout)
				s.handOverTo(s.a)
				s.handOverTo(s.leader)
				s.pass(timeout)

				first := s.send(s.outsider, newCall(s.incr(0), history.FailFast, s.group.term-behind), nil)
				s.expect(first, outcome.NotApplied)
				s.moment()
				s.expect(s.once(s.outsider, s.incr(0)), outcome.Committed)
			})
		})
	}
}
