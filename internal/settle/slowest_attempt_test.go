package settle

import (
	"testing"
	"time"
)

func TestTheSlowestAttemptEndsAtItsVerdict(t *testing.T) {
	const ms = time.Millisecond
	r := Request[byte]{Started: 1000 * ms}
	if got := r.SlowestAttempt(1001 * ms); got != (Attempt{}) {
		t.Errorf("a write that was never sent has the attempt %v", got)
	}
	r.timer.begin(10*ms, 1)
	r.noteVerdict(1020 * ms)
	r.timer.begin(50*ms, 2)
	r.timer.begin(70*ms, 3) // a copy
	r.noteVerdict(1090 * ms)
	r.timer.begin(100*ms, 4)
	open := r
	if got, want := r.SlowestAttempt(1110*ms), (Attempt{50 * ms, 90 * ms}); got != want {
		t.Errorf("got %v, want %v", got, want)
	}
	if got, want := open.SlowestAttempt(1500*ms), (Attempt{100 * ms, 500 * ms}); got != want {
		t.Errorf("without a verdict: got %v, want %v", got, want)
	}
}

func TestAnAttemptThatNeverLeftIsNotTimed(t *testing.T) {
	const ms = time.Millisecond
	for _, like := range []Request[byte]{settled, resumed} {
		s := newStory(t)
		r := s.pending.find(s.submit('a', like))
		s.now += 5 * ms
		s.Unsent(s.now, s.ticket("n1 REQ a"))
		s.ticket("n2 REQ a")
		if got, want := r.SlowestAttempt(s.now+3*ms), (Attempt{5 * ms, 8 * ms}); got != want {
			t.Errorf("fresh is %t: got %v, want %v", like.Fresh, got, want)
		}
	}
}

func TestAnUnsentCopyDoesNotEndTheTimeOfAnOpenAttempt(t *testing.T) {
	const ms = time.Millisecond
	s := newStory(t)
	r := s.pending.find(s.submit('a', resumed))
	s.now += 5 * ms
	s.Failed(s.now, s.ticket("n1 REQ a"))
	s.Unsent(s.now, s.ticket("n2 REQ a"))
	if got, want := r.SlowestAttempt(s.now+3*ms), (Attempt{0, 8 * ms}); got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAnAttemptThatNeverLeftDoesNotEndTheTimeOfItsCopy(t *testing.T) {
	const ms = time.Millisecond
	s := newStory(t)
	r := s.pending.find(s.submit('a', resumed))
	first := s.ticket("n1 REQ a")
	s.SetView(s.now, View{1: {Silent: true}})
	s.Leader(s.now, 2, 4, 2)
	s.ticket("n2 REQ a")
	s.Unsent(s.now, first)
	if got, want := r.SlowestAttempt(s.now+8*ms), (Attempt{0, 8 * ms}); got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}
