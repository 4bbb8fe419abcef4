package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// Reads fill the burst of a node that has just been cut off. When they are
// refused it takes the writes that have waited, which must not begin their wait again.
func TestAWriteThatWaitedForAdmissionIsToldUnknownInTime(t *testing.T) {
	tellTimes(t, 2, 5, func(s *stage) {
		s.keepBusy(timeout / 2)
		s.isolate(s.a)
		for range 12_000 {
			s.plain(s.a, readAll(0))
		}
		s.moment()
		var writes []*call
		for i := range 2000 {
			hold := s.hold(0, key(0, seats+i), "mine", 50*timeout)
			writes = append(writes, s.req(s.a, hold))
			if i%2 == 1 {
				writes = append(writes, s.req(s.a, hold)) // a resend, which shares its answer
			}
		}
		s.pass(5 * timeout)
		s.reached("write.shared")
		var longest time.Duration
		for _, write := range writes {
			s.expect(write, outcome.Unknown)
			longest = max(longest, write.finished-write.submitted)
		}
		s.must(longest <= 3*timeout, fmt.Sprint("every write is answered within three timeouts, and not after ", longest))
	})
}

// A leader that has lost its majority steps down, and is then asked about a write that it knows to have committed.
// Its answer is no sign of a majority, so it must not put off the unknown of another write.
func TestAnAnswerFromADeposedLeaderDoesNotPutOffUnknown(t *testing.T) {
	for _, voters := range []int{2, 3, 5} {
		t.Run(fmt.Sprint(voters), func(t *testing.T) {
			tell(t, voters, func(s *stage) {
				earlier := s.once(s.outsider, s.incr(0))
				s.expect(earlier, outcome.Committed)
				s.isolate(s.leader, s.outsider)
				write := s.req(s.outsider, s.incr(0))
				deliver := intercept[*message.Question](s, s.outsider, s.leader)
				fate := s.fate(s.outsider, earlier)
				s.within(2*timeout, "the leader steps down", func() bool { return s.marks["leader.abdicated"] > 0 })
				deliver()
				s.expect(fate, outcome.Committed)
				s.reached("question.partly-answered")
				s.within(4*timeout, "the write is answered", write.answered)
				s.expect(write, outcome.Unknown)
				took := write.finished - write.submitted
				s.must(took <= 4*timeout, fmt.Sprint("it is answered within four timeouts, and not after ", took))
			})
		})
	}
}
