package settle

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// answerEach answers everything that is out, a millisecond later, until nothing is pending.
// It returns how long that took.
func (s *story) answerEach(answer func(Ticket)) time.Duration {
	began := s.now
	for s.pending.len > 0 {
		var out []Ticket
		for r := range s.pending.all() {
			if r.at != 0 {
				out = append(out, Ticket{Node: r.at, slot: r.slot, serial: r.latest})
			}
		}
		s.wait(time.Millisecond)
		for _, t := range out {
			answer(t)
		}
	}
	return s.now - began
}

// A gateway settles the writes that an outage has left in doubt. None of them had committed.
func TestAnswersOtherThanCommittedMakeRoomToo(t *testing.T) {
	const requests = 2000
	obstacles := map[string]func(*story){
		"a narrow window": func(s *story) { s.narrow() },
		"a crowded node":  func(s *story) { s.Crowded(s.now, Ticket{Node: 1}) },
	}
	for obstacle, arrange := range obstacles {
		took := func(like Request[byte], o outcome.Outcome) time.Duration {
			s := newStory(t)
			arrange(s)
			for range requests {
				s.submit('a', like)
			}
			return s.answerEach(func(t Ticket) { s.Answer(s.now, t, o, 0) })
		}
		usual := took(resumed, committed)
		for name, got := range map[string]time.Duration{
			"cancelled":   took(Request[byte]{Kind: Cancel}, outcome.Refusal(outcome.Cancelled)),
			"term-closed": took(Request[byte]{Kind: Fate, Term: 2}, termClosed),
			"open":        took(Request[byte]{Kind: Fate}, open),
			"expired":     took(resumed, outcome.Outcome{Status: outcome.Expired}),
		} {
			if got > usual {
				t.Errorf("after %s, %d answers of %s took %v, where commits take %v", obstacle, requests, name, got, usual)
			}
		}
	}
}

func TestARejectedRequestMakesRoom(t *testing.T) {
	s := narrowed(t)
	s.submit('b', settled)
	s.Rejected(s.now, s.ticket("n1 REQ a"))
	s.expect("a is not-applied", "n1 REQ b FAILFAST TERM 3")
}
