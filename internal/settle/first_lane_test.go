package settle

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/flow"
)

func TestAHoldThatWasTurnedAwayDoesNotGoFirst(t *testing.T) {
	s := newStory(t)
	s.submit('h', settled)
	for range narrowCredit {
		s.submit('a', settled)
	}
	s.narrow()
	s.submit('b', settled)
	s.answer("n1 REQ h", overloaded)
	s.waitBehindOthers(electionTimeout / 8)
	s.submit('C', settled)
	s.lines = nil
	s.allow(1<<20, 0)
	s.waitBehindOthers(electionTimeout / 8)
	s.expect("n1 REQ C FAILFAST TERM 3", "n1 REQ b FAILFAST TERM 3", "n1 REQ h FAILFAST TERM 3")
}

func TestAConfirmThatWasTurnedAwayKeepsItsPlace(t *testing.T) {
	s := newStory(t)
	s.submit('C', settled)
	for range narrowCredit {
		s.submit('a', settled)
	}
	s.narrow()
	s.submit('D', settled)
	s.lines = nil
	s.answer("n1 REQ C", overloaded)
	s.waitBehindOthers(electionTimeout / 8)
	s.expect("n1 REQ C FAILFAST TERM 3")
}

func TestConfirmsThatHaveWaitedPassTheWindow(t *testing.T) {
	s := narrowed(t)
	s.submit('h', settled)
	for range 2 * flow.MostOverdraft {
		s.submit('C', settled)
	}
	s.waitBehindOthers(electionTimeout)
	if sent := s.count("REQ"); sent != 4*overdraftStep {
		t.Errorf("%d were sent in the first timeout", sent)
	}
	s.waitBehindOthers(10 * time.Second)
	if left := s.held.len; left != 1+flow.MostOverdraft {
		t.Errorf("%d still wait", left)
	}
}

func TestALargeWriteDoesNotPassTheWindow(t *testing.T) {
	s := narrowed(t)
	large := settled
	large.Cost = flow.MostOverdraft + 1
	s.submit('C', large)
	s.waitBehindOthers(electionTimeout)
	s.expect()
}

func TestAClientTrustsAnIdleNodeNoMoreThanTheOneThatItLeaves(t *testing.T) {
	s := narrowed(t)
	s.account(2).outbox.Hear(flow.Report{Allowance: flow.Trust})
	s.account(3).outbox.Hear(flow.Report{Allowance: flow.Trust})
	for range 1000 {
		s.submit('b', settled)
	}
	s.frozen[1] = true
	s.wait(electionTimeout / 4)
	s.Leader(s.now, 2, 3, 1)
	s.wait(resolution)
	if sent := s.count("REQ b"); sent == 0 || sent > 2*narrowCredit {
		t.Errorf("%d went to the node that stands in", sent)
	}
}

func TestLongRoundsBringACancellationForward(t *testing.T) {
	s := newCancellingStory(t)
	s.submit('a', s.byDefault())
	for range 90 {
		s.wait(electionTimeout / 2)
		s.noteProgress(s.now, 2*electionTimeout)
	}
	if s.count("CANCEL") != 1 {
		t.Error("with rounds of 400 ms, the write is not cancelled a second before its deadline")
	}
}

func TestAnEarlierStallTakesNothingFromAShortTimeout(t *testing.T) {
	s := newCancellingStory(t)
	s.noteProgress(s.now, 2*electionTimeout)
	r := s.byDefault()
	r.Deadline = s.now + 2*time.Second
	s.submit('a', r)
	if s.wait(1500 * time.Millisecond); s.count("CANCEL") > 0 {
		t.Error("the write is cancelled with a quarter of its time left")
	}
	if s.wait(electionTimeout); s.count("CANCEL") != 1 {
		t.Error("it is not cancelled before its deadline")
	}
}

func TestNoWriteIsSentWithoutTimeToLearnItsFate(t *testing.T) {
	s := newCancellingStory(t)
	s.submit('a', s.byDefault())
	s.now += 9300 * time.Millisecond
	s.noteProgress(s.now, 2*electionTimeout)
	s.answer("n1 REQ a", noLeader)
	if sent := s.count("REQ a"); sent != 1 {
		t.Errorf("it was sent %d times, though under two rounds were left", sent)
	}
}

func TestAStuckGroupDoesNotEscapeTheWindow(t *testing.T) {
	s := narrowed(t)
	for range 1000 {
		s.submit('b', settled)
	}
	s.wait(2 * electionTimeout)
	if sent := s.count("REQ b"); !s.stuck || sent > narrowCredit {
		t.Errorf("stuck is %t, and %d more were sent", s.stuck, sent)
	}
}

func TestALongRoundAtAHomeIsNoStall(t *testing.T) {
	s := newStory(t)
	s.SetHomes(Homes{Order: []cluster.NodeID{2}})
	s.submit('z', settled)
	s.now += electionTimeout
	s.answer("n2 REQ z", committed)
	for range crowdsHome {
		s.submit('a', settled)
	}
	s.now += electionTimeout / 2
	if s.submit('b', settled); s.stuck {
		t.Error("half a round without an answer has taken the group from its window, and from the judge of overloads")
	}
}
