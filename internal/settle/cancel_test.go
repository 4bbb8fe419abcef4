package settle

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/outcome"
)

var cancelled = outcome.Refusal(outcome.Cancelled)

func newCancellingStory(t *testing.T) *story {
	s := newStory(t)
	s.cfg.Cancel = func(t Ticket, id outcome.ID) {
		line := fmt.Sprintf("n%d CANCEL %c", t.Node, id[0])
		s.tickets[line] = t
		s.say("%s", line)
	}
	return s
}

func (s *story) submitFor(timeout time.Duration, name byte, r Request[byte]) {
	r.Deadline = s.now + timeout
	s.submit(name, r)
}

func TestAnOpenWriteIsCancelledBeforeItsTimeRunsOut(t *testing.T) {
	s, own := newCancellingStory(t), settled
	own.OwnID = true
	s.submitFor(2*time.Second, 'a', own)
	s.submitFor(2*time.Second, 'b', settled)
	s.submitFor(2*time.Second, 'c', resumed)
	s.wait(1500 * time.Millisecond)
	s.expect("n1 REQ a FAILFAST TERM 3", "n1 REQ b FAILFAST TERM 3", "n1 REQ c")
	s.wait(electionTimeout)
	s.expect("n1 CANCEL a", "n1 CANCEL b", "n1 CANCEL c")

	s.CancelAnswer(s.now, s.ticket("n1 CANCEL a"), cancelled)
	s.CancelAnswer(s.now, s.ticket("n1 CANCEL b"), committed)
	s.CancelAnswer(s.now, s.ticket("n1 CANCEL c"), committed) // but that is another command
	s.answer("n1 REQ c", outcome.Outcome{Status: outcome.Reused})
	s.expect("a is not-applied cancelled", "b is committed", "c is id-reused")
}

// Only a caller who is owed the end of the retries too loses the write. The proxy's clients are.
func TestACaughtWriteThatWaitsAtTheNewLeaderIsCancelled(t *testing.T) {
	for _, prompt := range []bool{true, false} {
		s := newCancellingStory(t)
		s.cfg.Prompt, s.cfg.Impatient = prompt, !prompt
		s.submit('a', settled)
		s.wait(time.Millisecond)
		s.Leader(s.now, 2, 4, 2)
		s.answer("n2 FATE a", termClosed)
		s.wait(electionTimeout)
		s.expect("n1 REQ a FAILFAST TERM 3", "n2 FATE TERM 3 a", "n2 REQ a FAILFAST TERM 4")
		s.wait(electionTimeout / 2)
		if got := s.count("n2 CANCEL a") == 1; got != prompt {
			t.Errorf("prompt: %v, and cancelled: %v", prompt, got)
		}
	}
}

func TestAWriteThatMayHaveBeenLostIsNotCancelled(t *testing.T) {
	s := newCancellingStory(t)
	s.submitFor(time.Second, 'a', resumed)
	s.Leader(s.now, 2, 3+1<<10, 2)
	s.wait(time.Second)
	if s.count("CANCEL") > 0 {
		t.Error("its cancellation could say not-applied, where the write gets EXPIRED")
	}
}

func TestNoFirstAttemptBeginsJustBeforeItsDeadline(t *testing.T) {
	s := newCancellingStory(t)
	s.submitFor(2*time.Second, 'a', settled)
	s.Answer(s.now, s.ticket("n1 REQ a"), termClosed, time.Minute)
	s.wait(1990 * time.Millisecond)
	s.Leader(s.now, 2, 4, 2)
	s.wait(electionTimeout)
	s.expect("n1 REQ a FAILFAST TERM 3", "a is not-applied term-closed")
}
