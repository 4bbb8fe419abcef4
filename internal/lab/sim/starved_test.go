package sim

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// No stall lasts for the two timeouts after which a node counts as frozen.
func TestNoUnknownBesideStarvedVoters(t *testing.T) {
	for name, prepare := range map[string]func(*stage) []*node{
		"a bare majority": func(s *stage) []*node {
			s.c.crash(false)
			s.d.crash(false)
			return []*node{s.leader, s.b}
		},
		"a cold start": func(s *stage) []*node {
			s.blackout(nil)
			s.start(except(s.nodes, s.d)...)
			return []*node{s.leader, s.b, s.c}
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellTimes(t, 30, 5, func(s *stage) {
				for _, n := range prepare(s) {
					s.runBetweenStalls(n, timeout, 2*timeout-10*time.Millisecond)
				}
				var writes []*call
				for range 20 {
					writes = append(writes, s.req(s.a, s.incr(0)), s.req(s.outsider, s.incr(0)))
					s.pass(timeout)
				}
				for _, write := range writes {
					s.must(write.Outcome.Status != outcome.Unknown, write.String()+" is not told unknown")
				}
			})
		})
	}
}
