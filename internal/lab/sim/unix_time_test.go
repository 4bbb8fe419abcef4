package sim

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

func TestAUnixTimeGoesByClocksThatHaveBeenSetRight(t *testing.T) {
	for _, step := range []time.Duration{20 * time.Second, 2 * timeout} {
		t.Run(step.String(), func(t *testing.T) { holdByUnixTimeAfter(t, step) })
	}
}

func holdByUnixTimeAfter(t *testing.T, step time.Duration) {
	tellFromFounding(t, 10, 3, 4, func(s *stage) {
		s.settings.Retention, s.level, s.wildClocks = 5*time.Minute, cluster.NewestLevel, true
		s.publish(1)
		s.raiseCurtain()
		for _, skew := range []time.Duration{step, 0} {
			for _, n := range s.nodes {
				n.skew = skew
			}
			s.commit(s.a)
			s.pass(timeout)
			s.commit(s.a)
		}
		holdsOnTime := func(n *node, seat string) {
			c := s.req(n, s.spelt(0, "SET %s ann NX PXAT %d", seat, s.wall().Add(5*time.Second).UnixMilli()))
			c.inner = true // a history has no Unix times
			s.expect(c, outcome.Committed)
			left := s.group.state.Get([]byte(seat)).TTL(s.group.state.Stopwatch())
			s.must(4900 < left && left < 5100, "the hold has five seconds left")
		}
		holdsOnTime(s.a, "{0}first")
		s.pass(10 * timeout)
		holdsOnTime(s.a, "{0}second")
		s.leader.crash(false)
		holdsOnTime(s.successor(), "{0}third")
	})
}
