package sim

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/core/host"
	"github.com/tallyhoe/verdict/internal/lab/mark"
)

// Nothing fails. The leader hands over, as in a graceful stop, and its peers lose their processors as that ends.
func TestVerdictsArePromptAfterAHandoverOnSharedCores(t *testing.T) {
	tellTimes(mark.OpenBug(t, "K32", lateVerdict), 20, 5, func(s *stage) {
		s.warm(s.outsider)
		term := s.group.term
		s.leader.do(func(h *host.Host) { h.Transfer(0, s.a.id) })
		write := s.req(s.outsider, s.incr(0))
		s.within(10*timeout, "the handover ends", func() bool { return s.group.term > term })
		for _, n := range []*node{s.a, s.b, s.c, s.d} {
			s.runInSpells(n)
		}
		s.promisedVerdicts(s.latestElection(), write)
	})
}
