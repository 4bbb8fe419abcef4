package settle

import (
	"github.com/tallyhoe/verdict/internal/model/flow"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestOrphansAtASilentNodeDoNotBlockTheWindow(t *testing.T) {
	s := newStory(t)
	hasty := read
	hasty.Deadline = s.now + 70*time.Millisecond
	for range 100 {
		s.submit('a', hasty)
	}
	s.narrow()
	s.wait(130 * time.Millisecond)
	s.lines = nil
	s.submit('b', read)
	s.expect()
	s.frozen[1] = true
	s.wait(3 * electionTimeout / 4)
	s.expect("n2 GET b")
}

func TestANarrowWindowHoldsBackNoVerdict(t *testing.T) {
	s := newStory(t)
	for range 2 * narrowCredit {
		s.submit('a', once)
	}
	s.narrow()
	s.lines = nil
	s.Failed(s.now, s.ticket("n1 REQ a"))
	s.expect("n2 FATE TERM 3" + strings.Repeat(" a", 2*narrowCredit))
}

func TestOneLateAnswerDoesNotThrottleASaleThatStartsFromIdle(t *testing.T) {
	s := newStory(t)
	s.submit('a', settled)
	s.narrow()
	s.answer("n1 REQ a", committed)
	s.wait(time.Minute)
	s.lines = nil
	for range 1000 {
		s.submit('b', once)
	}
	s.Granted(flow.Grant{Allowance: 1000, Span: time.Second}) // the first answer brings the idle node's grant
	s.answer("n1 REQ b", committed)
	if sent := s.count("n1 REQ b"); sent != 1000 {
		t.Errorf("%d were sent after one round", sent)
	}
}

// narrowed returns a story whose window is full of writes named a.
func narrowed(t testing.TB) *story {
	s := newStory(t)
	for range narrowCredit {
		s.submit('a', settled)
	}
	s.narrow()
	s.lines = nil
	return s
}

func TestAWriteWithLittleTimeLeftIsRefusedUnsent(t *testing.T) {
	s := narrowed(t)
	hasty := settled
	hasty.Deadline = s.now + 80*time.Millisecond
	s.submit('b', hasty)
	s.wait(60 * time.Millisecond)
	s.expect("b is not-applied overloaded")
}

func TestAWriteInDoubtGoesBeforeThoseThatCanBeRefused(t *testing.T) {
	s := narrowed(t)
	s.submit('b', settled)
	s.submit('c', resumed)
	s.submit('d', settled)
	s.answer("n1 REQ a", committed)
	s.expect("a is committed", "n1 REQ c", "n1 REQ b FAILFAST TERM 3") // it frees one place, and earns another
}

func TestARefusedWriteWithLittleTimeLeftIsNotSentAgain(t *testing.T) {
	s := newStory(t)
	hasty := settled
	hasty.Deadline = s.now + 80*time.Millisecond
	s.submit('a', hasty)
	s.now += 45 * time.Millisecond
	s.answer("n1 REQ a", overloaded)
	s.wait(20 * time.Millisecond)
	s.expect("n1 REQ a FAILFAST TERM 3", "a is not-applied overloaded")
}

func TestByDefaultAHeldWriteWaitsOutABurstAndThenTheQueueIsKeptShort(t *testing.T) {
	s := narrowed(t)
	s.cfg.Impatient = true
	const wait = electionTimeout * 3 / 2
	b, c := settled, once
	b.Deadline = s.now + 10*time.Second
	c.Deadline = b.Deadline
	s.submit('b', b)
	s.submit('c', c)
	s.waitBehindOthers(wait - electionTimeout/8)
	s.expect()
	s.waitBehindOthers(electionTimeout / 2)
	s.expect("b is not-applied overloaded", "c is not-applied overloaded")

	for range narrowCredit / 2 {
		s.submit('d', settled)
	}
	s.submit('e', settled)
	s.expect("e is not-applied overloaded")
	s.answer("n1 REQ a", committed)
	s.expect("a is committed", "n1 REQ d FAILFAST TERM 3")
}

func TestASlowNetworkDoesNotDelayARefusal(t *testing.T) {
	s := narrowed(t)
	s.cfg.Impatient = true
	s.noteProgress(s.now, electionTimeout)
	s.Granted(flow.Grant{Allowance: narrowCredit, Span: flow.Initial().Span})
	s.submit('b', settled)
	s.waitBehindOthers(450 * time.Millisecond)
	s.expect()
	s.waitBehindOthers(100 * time.Millisecond)
	s.expect("b is not-applied overloaded")
}

func TestByDefaultAHeldWriteHasItsVerdictSoonAfterAChangeOfLeader(t *testing.T) {
	s := narrowed(t)
	s.cfg.Impatient = true
	s.submit('b', settled)
	s.wait(electionTimeout / 8)
	s.Leader(s.now, 2, 4, 2)
	s.submit('c', settled)
	for range 9 { // the new leader is alive, and busy with others
		s.wait(electionTimeout / 8)
		s.Leader(s.now, 2, 4, 2)
	}
	if !slices.Contains(s.lines, "b is not-applied overloaded") || slices.Contains(s.lines, "c is not-applied overloaded") {
		t.Errorf("only the write from before the change is to be refused: %q", s.lines)
	}
}

func TestHeldRequestsAreNotOvertaken(t *testing.T) {
	s := narrowed(t)
	patient := settled
	patient.Deadline = s.now + 10*time.Second
	s.submit('b', patient)
	s.waitBehindOthers(4 * time.Second)
	s.submit('c', settled)
	s.answer("n1 REQ a", committed)
	s.expect("a is committed", "n1 REQ b FAILFAST TERM 3")
}

func TestAQueueThatGrowsBehindANewLeaderIsNoSurge(t *testing.T) {
	s := narrowed(t)
	s.cfg.Impatient = true
	s.wait(electionTimeout / 8)
	s.Leader(s.now, 2, 4, 2)
	for name := byte('b'); name <= 'z'; name++ {
		s.submit(name, settled)
	}
	for began := s.now; s.now-began < electionTimeout*3/2; {
		s.wait(electionTimeout / 8)
		s.Leader(s.now, 2, 4, 2)
	}
	if slices.Contains(s.lines, "z is not-applied overloaded") {
		t.Errorf("a write was refused within %v of the election: %q", electionTimeout*3/2, s.lines)
	}
}

const surgeWait = 2 * electionTimeout

// inLastingOverload makes s's client impatient, and has another of its groups refuse a request just now.
func (s *story) inLastingOverload() {
	s.cfg.Impatient = true
	other := newStory(s.t)
	other.now, other.cfg = s.now, s.cfg
	other.narrow()
	for range 3 * narrowCredit {
		other.submit('x', settled)
	}
	other.waitBehindOthers(surgeWait)
	if other.count("x is not-applied overloaded") == 0 {
		s.t.Fatal("the other group refused nothing")
	}
	s.now, s.member.pool.refused = other.now, other.member.pool.refused
	s.post(s.now, false)
}

func TestASurgeInOneGroupKeepsTheQueuesOfOthersShort(t *testing.T) {
	s := narrowed(t)
	s.inLastingOverload()
	s.submit('b', settled)
	s.waitBehindOthers(3 * lastingWait)
	s.expect("b is not-applied overloaded")
}

func TestInASurgeWhatAFailoverCatchesGoesFirst(t *testing.T) {
	s := newStory(t)
	s.submit('a', settled)
	s.submit('b', read)
	s.narrow()
	s.inLastingOverload()
	s.lines = nil
	s.Leader(s.now, 2, 4, 2)
	s.answer("n2 FATE a", termClosed)
	s.expect("n2 GET b", "n2 FATE TERM 3 a", "n2 REQ a FAILFAST TERM 4")
}

func TestWhatAFailoverRefusesLeavesNoRoomForAnotherBacklog(t *testing.T) {
	s := newStory(t)
	for range 1000 {
		s.submit('a', read)
	}
	s.narrow()
	s.inLastingOverload()
	s.Leader(s.now, 2, 4, 2)
	for range 1000 {
		s.submit('b', read)
	}
	if sent := s.count("n2 GET"); sent != narrowCredit {
		t.Errorf("the new leader was sent %d reads", sent)
	}
}

func TestARefusedWriteThatWaitsForRoomAgainIsRefusedInTime(t *testing.T) {
	s := newStory(t)
	hasty := settled
	hasty.Deadline = s.now + 3*electionTimeout
	s.submit('b', hasty)
	for range narrowCredit {
		s.submit('a', settled)
	}
	s.narrow()
	s.lines = nil
	s.answer("n1 REQ b", overloaded)
	s.wait(3 * electionTimeout / 2)
	s.expect("b is not-applied overloaded")
}

func TestInAnOverloadAnOpenWriteIsNotSentTwiceAtOnce(t *testing.T) {
	s := newStory(t)
	s.submit('a', settled)
	s.narrow()
	s.Failed(s.now, s.ticket("n1 REQ a"))
	for began := s.now; !slices.Contains(s.lines, "n2 REQ a"); s.wait(resolution) {
		s.answer("n2 FATE a", open)
		if sent, waited := slices.Contains(s.lines, "n2 REQ a"), s.now-began; sent && waited < electionTimeout || waited > 5*electionTimeout {
			t.Fatalf("after %v: %q", waited, s.lines)
		}
	}
}

// waitBehindOthers lets time pass while n1 is alive, and serves other requests.
func (s *story) waitBehindOthers(d time.Duration) {
	for range d / (electionTimeout / 8) {
		s.wait(electionTimeout / 8)
		s.noteProgress(s.now, 0)
		s.Leader(s.now, 1, 3, 1)
	}
}

// To refuse it would leave its fate unknown, though its caller has time left.
func TestAHeldWriteThatMayHaveTakenEffectIsNotGivenUp(t *testing.T) {
	s := narrowed(t)
	s.inLastingOverload()
	b, c := resumed, settled
	b.Deadline = s.now + 10*time.Second
	c.Deadline = b.Deadline
	s.submit('b', b)
	s.submit('c', c)
	s.waitBehindOthers(9 * time.Second)
	s.expect("c is not-applied overloaded")
	s.answer("n1 REQ a", committed)
	s.answer("n1 REQ b", committed)
	s.expect("a is committed", "n1 REQ b", "b is committed")
}

func TestAPatientClientsHeldWriteWaitsForHalfOfItsTime(t *testing.T) {
	s := narrowed(t)
	b := settled
	b.Deadline = s.now + 10*time.Second // the client's default
	s.submit('b', b)
	s.waitBehindOthers(4800 * time.Millisecond)
	s.expect()
	s.waitBehindOthers(200 * time.Millisecond)
	s.expect("b is not-applied overloaded")
}

// docs/gateways.md: a write that is resumed "is never refused". The same must go for the other ways to learn a fate.
func TestWhatSettlesAWriteIsNeverRefused(t *testing.T) {
	for name, r := range map[string]Request[byte]{"resumed": resumed, "cancel": {Kind: Cancel}, "fate": {Kind: Fate, Term: 2}} {
		check := func(s *story, when string) {
			r.Deadline = s.now + 10*time.Second
			s.submit('b', r)
			if s.wait(2 * lastingWait); s.hasEnded("b") {
				t.Errorf("%s, %s, with ten seconds left: %q", name, when, s.withoutLocates())
			}
		}
		s := narrowed(t)
		s.cfg.MaxPending = narrowCredit
		check(s, "at MaxPending")

		s = narrowed(t)
		s.inLastingOverload()
		check(s, "in an overload")
	}
}

func TestResumedWritesDoNotKeepFreshOnesOut(t *testing.T) {
	s := newStory(t)
	s.cfg.MaxPending = 1
	s.submit('a', resumed)
	s.submit('b', settled)
	s.expect("n1 REQ a", "n1 REQ b FAILFAST TERM 3")
}

// In an outage, a gateway resumes each write as it times out, and goes on selling.
func TestMaxPendingBoundsResumedWritesToo(t *testing.T) {
	s := newStory(t)
	s.cfg.MaxPending = 10
	for range 1000 {
		s.lines = nil
		ticket := s.submit('a', settled)
		if !s.hasEnded("a") {
			s.Abandon(s.now, ticket)
			s.submit('b', resumed)
		}
		if s.hasEnded("b") {
			t.Fatalf("a resumed write was refused while %d requests were pending", s.pending.len)
		}
	}
	if s.pending.len > 3*s.cfg.MaxPending {
		t.Errorf("MaxPending is %d, and %d requests are pending", s.cfg.MaxPending, s.pending.len)
	}
}

func TestNothingIsRefusedWhileTheWindowIsOpen(t *testing.T) {
	s := newStory(t)
	a := settled
	a.Deadline = s.now + time.Second
	s.submit('a', a)
	s.wait(800 * time.Millisecond)
	s.Leader(s.now, 2, 4, 2)
	s.answer("n2 FATE a", termClosed)
	s.expect("n1 REQ a FAILFAST TERM 3", "n2 FATE TERM 3 a", "n2 REQ a FAILFAST TERM 4")
}

func TestAnOpenWriteIsSentAgainThoughTheWindowStaysClosed(t *testing.T) {
	s := newStory(t)
	s.submit('a', settled)
	s.Failed(s.now, s.ticket("n1 REQ a"))
	for began := s.now; !slices.Contains(s.lines, "n2 REQ a"); s.wait(resolution) {
		s.narrow()
		s.answer("n2 FATE a", open)
		if waited := s.now - began; waited > 5*electionTimeout {
			t.Fatalf("it has not been sent again after %v", waited)
		}
	}
}

func TestTheRefusalAfterAnElectionComesAtOneTimeout(t *testing.T) {
	s := narrowed(t)
	s.submit('b', s.byDefault())
	s.wait(resolution)
	s.Leader(s.now, 1, 4, 1)
	s.wait(electionTimeout)
	s.expect()
	s.wait(electionTimeout / 8) // one tick
	s.expect("n2 FATE TERM 3 a a a a", "b is not-applied overloaded")
}

func TestAYoungWriteInTheLineHidesNoOverdueOne(t *testing.T) {
	s := newStory(t)
	s.submit('b', s.byDefault())
	s.now += electionTimeout
	s.submit('c', s.byDefault())
	for range narrowCredit {
		s.submit('a', settled)
	}
	s.narrow()
	for _, name := range []string{"c", "b"} { // each is refused, and then waits for room
		s.answer("n1 REQ "+name, overloaded)
		s.wait(electionTimeout / 8)
	}
	s.lines = nil
	s.waitBehindOthers(electionTimeout / 2)
	if !s.hasEnded("b") {
		t.Errorf("no verdict after seven quarters of a timeout: %q", s.withoutLocates())
	}
}
