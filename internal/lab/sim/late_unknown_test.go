package sim

import (
	"fmt"
	"testing"
	"time"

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
