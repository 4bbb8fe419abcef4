package sim

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// The origin probes only while a write is overdue, so there are gaps between its probes.
// The leader answers each of them at once, though a follower is a little quicker.
func TestNoRelayIsTakenWhileTheLeaderAnswersEveryProbe(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.withoutSuspicion()
		s.lasting(setFor(&s.net.links[s.leader.id][s.outsider.id].drag, drag{delay: 3 * time.Millisecond}))
		relayed := s.marks["route.relayed"]
		for range 5 {
			mend := s.lasting(setFor(&s.net.links[s.a.id][s.leader.id].drag, drag{delay: 2 * timeout / 5}))
			mendToo := s.lasting(setFor(&s.net.links[s.b.id][s.leader.id].drag, drag{delay: 2 * timeout / 5}))
			s.expect(s.req(s.outsider, s.incr(0)), outcome.Committed)
			mend()
			mendToo()
			s.pass(timeout / 4)
		}
		s.must(s.marks["route.relayed"] == relayed, "no relay is taken")
	})
}
