package settle

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// withoutMajority returns a story in which n1 is dead, and n2 and n3 have refused a write for want of a leader.
func withoutMajority(t *testing.T) *story {
	s := newStory(t)
	s.frozen[1] = true
	reading := s.submit('a', read)
	s.wait(electionTimeout / 4)
	s.Abandon(s.now, reading)
	s.wait(10 * electionTimeout)
	for range 2 {
		s.submit('b', once)
		s.Answer(s.now, s.latestAttempt("b"), noLeader, 0)
	}
	s.lines = nil
	return s
}

func TestAWriteWithOnceAsksANodeThatAnswersThoughAllHaveFailed(t *testing.T) {
	s := withoutMajority(t)
	for range 100 {
		s.submit('c', once)
	}
	toDead := slices.ContainsFunc(s.lines, func(l string) bool { return strings.HasPrefix(l, "n1 REQ") })
	if sent := s.count("REQ c"); sent != 100 || toDead {
		t.Errorf("%d of 100 were sent; any to the dead node: %v", sent, toDead)
	}
}

func TestByDefaultAWriteWithOnceThatNoNodeCanBeSentEndsWithinTwoTimeouts(t *testing.T) {
	for _, impatient := range []bool{true, false} {
		s := newStory(t)
		s.cfg.Impatient = impatient
		s.frozen = [4]bool{true, true, true, true}
		for node := range s.links {
			s.links[node].Broken = true
		}
		s.wait(electionTimeout)
		s.submit('a', settled)
		s.submit('b', once)
		s.submit('c', Request[byte]{Kind: Write, Once: true})
		s.wait(electionTimeout)
		s.expect()
		if s.wait(electionTimeout); impatient {
			s.expect("b is not-applied no-leader")
		} else {
			s.expect()
		}
	}
}

// No node may refuse a resumed write, so there is no verdict to fetch.
func TestResumedWritesWithOnceStayInTheClientThoughAllHaveFailed(t *testing.T) {
	for _, dead := range []bool{true, false} {
		s := withoutMajority(t)
		if !dead {
			s.frozen[1] = false
			s.wait(electionTimeout)
			s.submit('b', once)
			s.Answer(s.now, s.latestAttempt("b"), noLeader, 0)
		}
		for range 1000 {
			s.submit('c', Request[byte]{Kind: Write, Once: true})
		}
		if sent := s.count("REQ c"); sent > leaderlessRequests {
			t.Errorf("%d were sent; n1 is dead: %v", sent, dead)
		}
		s.Leader(s.now, 3, 4, 3)
		if sent := s.count("n3 REQ c"); sent < 1000-leaderlessRequests {
			t.Errorf("%d were sent at the news of a leader", sent)
		}
	}
}

// withFallback returns a story without a majority, in which the client has just turned to n8 about one write.
func withFallback(t *testing.T) *story {
	s := withoutMajority(t)
	s.SetFallbacks([]cluster.NodeID{8})
	s.submit('d', once)
	s.Answer(s.now, s.latestAttempt("d"), unknown, 0)
	if s.count("n8 FATE") != 1 {
		t.Fatal("the fallback was not asked")
	}
	return s
}

// A node without a replica would forward them to the old leader, and then nobody could refuse them.
func TestWritesWithOnceGoToAReplicaWhileAFallbackHasServedNothing(t *testing.T) {
	s := withFallback(t)
	for range 100 {
		s.submit('c', once)
	}
	if sent := s.route.peer(2).out + s.route.peer(3).out; sent != 100 {
		t.Errorf("%d of 100 were sent to a replica that answers", sent)
	}
}

// The replicas that the client reaches may be the ones that are cut off.
func TestWritesWithOnceFindAFallbackThatServes(t *testing.T) {
	s := withFallback(t)
	s.answer("n8 FATE d", termClosed)
	s.submit('e', once)
	s.answer("n8 REQ e", committed)
	for range 100 {
		s.submit('c', once)
	}
	if sent := s.count("n8 REQ c"); sent != 100 {
		t.Errorf("%d of 100 were sent to the fallback", sent)
	}
}

// A follower may go on naming its old leader, and forwarding to it, after another has given that one up.
func TestWritesWithOnceGoToTheFollowerThatKnowsOfNoLeader(t *testing.T) {
	s := newStory(t)
	s.frozen[1] = true
	s.submit('a', read)
	s.wait(electionTimeout / 4)
	s.Leader(s.now, 2, 3, 1)
	s.Leader(s.now, 3, 3, 0)
	for range 100 {
		s.submit('b', once)
	}
	if sent := s.count("n3 REQ b"); sent != 100 {
		t.Fatalf("%d of 100 were sent to the node that would refuse them", sent)
	}
	s.Served(s.now, s.ticket("n2 GET a")) // only the client and n3 are cut off from n1
	for range 100 {
		s.submit('c', once)
	}
	if sent := s.count("n2 REQ c"); sent != 100 {
		t.Errorf("%d of 100 were sent to the node that serves", sent)
	}
}

// With SpreadReads, a follower is nearly always the last to have served. That was before the leader was lost.
func TestWritesWithOnceDoNotTrustAFollowerForWhatItServedBeforeTheOutage(t *testing.T) {
	s := newStory(t)
	for s.count("n2 GET a") == 0 {
		s.submit('a', anywhere)
	}
	s.Served(s.now, s.ticket("n2 GET a"))
	s.frozen[1] = true
	s.submit('a', read)
	s.wait(electionTimeout / 4)
	s.Leader(s.now, 2, 3, 1)
	s.Leader(s.now, 3, 3, 0)
	for range 100 {
		s.submit('b', once)
	}
	if sent := s.count("n3 REQ b"); sent < 99 {
		t.Fatalf("%d of 100 were sent to the node that would refuse them", sent)
	}
	s.Served(s.now, s.ticket("n2 GET a")) // only the client and n3 are cut off from n1
	s.Leader(s.now, 3, 3, 0)
	s.submit('a', read)
	for range 100 {
		s.submit('c', once)
	}
	if sent := s.count("n2 REQ c"); sent != 100 {
		t.Errorf("%d of 100 were sent to the node that serves", sent)
	}
}

// The write has gone to a leader that is frozen, and the others are too few to elect one.
func TestAWriteWithOnceThatReachedALostLeaderWaitsForAMajorityOrItsTimeout(t *testing.T) {
	for want, then := range map[string]func(*story){
		"a is committed":               func(s *story) { s.Leader(s.now, 2, 4, 2); s.answer("n2 FATE a", committed) },
		"a is not-applied term-closed": func(s *story) { s.Leader(s.now, 2, 4, 2); s.answer("n2 FATE a", termClosed) },
		"a is unknown":                 func(s *story) { s.wait(6 * time.Second) },
	} {
		s := newStory(t)
		write := s.byDefault()
		write.Once, s.frozen[1] = true, true
		s.submit('a', write)
		s.wait(electionTimeout)
		s.Leader(s.now, 2, 3, 0)
		s.Leader(s.now, 3, 3, 0)
		for range 10 {
			s.wait(2 * electionTimeout)
			for _, question := range []string{"n2 FATE a", "n3 FATE a"} {
				if ticket, asked := s.tickets[question]; asked {
					s.Answer(s.now, ticket, unknown, 0)
				}
			}
		}
		if s.hasEnded("a") {
			t.Fatalf("the write has ended without a majority: %q", s.withoutLocates())
		}
		then(s)
		if s.count(want) != 1 {
			t.Errorf("%q never came", want)
		}
	}
}

// The client reaches no replica but n3, which is cut off from the others. n8 has no replica, and reaches them.
func TestAClientThatOnlyWritesLeavesACutOffReplicaForAFallback(t *testing.T) {
	s := newStory(t)
	s.SetFallbacks([]cluster.NodeID{8})
	s.frozen[1], s.frozen[2] = true, true
	s.links[1].Owes, s.links[2].Owes = true, true
	first := s.submit('b', read)
	s.wait(electionTimeout)
	s.Abandon(s.now, first)
	s.submit('a', s.byDefault())
	refusals := 0
	for answered := (Ticket{}); s.now < time.Hour+10*electionTimeout; s.wait(electionTimeout / 20) {
		s.Leader(s.now, 3, 3, 0)
		if attempt := s.latestAttempt("a"); attempt.Node == 8 {
			return
		} else if attempt.Node == 3 && attempt != answered {
			answered, refusals = attempt, refusals+1
			s.Answer(s.now, attempt, noLeader, 0)
		}
	}
	s.t.Errorf("the fallback was never tried, after %d refusals", refusals)
}

// Every client would otherwise open further connections at each election.
func TestAnOrdinaryFailoverTakesNoFallback(t *testing.T) {
	s := newStory(t)
	s.SetFallbacks([]cluster.NodeID{8})
	s.frozen[1] = true
	s.submit('b', read)
	s.wait(electionTimeout)
	s.submit('a', s.byDefault())
	for range 10 {
		s.Answer(s.now, s.latestAttempt("a"), noLeader, 0)
		s.wait(electionTimeout / 20)
	}
	if s.route.peer(8) != nil {
		t.Error("the client has turned to the fallback")
	}
}
