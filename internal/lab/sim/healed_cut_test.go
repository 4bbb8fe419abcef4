package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

func TestAShortCutThatHasHealedCausesNoUnknown(t *testing.T) {
	afterAShortCut(t, func(s *stage) { s.commit(s.outsider) })
}

// The outsider holds a replica of group 1, so it has neighbours, and notices the cut.
// It has had no request for group 0 lately.
func afterAShortCut(t *testing.T, request func(*stage)) {
	trace := openTrace(t)
	for seed := range uint64(10) {
		s := &stage{sim: newSim(shape{
			nodeCount: 4, groupCount: 2, replicas: 3,
			settings: world.Settings{ElectionTimeout: timeout, Grace: grace, Retention: 500 * timeout, LogTail: 1 << 10, ChunkSize: 512},
			bulkRate: 1 << 20, snapshotEvery: 20, latency: time.Millisecond, pace: 100 * time.Microsecond,
		}, rand.New(rand.NewPCG(seed, 0)), trace)}
		failure := s.attempt(func() {
			s.raiseCurtain()
			s.pass(60 * timeout)
			for range 10 { // so its links are busy
				s.expect(s.req(s.outsider, s.incr(1)), outcome.Committed)
			}

			mend := s.isolate(s.outsider)
			s.pass(193 * timeout / 100)
			mend()
			s.pass(85 * timeout / 100)

			request(s)
			s.heal()
			s.conclude()
		})
		if failure != nil {
			t.Errorf("timing %d: %v", seed, failure)
		}
	}
}

// A node that wrongly believes that it is cut off refuses reads at once.
func TestAShortCutThatHasHealedCausesNoRefusal(t *testing.T) {
	afterAShortCut(t, func(s *stage) {
		read := s.plain(s.outsider, readAll(0))
		s.within(2*timeout, "the read is answered", read.answered)
		s.must(!read.Refused, "it is served")
	})
}

// The links have mended before the write is sent, so at no time in its life is its node cut off.
func TestAWriteThatIsSentAfterACutHasHealedIsNotUnknown(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.commit(s.outsider)
		mend := s.isolate(s.outsider)
		s.req(s.outsider, s.incr(0))
		s.pass(s.between(5*timeout, 6*timeout))
		mend()
		s.pass(timeout / 100)
		s.expect(s.plain(s.outsider, s.incr(0)), outcome.Committed)
	})
}
