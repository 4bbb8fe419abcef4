package settle

import (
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

func TestOnlyNewRequestsGoHome(t *testing.T) {
	s := newHomeStory(t)
	s.submit('a', settled)
	s.submit('b', read)
	s.submit('c', resumed)
	s.submit('d', Request[byte]{Kind: Read, Probe: true})
	s.expect("n3 REQ a FAILFAST TERM 3", "n3 GET b", "n1 REQ c", "n1 GET d")

	s.answer("n3 REQ a", overloaded)
	s.wait(10 * time.Millisecond)
	s.expect("n1 REQ a FAILFAST TERM 3")
}

func TestAKilledHomesRequestsGoToTheLeaderAndNewOnesToTheNextHome(t *testing.T) {
	s := newHomeStory(t)
	s.submit('a', settled)
	s.submit('b', read)
	s.expect("n3 REQ a FAILFAST TERM 3", "n3 GET b")
	s.Failed(s.now, s.ticket("n3 REQ a"))
	s.expect("n1 REQ a", "n1 GET b")
	s.submit('c', read)
	s.expect("n2 GET c")
}

// An attempt that went to the leader itself is given its time in an overload.
func TestAWriteThatDiedWithItsHomeIsSentAgainAtOnceEvenInAnOverload(t *testing.T) {
	s := newHomeStory(t)
	s.submit('a', once)
	s.Failed(s.now, s.ticket("n3 REQ a"))
	s.expect("n3 REQ a FAILFAST TERM 3", "n1 FATE TERM 3 a")
	s.narrow()
	s.answer("n1 FATE a", open)
	s.expect("n1 REQ a")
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
	s.expect("n1 GET a", "n2 GET b")
}

func TestAHomeThatIsAvoidedOrKnowsNoLeaderGetsNothingNew(t *testing.T) {
	s := newHomeStory(t)
	s.Leader(s.now, 3, 3, 0)
	s.submit('a', once)
	s.submit('b', once) // n3 would refuse it, though the group serves
	s.expect("n2 REQ a FAILFAST TERM 3", "n2 REQ b FAILFAST TERM 3")
	s.SetView(s.now, View{2: {Avoided: true}})
	s.submit('c', read)
	s.expect("n1 GET c")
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

func TestAStalledGroupTakesOnlyAPartOfItsHomesWindow(t *testing.T) {
	for others, atHome := range map[int]int{0: crowdsHome - 1, 100: 51} {
		s := newHomeStory(t)
		s.account(3).outbox.enter(s.now, others, true)
		s.submit('a', read)
		s.now += electionTimeout / 2
		for range 199 {
			s.submit('a', read)
		}
		if got := s.count("n3 GET"); got != atHome {
			t.Errorf("beside a cost of %d, %d reads went home, want %d", others, got, atHome)
		}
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
