package settle

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// newHomeStory has n3 as its home, and then n2.
func newHomeStory(t *testing.T) *story {
	s := newStory(t)
	s.SetHomes(Homes{Order: []cluster.NodeID{9, 3, 2, 1}}) // n9 has no replica
	return s
}

func TestResendsAndProbesGoHomeToo(t *testing.T) {
	s := newHomeStory(t)
	s.submit('a', settled)
	s.submit('b', read)
	s.submit('c', resumed)
	s.submit('d', Request[byte]{Kind: Read, Probe: true})
	s.expect("n3 REQ a FAILFAST TERM 3", "n3 GET b", "n3 REQ c", "n3 GET d")

	s.answer("n3 REQ a", overloaded)
	s.wait(10 * time.Millisecond)
	s.expect("n3 REQ a FAILFAST TERM 3")
}

func TestAllThatAKilledHomeHadGoesToTheNext(t *testing.T) {
	s := newHomeStory(t)
	s.submit('a', settled)
	s.submit('b', read)
	s.expect("n3 REQ a FAILFAST TERM 3", "n3 GET b")
	s.Failed(s.now, s.ticket("n3 REQ a"))
	s.expect("n2 REQ a", "n2 GET b")
	s.submit('c', read)
	s.expect("n2 GET c")
}

// An attempt that went to the leader itself is given its time in an overload.
func TestAWriteThatDiedWithItsHomeIsSentAgainAtOnceEvenInAnOverload(t *testing.T) {
	s := newHomeStory(t)
	s.submit('a', once)
	s.Failed(s.now, s.ticket("n3 REQ a"))
	s.expect("n3 REQ a FAILFAST TERM 3", "n2 FATE TERM 3 a")
	s.narrow()
	s.answer("n2 FATE a", open)
	s.expect("n2 REQ a")
}

func TestAFrozenHomeIsLeftAsSoonAsAFrozenLeader(t *testing.T) {
	leftAfter := func(s *story, node cluster.NodeID) time.Duration {
		s.wait(time.Second)
		s.frozen[node] = true
		s.submit('a', read)
		s.count("")
		began := s.now
		for s.count("LOCATE") == 0 && s.now-began < time.Second {
			s.wait(time.Millisecond)
		}
		s.Leader(s.now, s.route.best().node, 3, 1)
		if s.count("GET a") != 1 {
			t.Errorf("the read has not left n%d", node)
		}
		return s.now - began
	}
	if home, leader := leftAfter(newHomeStory(t), 3), leftAfter(newStory(t), 1); home > leader {
		t.Errorf("a home was left after %v, and a leader after %v", home, leader)
	}
}

func TestAHomeThatAnswersButDoesNotServeTheGroupIsLeft(t *testing.T) {
	s := newHomeStory(t)
	s.submit('a', read)
	s.expect("n3 GET a")
	s.wait(electionTimeout/2 + resolution)
	s.expectLocate("n1")
	s.expect() // the leader may be the one that is gone
	s.Leader(s.now, 1, 3, 1)
	s.submit('b', read)
	s.expect("n2 GET a", "n2 GET b")
}

func TestAnAvoidedHomeGetsNothingNewAndOneWithoutALeaderNoLastAttempt(t *testing.T) {
	s := newHomeStory(t)
	s.Leader(s.now, 3, 3, 0)
	s.submit('a', once)
	s.submit('b', once) // n3 would refuse it, though the group serves
	s.expect("n2 REQ a FAILFAST TERM 3", "n2 REQ b FAILFAST TERM 3")
	s.SetView(s.now, View{2: {Avoided: true}, 3: {Avoided: true}})
	s.submit('c', read)
	s.expect("n1 GET c")
}

func TestAFailoverTouchesNoNodeButTheHome(t *testing.T) {
	s := newHomeStory(t)
	s.noteProgress(s.now, time.Millisecond)
	s.submit('a', settled)
	s.submit('b', read)
	s.SetView(s.now, View{1: {Avoided: true}})
	s.Leader(s.now, 3, 3, 0)
	s.submit('c', settled)
	s.answer("n3 REQ c", outcome.Refusal(outcome.NoLeader))
	s.wait(electionTimeout / 4)
	s.Leader(s.now, 2, 4, 2)
	s.wait(electionTimeout / 4) // the home's own news is late
	s.expectOnly("n3", map[string]int{"REQ a FAILFAST TERM 4": 1, "REQ c FAILFAST TERM 4": 1, "GET b": 1})
}

func TestAHomeThatHandsOverKeepsItsRequests(t *testing.T) {
	s := newStory(t)
	s.SetHomes(Homes{Order: []cluster.NodeID{1, 3, 2}})
	s.submit('a', read)
	s.Leader(s.now, 2, 4, 2)
	s.wait(electionTimeout / 4)
	s.expectOnly("n1", map[string]int{"GET a": 1})
}

func TestAHomeThatStaysWithoutALeaderIsLeft(t *testing.T) {
	s := newHomeStory(t)
	s.submit('a', settled)
	s.answer("n3 REQ a", outcome.Refusal(outcome.NoLeader))
	s.wait(electionTimeout / 2)
	s.expect("n3 REQ a FAILFAST TERM 3", "n3 REQ a FAILFAST TERM 3")
	s.answer("n3 REQ a", outcome.Refusal(outcome.NoLeader))
	s.expect("n2 REQ a FAILFAST TERM 3")
}

func TestAHomeIsNotBlamedForAReadThatOutlastedAnOutage(t *testing.T) {
	s := newHomeStory(t)
	s.SetView(s.now, View{1: {Silent: true}})
	s.submit('a', read)
	s.now += 2 * electionTimeout
	s.submit('b', read)
	s.Failed(s.now, s.ticket("n3 GET a"))
	s.expectOnly("n3", map[string]int{"GET a": 2, "GET b": 1})
	s.Failed(s.now, s.ticket("n3 GET a"))
	s.expect("n2 GET a", "n2 GET b")
}

func TestAHomeIsNotDoubtedWhileAllItsGroupsWait(t *testing.T) {
	s := newHomeStory(t)
	s.account(3).outbox.enter(s.now, 10, true)
	s.submit('a', read)
	s.wait(electionTimeout)
	s.Leader(s.now, 1, 3, 1)
	s.expectOnly("n3", map[string]int{"GET a": 1})
}

func TestAHomeIsNotBlamedForALeaderThatHasStalled(t *testing.T) {
	s := newHomeStory(t)
	s.submit('a', read)
	s.wait(electionTimeout * 3 / 4)
	s.Leader(s.now, 1, 3, 1)
	s.expect("n3 GET a")
}

// expectOnly checks that all since the last check has gone to node, and how often some commands have.
func (s *story) expectOnly(node string, counts map[string]int) {
	s.t.Helper()
	got := map[string]int{}
	for _, line := range s.lines {
		if !strings.HasPrefix(line, node) {
			s.t.Errorf("%q is among %q", line, s.lines)
		}
		for command := range counts {
			if strings.Contains(line, command) {
				got[command]++
			}
		}
	}
	if !maps.Equal(got, counts) {
		s.t.Errorf("got %q, want %v", s.lines, counts)
	}
	s.lines = nil
}

func TestAHomeKeepsItsReadsThroughAnElection(t *testing.T) {
	s := newHomeStory(t)
	s.submit('a', read)
	s.submit('b', once)
	s.expect("n3 GET a", "n3 REQ b FAILFAST TERM 3")
	s.Leader(s.now, 3, 4, 2)
	s.wait(20 * time.Millisecond)
	s.answer("n3 REQ b", termClosed)
	s.expect("b is not-applied " + outcome.TermClosed.String())
}

func TestWhatWaitsAtAHomeKeepsItsTurnUnlessThatHomeFails(t *testing.T) {
	s := newHomeStory(t)
	s.narrow()
	for name := range byte(narrowCredit + 2) {
		s.submit('a'+name, read)
	}
	s.expect("n3 GET a", "n3 GET b", "n3 GET c", "n3 GET d")
	s.Shed(s.now, s.ticket("n3 GET b")) // it keeps its place, and the window does not grow
	s.Rejected(s.now, s.ticket("n3 GET a"))
	if s.count("n3 GET e") != 1 {
		t.Fatal("e did not have its turn at n3")
	}
	s.Failed(s.now, s.ticket("n3 GET c"))
	s.wait(electionTimeout / 8)
	if s.count("n2 GET f") != 1 {
		t.Fatal("f did not go to the next home")
	}
}

func TestAStalledGroupHoldsUpNoOtherAtItsHome(t *testing.T) {
	for others, counted := range map[int]int{0: crowdsHome - 1, 100: 51} {
		s := newHomeStory(t)
		home := s.account(3).outbox
		home.enter(s.now, others, true)
		s.submit('a', read)
		s.now += electionTimeout / 2
		most := 0
		for range 999 {
			s.submit('a', read)
			most = max(most, home.load()-others)
		}
		if most != counted || home.load() != others {
			t.Errorf("beside a cost of %d, the group took up to %d of the window, want %d; the load is now %d", others, most, counted, home.load())
		}
		s.expectOnly("n3", map[string]int{"GET a": unservedCost})
	}
}

func TestAGroupThatIsHotOrSlowStaysAtHome(t *testing.T) {
	s := newHomeStory(t)
	s.allow(100, 0)
	for range 8 {
		for range 100 {
			s.submit('a', read)
		}
		s.now += electionTimeout / 4
		s.noteProgress(s.now, 0)
	}
	if got := s.count("n1 GET"); got != 0 {
		t.Errorf("%d reads went to the leader", got)
	}
}

func TestReadsStayInTheZoneAndWritesGoToTheLeader(t *testing.T) {
	s := newStory(t)
	s.SetHomes(Homes{Near: []cluster.NodeID{3}})
	s.submit('a', read)
	s.submit('b', settled)
	s.SetHomes(Homes{Near: []cluster.NodeID{3, 1}})
	s.submit('c', read)
	s.SetHomes(Homes{Near: []cluster.NodeID{9}})
	s.submit('d', read)
	s.expect("n3 GET a", "n1 REQ b FAILFAST TERM 3", "n1 GET c", "n1 GET d")
}

func TestAGroupThatHasFinishedItsRequestsNeedsNoTick(t *testing.T) {
	s := newStory(t)
	s.submit('a', read)
	s.Served(s.now, s.ticket("n1 GET a"))
	if s.Due() != 0 {
		t.Error("a tick is due")
	}
	s.submit('b', read)
	s.Failed(s.now, s.ticket("n1 GET b"))
	s.Served(s.now, s.ticket("n2 GET b"))
	if s.Due() == 0 {
		t.Error("no tick is due, so n1 would never be tried again")
	}
}

func TestAnUntroubledGroupIsTickedOnlyWhenItMayHaveStalled(t *testing.T) {
	for name, trouble := range map[string]func(*story){
		"a follower knows of no leader": func(s *story) { s.Leader(s.now, 2, 3, 0) },
		"a follower is silent":          func(s *story) { s.SetView(s.now, View{2: {Silent: true}}) },
		"a request waits": func(s *story) {
			s.narrow()
			for s.held.len == 0 {
				s.submit('c', read)
			}
		},
	} {
		s := newStory(t)
		s.submit('a', read)
		s.Served(s.now, s.ticket("n1 GET a"))
		if s.submit('b', read); s.Due() != s.now+electionTimeout/2 {
			t.Fatalf("a tick is due in %v", s.Due()-s.now)
		}
		if trouble(s); s.Due() > s.now+s.tickEvery() {
			t.Errorf("%s, and no tick is due for %v", name, s.Due()-s.now)
		}
	}
}

// The writes pass their home by. Each used to go back to the queue's tail because the other waited there, without end.
func TestARequestKeepsItsTurnIfItIsRoutedToWhereItWaited(t *testing.T) {
	s := newStory(t)
	s.SetHomes(Homes{Order: []cluster.NodeID{3, 1, 2}})
	s.Leader(s.now, 3, 3, 0)
	s.narrow()
	for name := range byte(narrowCredit + 2) {
		s.submit('a'+name, once)
	}
	if sent := s.count("n1 REQ"); sent != narrowCredit {
		t.Fatalf("%d were sent, want %d", sent, narrowCredit)
	}
	s.answer("n1 REQ a", outcome.Outcome{Status: outcome.Committed})
	if s.count("n1 REQ e") != 1 {
		t.Error("the next write was not sent")
	}
}

// The group's home has room for it, but the write passes its home by. It used to be offered again and again.
func TestAWriteThatWaitsForALeaderIsOfferedOnceInAnEvent(t *testing.T) {
	s := newHomeStory(t)
	s.Leader(s.now, 3, 3, 0)
	s.route.peer(2).crowded = s.now
	r := resumed
	r.Once = true
	s.submit('a', r)
	s.wait(electionTimeout / 2)
	if s.count("REQ") != 0 {
		t.Error("it was sent to a crowded node")
	}
	s.wait(electionTimeout)
	if s.count("REQ a") == 0 {
		t.Error("it was never sent")
	}
}
