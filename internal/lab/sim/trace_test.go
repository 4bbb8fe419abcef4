package sim

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

func TestWritesThatAreClearlyAheadTakeNoMemory(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		rows := func() int64 { return s.leader.process.host.Replica(0).KV.Outcomes }
		ahead := func() *job {
			j := s.incr(0)
			j.id = outcome.NewID(s.wall().Add(outcome.MaxLead+30*time.Second).UnixMilli(), s.rand.Uint64(), s.rand.Uint64())
			return j
		}
		for _, n := range []*node{s.leader, s.a, s.outsider} {
			before, resent := rows(), ahead()
			for range 50 {
				s.expect(s.req(n, resent), outcome.Ahead)
				s.expect(s.req(n, ahead()), outcome.Ahead)
				s.pass(timeout / 10)
			}
			s.must(rows() <= before+5, "they take hardly a row")
		}
	})
}

// Both writes pass through the log, but their answers are lost. The first one's ID is valid by the next term.
func TestAWriteThatLeftNoTraceDoesNotTakeEffectAfterALaterOne(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.expect(s.plain(s.outsider, s.incr(0)), outcome.Committed)
		j := s.aheadOfTheGroup(outcome.MaxLead + timeout)
		intercept[*message.Answers](s, s.leader, s.outsider)
		first := s.req(s.outsider, j)
		s.moment() // two calls at one instant may arrive in either order
		second := s.req(s.outsider, s.incr(0))
		s.moment()
		resume := s.outsider.pause()
		s.leader.crash(false)
		s.successor()
		s.pass(3 * timeout)
		resume()
		s.expectInOrder(first)
		s.expect(second, outcome.Committed)
	})
}

// As above, but the origin wakes only when the later write's ID has expired.
func TestAWriteThatLeftNoTraceDoesNotTakeEffectAfterALaterOneThatExpired(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		s.expect(s.plain(s.outsider, s.incr(0)), outcome.Committed)
		j := s.aheadOfTheGroup(outcome.MaxLead + timeout)
		intercept[*message.Answers](s, s.leader, s.outsider)
		first := s.req(s.outsider, j)
		s.moment()
		second := s.req(s.outsider, s.incr(0))
		s.moment()
		resume := s.outsider.pause()
		s.leader.crash(false)
		s.successor()
		s.pass(2 * s.settings.Retention)
		resume()
		s.expectInOrder(first)
		s.expect(second, outcome.Expired)
	})
}
