package sim

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/outcome"
)

func TestAPlainWriteCommitsAfterTheLeadersClockWasMovedOn(t *testing.T) {
	tellTimes(t, 2, 3, func(s *stage) {
		for _, origin := range []*node{s.a, s.outsider} {
			s.expect(s.plain(origin, s.incr(0)), outcome.Committed)
			s.pass(3 * timeout)
			w := s.leader.process.world
			w.Health.SetMissed(w.Health.Missed() + time.Second)
			w.Now.Process += time.Second
			s.pass(timeout)
			s.expect(s.plain(origin, s.incr(0)), outcome.Committed)
		}
	})
}
