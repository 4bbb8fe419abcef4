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

func TestAPatientWriteThatAnElectionCatchesIsCancelledOnlyForItsDeadline(t *testing.T) {
	s, patient := newCancellingStory(t), settled
	s.cfg.Prompt, patient.Patient = true, true
	s.submitFor(10*electionTimeout, 'a', patient)
	s.wait(time.Millisecond)
	s.Leader(s.now, 2, 4, 2)
	s.answer("n2 FATE a", termClosed)
	s.wait(7 * electionTimeout)
	s.expect("n1 REQ a FAILFAST TERM 3", "n2 FATE TERM 3 a", "n2 REQ a FAILFAST TERM 4")
	s.wait(2 * electionTimeout)
	s.expect("n2 CANCEL a")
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

func TestAWriteInDoubtOutlastsItsDeadlineWhileANodeMayAnswer(t *testing.T) {
	for _, timeout := range []time.Duration{20 * ms, 4 * time.Second} {
		s := newCancellingStory(t)
		s.submitFor(timeout, 'a', settled)
		s.submitFor(timeout, 'b', resumed)
		s.submitFor(timeout/2, 'c', settled)
		s.submitFor(timeout, 'r', read)
		s.now += timeout // the client is too busy to cancel them in time
		s.lines = nil
		s.waitBehindOthers(time.Second)
		s.expect("r is unknown", "n1 CANCEL a", "n1 CANCEL b", "n1 CANCEL c")
		s.answer("n1 REQ a", committed)
		s.CancelAnswer(s.now, s.ticket("n1 CANCEL b"), cancelled)
		s.answer("n1 REQ c", overloaded)
		s.expect("a is committed", "b is not-applied cancelled", "c is not-applied overloaded")
	}
}

func TestTheWaitAfterADeadlineHasAnEnd(t *testing.T) {
	for name, c := range map[string]struct {
		cause func(*story)
		after time.Duration
	}{
		"no answer comes": {func(*story) {}, overtime * electionTimeout},
		"the client is cut off": {func(s *story) {
			s.frozen, s.links[2].Owes, s.links[3].Owes = [4]bool{true, true, true, true}, true, true
		}, 0},
		"it is a proxy": {func(s *story) { s.cfg.Prompt = true }, 0},
	} {
		s := newCancellingStory(t)
		c.cause(s)
		s.submitFor(time.Second, 'a', settled)
		s.wait(time.Second + c.after - resolution)
		early := s.hasEnded("a")
		s.wait(electionTimeout / 4)
		if early || !s.hasEnded("a") {
			t.Errorf("%s: %q", name, s.withoutLocates())
		}
	}
}
