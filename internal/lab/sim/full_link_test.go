package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// The forward leaves at once, but its receipt and its answer wait behind seconds of the leader's appends.
func TestAWriteWhoseAnswerWaitsInAFullLaneIsNotForwardedAgainAndAgain(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		const size = 30_000
		s.withoutSuspicion()
		s.lasting(s.dragFrom(s.leader, linkDelay{perLaneByte: time.Microsecond}))
		for i := range 30 { // more than the leader proposes at once
			s.req(s.leader, s.set(0, key(0, i), strings.Repeat("x", 100_000)))
		}
		s.req(s.b, s.set(0, key(0, 0), strings.Repeat("x", 1_040_000)))
		s.req(s.outsider, s.set(0, key(0, 0), strings.Repeat("x", 1_040_000)))
		s.pass(timeout)
		forwarded := s.countBytes(func(b message.Body) bool { _, is := b.(*message.Forward); return is })
		write := s.req(s.a, s.set(0, key(0, 21), strings.Repeat("x", size)))
		s.within(50*timeout, "the write is answered", write.answered)
		s.expect(write, outcome.Committed)
		s.must(*forwarded < 5*size/2, fmt.Sprintf("at most two copies are forwarded, and not %d bytes", *forwarded))
	})
}

// The leader's answers to probes come after a follower's, and later than an origin expects.
func TestNoRelayIsTakenWhileTheLeadersLinkBringsEchoes(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.withoutSuspicion()
		s.lasting(setFor(&s.net.links[s.leader.id][s.a.id].linkDelay, linkDelay{delay: 3 * timeout / 4}))
		s.keepBusy(2 * timeout)
		relayed := s.marks["route.relayed"]
		for range 50 {
			s.req(s.a, s.incr(0))
			s.keepBusy(timeout / 10)
		}
		s.must(s.marks["route.relayed"] == relayed, "no relay is taken")
	})
}
