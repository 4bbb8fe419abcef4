package settle

import (
	"testing"
	"time"
)

// A stall makes one round long. That says nothing of the next.
func TestAStallRefusesNoQueuedWriteThatHasTimeLeft(t *testing.T) {
	t.Run("it has waited through the stall", func(t *testing.T) {
		s := narrowed(t)
		s.submit('C', s.byDefault())
		s.now += 6 * time.Second
		s.answer("n1 REQ a", committed)
		s.expect("a is committed", "n1 REQ C FAILFAST TERM 3")
	})
	t.Run("it comes afterwards", func(t *testing.T) {
		s := narrowed(t)
		s.now += 2 * time.Second
		s.answer("n1 REQ a", committed)
		s.wait(500 * time.Millisecond)
		hasty := s.byDefault()
		hasty.Deadline = s.now + time.Second
		s.submit('C', hasty)
		s.submit('D', hasty)
		s.expect("a is committed", "n1 REQ C FAILFAST TERM 3")
		s.wait(time.Millisecond)
		s.answer("n1 REQ C", committed)
		s.expect("C is committed", "n1 REQ D FAILFAST TERM 3")
	})
}
