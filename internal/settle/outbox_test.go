package settle

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/flow"
)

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

// waitBehindOthers lets time pass while n1 is alive, and serves other requests.
func (s *story) waitBehindOthers(d time.Duration) {
	for range d / (electionTimeout / 8) {
		s.wait(electionTimeout / 8)
		s.noteProgress(s.now, 0)
		s.Leader(s.now, 1, 3, 1)
	}
}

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
	s.allow(1000, 0) // the first answer brings the idle node's report
	s.answer("n1 REQ b", committed)
	if sent := s.count("n1 REQ b"); sent != 1000 {
		t.Errorf("%d were sent after one round", sent)
	}
}

func TestAWriteInDoubtGoesBeforeThoseThatCanBeRefused(t *testing.T) {
	s := narrowed(t)
	s.submit('b', settled)
	s.submit('c', resumed)
	s.submit('d', settled)
	s.answer("n1 REQ a", committed)
	s.expect("a is committed", "n1 REQ c", "n1 REQ b FAILFAST TERM 3") // it frees one place, and earns another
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

// docs/gateways.md: a write that is resumed "is never refused". The same must go for the other ways to learn a fate.
func TestWhatSettlesAWriteIsNeverRefused(t *testing.T) {
	for name, r := range map[string]Request[byte]{"resumed": resumed, "cancel": {Kind: Cancel}, "fate": {Kind: Fate, Term: 2}} {
		check := func(s *story, when string) {
			r.Deadline = s.now + 10*time.Second
			s.submit('b', r)
			if s.wait(2 * electionTimeout); s.hasEnded("b") {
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

func TestAtMaxPendingTheDriverMayRefuseOnlyIfThereIsALongQueue(t *testing.T) {
	for most, want := range map[int]bool{10: false, 10_000: true} {
		f := newFleet(1, 1)
		gw := f.join(0)
		gw.callers[0].cfg.MaxPending = most
		gw.submit(most)
		if got := gw.callers[0].FullUntil(f.now, 0) != 0; got != want {
			t.Errorf("with %d pending: %v", most, got)
		}
	}
}

// inLastingOverload makes s's client impatient, and has another of its groups prove an overload at every node, for good.
func (s *story) inLastingOverload() {
	s.cfg.Impatient = true
	for _, a := range s.accounts {
		a.outbox.judge.until, a.outbox.impatient = never, true
	}
}

func TestAWriteWithLittleTimeLeftIsRefusedUnsent(t *testing.T) {
	s := narrowed(t)
	hasty := settled
	hasty.Deadline = s.now + 80*time.Millisecond
	s.submit('b', hasty)
	s.wait(60 * time.Millisecond)
	s.answer("n1 REQ a", committed)
	s.expect("a is committed", "b is not-applied overloaded")
}

func TestARefusedWriteWithLittleTimeLeftIsNotSentAgain(t *testing.T) {
	s := newCancellingStory(t)
	hasty := settled
	hasty.Deadline = s.now + 80*time.Millisecond
	s.submit('a', hasty)
	s.now += 60 * time.Millisecond
	s.answer("n1 REQ a", overloaded)
	s.wait(40 * time.Millisecond)
	s.expect("n1 REQ a FAILFAST TERM 3", "a is not-applied overloaded")
}

// However long it waits, and whatever becomes of the leader, a queue that does not grow is no overload.
func TestByDefaultAHeldWriteIsRefusedOnlyAtTheEndOfItsTime(t *testing.T) {
	for name, meanwhile := range map[string]func(*story){
		"nothing":        func(*story) {},
		"a slow network": func(s *story) { s.noteProgress(s.now, electionTimeout) },
		"an election":    func(s *story) { s.Leader(s.now, 1, 4, 1) },
	} {
		for _, impatient := range []bool{true, false} {
			s := narrowed(t)
			b, c := s.byDefault(), once
			c.Deadline, s.cfg.Impatient = b.Deadline, impatient
			s.submit('b', b)
			s.submit('c', c)
			meanwhile(s)
			if s.waitBehindOthers(9 * time.Second); s.hasEnded("b") || s.hasEnded("c") {
				t.Errorf("after %s: %q", name, s.withoutLocates())
			}
			if s.count("REQ b") > 0 { // the writes before it have gone to another node
				continue
			}
			s.waitBehindOthers(time.Second)
			s.expect("b is not-applied overloaded", "c is not-applied overloaded")
		}
	}
}

func TestInAnOverloadTheDoorShutsButNotOnConfirms(t *testing.T) {
	s := narrowed(t)
	s.inLastingOverload()
	for range narrowCredit / 2 {
		s.submit('d', settled)
	}
	s.submit('e', settled)
	s.submit('r', read)
	s.submit('C', settled)
	s.expect("e is not-applied overloaded", "r is unknown overloaded")
	if s.FullUntil(s.now, 0) == 0 {
		t.Error("the driver may not refuse requests itself")
	}
	s.answer("n1 REQ a", committed)
	s.expect("a is committed", "n1 REQ C FAILFAST TERM 3", "n1 REQ d FAILFAST TERM 3") // it frees one place, and earns another
}

// To refuse a resumed write would leave its fate unknown, and to refuse a confirm would turn away a buyer who has a seat.
func TestInAnOverloadOnlyOrdinaryRequestsAreClearedFromTheQueue(t *testing.T) {
	s := newStory(t)
	large := settled
	large.Cost = 2 * flow.MostOverdraft // so that nothing passes it
	s.submit('a', large)
	s.narrow()
	s.lines = nil
	s.inLastingOverload()
	s.submit('h', s.byDefault())
	s.submit('b', resumed)
	s.submit('C', s.byDefault())
	s.waitBehindOthers(electionTimeout * 3 / 4)
	s.expect("h is not-applied overloaded")
	s.waitBehindOthers(4 * time.Second)
	s.answer("n1 REQ a", committed)
	s.answer("n1 REQ b", committed)
	s.expect("a is committed", "n1 REQ b", "n1 REQ C FAILFAST TERM 3", "b is committed")
}

func TestAConfirmIsTakenUpToTwiceMaxPending(t *testing.T) {
	s := narrowed(t)
	s.cfg.MaxPending = narrowCredit
	s.submit('h', settled)
	for range narrowCredit {
		s.submit('C', settled)
	}
	s.submit('D', settled)
	s.expect("h is not-applied overloaded", "D is not-applied overloaded")
}

func TestAProbeDoesNotWaitForTheWindow(t *testing.T) {
	s := narrowed(t)
	probe := read
	probe.Probe = true
	s.submit('r', read)
	s.submit('p', probe)
	s.expect("n1 GET p")
}

func TestTheQueueOfALeaderThatIsGoneHoldsNothingBack(t *testing.T) {
	for name, lose := range map[string]func(*story){
		"silent":  func(s *story) { s.frozen[1] = true; s.wait(electionTimeout / 4); s.Leader(s.now, 2, 3, 1) },
		"deposed": func(s *story) { s.Leader(s.now, 2, 4, 2) },
	} {
		s := narrowed(t)
		s.submit('b', settled)
		s.account(2).outbox.Hear(flow.InitialReport())
		lose(s)
		if s.wait(resolution); s.count("n2 REQ b") != 1 {
			t.Errorf("the leader is %s, and the write still waits for it", name)
		}
	}
}

func TestTheWindowHasAnEnd(t *testing.T) {
	s := newStory(t)
	large := settled
	large.Cost = flow.WriteCost(1, 1<<20)
	for range 100 {
		s.submit('a', large)
	}
	if sent := s.count("REQ a"); sent != 32 {
		t.Errorf("%d MiB were sent", sent)
	}
}

// A pair is two groups of one client, which n1 leads. Its window is narrow.
type pair struct {
	a, b     *story
	outboxes map[cluster.NodeID]*Outbox
	woken    []*Outbox
}

func newPair(t *testing.T) *pair {
	p := &pair{a: newStory(t), b: newStory(t), outboxes: map[cluster.NodeID]*Outbox{}}
	for node := range cluster.NodeID(10) {
		p.outboxes[node] = NewOutbox(unshared{}, new(Baseline))
	}
	for id, s := range []*story{p.a, p.b} {
		s.accounts, s.cfg.ID = nil, id
		s.cfg.Outbox = func(node cluster.NodeID) *Outbox { return p.outboxes[node] }
		s.cfg.Wake = func(o *Outbox) { p.woken = append(p.woken, o) }
		s.narrow()
	}
	return p
}

// takeTurns does what a driver must after each event.
func (p *pair) takeTurns() {
	now := max(p.a.now, p.b.now)
	for ; len(p.woken) > 0; p.woken = p.woken[1:] {
		for t, ok := p.woken[0].Next(now); ok; t, ok = p.woken[0].Next(now) {
			[]*story{p.a, p.b}[t.Group].Turn(now, t)
		}
	}
}

// filled returns a pair whose first group has all of the window. A read of each waits, the second group's in front.
func filled(t *testing.T) *pair {
	p := newPair(t)
	for range narrowCredit {
		p.a.submit('a', read)
	}
	p.b.submit('b', read)
	p.a.submit('c', read)
	p.takeTurns()
	if p.b.expect(); p.a.count("GET a") != narrowCredit {
		t.Fatal("one group could not use the whole window")
	}
	return p
}

func TestGroupsTakeTurnsAtANode(t *testing.T) {
	p := filled(t)
	p.a.now += electionTimeout // so that the answer earns nothing
	p.a.Served(p.a.now, p.a.ticket("n1 GET a"))
	p.takeTurns()
	p.a.expect("a is committed")
	p.b.expect("n1 GET b")
}

func TestAGroupDoesNotUseTheWindowAtAnotherNode(t *testing.T) {
	p := filled(t)
	p.b.Leader(p.b.now, 2, 4, 2)
	p.b.expect("n2 GET b")
}

func TestAGroupThatDoesNotServeGivesUpTheWindow(t *testing.T) {
	p := filled(t)
	p.a.wait(electionTimeout * 9 / 8)
	p.takeTurns()
	p.b.expect("n1 GET b")

	for range 2 * unservedCost {
		p.a.submit('d', read)
		p.a.wait(resolution)
		p.takeTurns()
	}
	if sent := p.a.count("GET"); sent != narrowCredit { // which makes twice the window
		t.Errorf("it has sent %d more", sent)
	}
	p.b.now = p.a.now
	p.b.submit('e', read)
	p.b.expect("n1 GET e")
}

func TestAHotGroupDoesNotShutTheDoorOnAQuietOne(t *testing.T) {
	p := filled(t)
	p.b.AbandonAll(p.b.now)
	p.b.lines = nil
	p.a.inLastingOverload()
	p.b.inLastingOverload()
	for range narrowCredit {
		p.a.submit('d', read)
	}
	p.b.submit('q', read)
	if p.b.expect(); !p.a.hasEnded("d") {
		t.Error("the hot group has refused nothing")
	}
}

func TestAnOutageThatEndsForAnotherGroupFirstIsNotTakenForAnOverload(t *testing.T) {
	p := newPair(t)
	a, b := p.a, p.b
	b.SetView(b.now, View{1: {Silent: true}, 2: {Silent: true}, 3: {Silent: true}})
	for range 20 {
		b.submit('b', b.byDefault())
	}
	b.wait(5 * electionTimeout)

	a.now = b.now
	a.submit('a', read)
	a.Served(a.now, a.ticket("n1 GET a"))
	b.SetView(b.now, View{})
	b.wait(electionTimeout)
	p.takeTurns()
	if b.hasEnded("b") || b.count("n1 REQ b") == 0 {
		t.Errorf("the writes that waited in the outage were refused, or none was sent: %q", b.lines)
	}
}

func TestAGroupTakesItsShareOfTheWindowToAnotherNode(t *testing.T) {
	s := newStory(t)
	for range 1000 {
		s.submit('a', read)
		s.Served(s.now, s.ticket("n1 GET a"))
		s.lines = nil
	}
	s.narrow()
	s.Leader(s.now, 2, 4, 2)
	for range 1000 {
		s.submit('b', read)
	}
	if sent := s.count("n2 GET"); sent != narrowCredit+100 { // a tenth of the usualSpan is its span
		t.Errorf("the new leader was sent %d reads", sent)
	}
}

func TestANewLeaderThatShedsIsTrustedNoLonger(t *testing.T) {
	s := newStory(t)
	s.allow(narrowCredit, 0)
	for range 200 {
		s.submit('a', read)
	}
	s.Leader(s.now, 2, 4, 2)
	if sent := s.count("n2 GET"); sent != 200 {
		t.Fatalf("the new leader was sent %d reads", sent)
	}
	s.Shed(s.now, s.ticket("n2 GET a"))
	if credit := s.FlowState(s.now).Credit; credit != narrowCredit {
		t.Errorf("the window is %d", credit)
	}
}

// A driver may take an outbox's turns on many goroutines at once.
func TestATurnFillsItsPlaceBeforeItsGroupTakesIt(t *testing.T) {
	p := filled(t)
	p.a.now += electionTimeout // so that the answer earns nothing
	p.a.Served(p.a.now, p.a.ticket("n1 GET a"))
	now, o := p.a.now, p.outboxes[1]
	turn, _ := o.Next(now)
	if _, ok := o.Next(now); ok {
		t.Fatal("one place was given twice")
	}
	p.b.AbandonAll(now)
	p.b.Turn(now, turn)
	if _, ok := o.Next(now); !ok {
		t.Error("a place that was not used is lost")
	}
}
