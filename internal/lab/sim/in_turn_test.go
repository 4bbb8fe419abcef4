package sim

import (
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/host"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

func TestACutOffNodeAnswersCommandsThatGoInTurnTogether(t *testing.T) {
	tellTimes(t, 2, 3, func(s *stage) {
		s.commit(s.a)
		s.isolate(s.a)
		var calls []*call
		for range 5 {
			j := s.incr(0)
			calls = append(calls, newCall(read(0, j.key), history.Plain, 0), newCall(j, history.Resendable, 0))
		}
		q := s.sendSequence(s.a, calls...)[0].sequence
		q.calls = nil // until all have arrived
		s.moment()
		q.calls, q.alone = slices.Clone(calls), true
		s.a.do(func(*host.Host) { q.submit(s.a.process) })
		last := calls[len(calls)-1]
		s.within(4*timeout, "the last write is answered", last.answered)
		s.expect(last, outcome.Unknown)
	})
}
