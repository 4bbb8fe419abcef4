package settle

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/model/outcome"
)

func TestACancelledWriteGetsANewIDOnlyIfTheClientMadeTheOld(t *testing.T) {
	s, own, ownOnce := newStory(t), settled, once
	own.OwnID, ownOnce.OwnID = true, true
	a := s.pending.find(s.submit('a', own))
	s.submit('b', settled)
	s.submit('c', ownOnce)
	void, stale := a.ID, s.ticket("n1 REQ a")
	for _, attempt := range []string{"n1 REQ a", "n1 REQ b", "n1 REQ c"} {
		s.answer(attempt, outcome.Refusal(outcome.Cancelled))
	}
	s.wait(4 * resolution)
	s.expect("n1 REQ a FAILFAST TERM 3", "n1 REQ b FAILFAST TERM 3", "n1 REQ c FAILFAST TERM 3",
		"b is not-applied cancelled", "c is not-applied cancelled", "n1 REQ a FAILFAST TERM 3")
	if a.ID == void || !a.ID.Valid() || a.ID.Time() != void.Time() {
		t.Errorf("the ID %v has become %v", void, a.ID)
	}

	// A second answer about the old ID says nothing of the attempt that is open, which a third ID would repeat.
	s.Answer(s.now, stale, outcome.Refusal(outcome.Cancelled), 0)
	s.wait(8 * resolution)
	s.answer("n1 REQ a", committed)
	s.expect("a is committed")
}
