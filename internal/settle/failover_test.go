package settle

import (
	"testing"
	"time"
)

// The write has waited out a long election, so it is old when it is sent to the new leader.
// That attempt is young, and the node is about to refuse it.
func TestInAnOverloadAnOldWriteIsNotSentTwiceAtOnceEither(t *testing.T) {
	s := newStory(t)
	s.submit('a', s.byDefault())
	s.wait(2 * electionTimeout)
	s.Leader(s.now, 2, 4, 2)
	s.answer("n2 FATE a", termClosed)
	attempt := s.ticket("n2 REQ a")
	s.Delayed(s.now, 0)
	s.lines = nil

	s.frozen[2] = true // for one long turn
	s.wait(40 * time.Millisecond)
	s.Leader(s.now, 1, 4, 2)
	s.answer("n1 FATE a", open)
	s.frozen[2] = false
	s.wait(electionTimeout/2 - 30*time.Millisecond)
	s.Answer(s.now, attempt, overloaded, 0)
	s.wait(3 * electionTimeout / 2) // no node may refuse an attempt without FAILFAST, so it would wait
	if !s.hasEnded("a") {
		t.Errorf("no verdict two timeouts after the new leader: %q", s.withoutLocates())
	}
}
