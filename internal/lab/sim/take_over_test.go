package sim

import (
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/flow"
)

func TestANewLeaderTakesOverTheWorkOfTwoTimeouts(t *testing.T) {
	tellTimes(t, 3, 5, func(s *stage) {
		const size, perTimeout = 1280, 20
		told := map[*node]int{}
		for _, n := range s.nodes {
			if n.running() {
				n.process.world.TakeOver = func(cost int) { told[n] += cost }
			}
		}
		for range 15 * perTimeout {
			s.req(s.leader, s.set(0, key(0, 1), strings.Repeat("x", size)))
			s.pass(timeout / perTimeout)
		}
		s.leader.crash(false)
		next, usual := s.successor(), 2*perTimeout*flow.WriteCost(1, size)
		s.must(len(told) == 1 && told[next] > usual*3/4 && told[next] < usual*5/4, "the successor alone is told the group's usual work")
	})
}
