package sim

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// A plain write waits behind an ID that the leader must judge first. It is given its own ID meanwhile, and keeps its lease.
func TestAPlainWriteBehindAnEarlyIDEndsOnlyByAPauseOrACut(t *testing.T) {
	for name, fault := range map[string]func(s *stage, n *node) (mend func()){
		"pause":    func(s *stage, n *node) func() { return s.lasting(n.pause()) },
		"cut":      func(s *stage, n *node) func() { return s.isolate(n) },
		"no fault": nil,
	} {
		t.Run(name, func(t *testing.T) {
			tellTimes(t, 5, 3, func(s *stage) {
				n := pick(s.rand, s.a, s.outsider)
				s.warm(n)
				intercept[*message.Question](s, n, s.leader)
				early := s.incr(0)
				early.id = s.newID(-outcome.MaxLead - 30*time.Second)
				first := s.req(n, early)
				s.moment()
				behind := s.plain(n, s.set(0, key(0, 0), "late"))
				s.moment()
				s.must(!first.answered() && !behind.answered(), "both wait")
				if fault == nil {
					s.pass(2 * lease.Bound)
					s.net.dropIf = nil
					s.expect(first, outcome.Ahead)
					s.expect(behind, outcome.Committed)
					return
				}
				mend := fault(s, n)
				s.pass(lease.Bound + lease.Beat)
				s.net.dropIf = nil
				mend()
				s.expectNeverApplied(behind)
			})
		})
	}
}
