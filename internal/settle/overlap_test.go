package settle

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// caught returns a story in which the group has served quickly, and its leader then holds write a.
func caught(t *testing.T, write Request[byte]) *story {
	s := newStory(t)
	s.submit('w', settled)
	s.wait(time.Millisecond)
	s.answer("n1 REQ w", committed)
	s.submit('a', write)
	s.lines = nil
	return s
}

// overlapped goes on to the next term.
func overlapped(t *testing.T) *story {
	s := caught(t, settled)
	s.Leader(s.now, 2, 4, 2)
	s.expect("n2 FATE TERM 3 a", "n2 REQ a FAILFAST TERM 4")
	return s
}

func TestACaughtWriteGoesToTheNextLeaderWithItsQuestion(t *testing.T) {
	s := overlapped(t)
	s.answer("n2 FATE a", termClosed)
	s.expect()
	s.answer("n2 REQ a", committed)
	s.expect("a is committed")

	s = overlapped(t)
	s.answer("n2 FATE a", committed)
	s.answer("n2 REQ a", committed)
	s.expect("a is committed")
}

func TestARefusedResendSaysNothingOfTheAttemptBeforeIt(t *testing.T) {
	for name, refuse := range map[string]func(*story, Ticket){
		"overloaded": func(s *story, t Ticket) { s.Answer(s.now, t, overloaded, 0) },
		"ahead":      func(s *story, t Ticket) { s.Answer(s.now, t, outcome.Outcome{Status: outcome.Ahead}, 0) },
		"rejected":   func(s *story, t Ticket) { s.Rejected(s.now, t) },
	} {
		t.Run(name, func(t *testing.T) {
			s := overlapped(t)
			refuse(s, s.ticket("n2 REQ a"))
			s.expect("n2 FATE TERM 3 a")
			s.AbandonAll(s.now)
			s.expect("a is unknown")
		})
	}
}

func TestAWriteIsNotAppliedOnceBothAttemptsHaveFailed(t *testing.T) {
	s := overlapped(t)
	s.answer("n2 FATE a", termClosed)
	s.answer("n2 REQ a", overloaded)
	s.AbandonAll(s.now)
	s.expect("a is not-applied overloaded")
}

func TestACaughtWriteIsOnlyAskedAboutIfAResendCouldDoHarm(t *testing.T) {
	s := caught(t, once)
	s.Leader(s.now, 2, 4, 2)
	s.expect("n2 FATE TERM 3 a")

	s = caught(t, settled)
	s.Leader(s.now, 2, 1<<40, 2) // as after a loss of writes
	s.expect("n2 FATE TERM 3 a")
}

// To wait for the answer first would take two long rounds.
func TestACaughtWriteGoesWithItsQuestionInAnOverloadToo(t *testing.T) {
	s := caught(t, settled)
	s.narrow()
	s.Leader(s.now, 2, 4, 2)
	s.expect("n2 FATE TERM 3 a", "n2 REQ a FAILFAST TERM 4")
}

// The resend may have committed and been forgotten. A replica that lags would still deny the attempt before it.
func TestAnExpiredResendHasNotFailed(t *testing.T) {
	s := overlapped(t)
	s.answer("n2 REQ a", outcome.Outcome{Status: outcome.Expired})
	s.expect("a is expired")
}
