package settle

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// waitingGroup returns a story whose leader is gone, and whose other nodes say that there is none.
func waitingGroup(t *testing.T) *story {
	s := newStory(t)
	s.frozen[1] = true
	s.submit('a', read)
	s.wait(electionTimeout / 4)
	s.Leader(s.now, 2, 3, 0)
	s.Leader(s.now, 3, 3, 0)
	s.Served(s.now, s.ticket("n1 GET a"))
	s.lines = nil
	for range 1000 {
		s.submit('b', resumed)
	}
	return s
}

// No node may refuse them, so they would fill a connection that other groups need too.
func TestResumedWritesStayInTheClientWhileNoLeaderIsKnown(t *testing.T) {
	s := waitingGroup(t)
	s.wait(10 * electionTimeout)
	if sent := s.count("REQ b"); sent == 0 || sent > leaderlessRequests {
		t.Fatalf("%d were sent; want only a few, which find out whether the node can serve", sent)
	}
	s.Leader(s.now, 3, 4, 3)
	if sent := s.count("n3 REQ b"); sent < 1000-leaderlessRequests {
		t.Errorf("%d were sent at the news of a leader", sent)
	}
}

func TestANodeThatKnowsOfNoLeaderDoesNotKeepResumedWritesFromOneThatDoes(t *testing.T) {
	s := waitingGroup(t)
	s.Leader(s.now, 3, 3, 1) // only the client and n2 are cut off from n1
	s.answer("n2 REQ b", unknown)
	s.wait(electionTimeout / 8)
	s.answer("n3 REQ b", committed) // until then, that leader may be dead
	if sent := s.count("n3 REQ b"); sent != 1000 {
		t.Errorf("%d were sent to the node that knows the leader", sent)
	}
}

func TestACommitShowsThatANodeKnowsOfALeader(t *testing.T) {
	s := waitingGroup(t)
	s.answer("n2 REQ b", committed)
	if sent := s.count("n2 REQ b"); sent != 1000 {
		t.Errorf("%d were sent", sent)
	}
}

// The node has a leader, but its connection is full of what waits for the group.
func TestACrowdedNodeKeepsWhatItHoldsAndIsSentLittleMore(t *testing.T) {
	s := newStory(t)
	s.wait(electionTimeout)
	s.submit('a', resumed)
	s.submit('b', resumed)
	s.Crowded(s.now, s.latestAttempt("b"))
	s.lines = nil
	for range 1000 {
		s.submit('c', resumed)
	}
	s.wait(10 * electionTimeout)
	if sent := s.count("REQ"); sent == 0 || sent > leaderlessRequests || s.count("REQ a") > 0 {
		t.Fatalf("%d were sent, %d of them what the node held", sent, s.count("REQ a"))
	}
	if s.hasEnded("b") {
		t.Fatal("the write that was turned away has ended")
	}
	s.Leader(s.now, 3, 4, 3)
	if sent := s.count("n3 REQ c"); sent < 1000-leaderlessRequests {
		t.Errorf("%d were sent at the news of a leader", sent)
	}
}

// The leader restarted before the client connected to it, so it has no news to push.
func TestALeaderThatHasRestartedIsAskedOnceAFollowerKnowsOfNone(t *testing.T) {
	s := newStory(t)
	s.submit('a', resumed)
	for range 40 {
		s.lines = nil
		s.wait(electionTimeout / 8)
		for node := cluster.NodeID(1); node <= 3; node++ {
			if slices.Contains(s.lines, fmt.Sprintf("n%d LOCATE", node)) {
				s.Leader(s.now, node, 3, 0)
			}
		}
	}
	for range 1000 {
		s.submit('b', resumed)
	}
	if sent := s.count("REQ b"); sent > leaderlessRequests {
		t.Errorf("%d were sent to a node that knows of no leader", sent)
	}
}

// A write that waits for an election is no sign of overload, however long it has been out.
func TestACallerWhoLeavesInAnOutageGetsNoOtherWriteRefused(t *testing.T) {
	for name, outage := range map[string]func(*story){
		"the leader is silent":    func(s *story) { s.frozen[1] = true },
		"the leader has resigned": func(s *story) { s.Leader(s.now, 1, 3, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			leaver := s.submit('a', s.byDefault())
			outage(s)
			s.wait(electionTimeout * 3 / 2)
			s.Abandon(s.now, leaver)
			s.expectWritesToWait()
		})
	}
}

// expectWritesToWait starts writes for ten election timeouts, none of which may end.
func (s *story) expectWritesToWait() {
	for range 200 {
		s.submit('b', s.byDefault())
		s.wait(electionTimeout / 20)
	}
	if s.hasEnded("b") {
		s.t.Error("a write ended before its timeout, though the group has no leader")
	}
}

// leftEarly lets a caller give up while the leader still answers pings.
func (s *story) leftEarly() {
	leaver := s.submit('a', s.byDefault())
	s.wait(electionTimeout / 2)
	s.Abandon(s.now, leaver)
}

func TestACallerWhoLeavesBeforeAnOutageIsKnownGetsNoOtherWriteRefused(t *testing.T) {
	for name, outage := range map[string]func(*story){
		"the leader resigns": func(s *story) { s.Leader(s.now, 1, 3, 0) },
		"the leader falls silent": func(s *story) {
			s.frozen[1] = true
			s.wait(electionTimeout / 2)
			s.Leader(s.now, 2, 3, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			s.leftEarly()
			for range 20 {
				s.submit('b', s.byDefault())
			}
			outage(s)
			s.expectWritesToWait()
		})
	}
}

func TestTheLossOfTheLeaderGivesNoMoreCredit(t *testing.T) {
	for _, from := range []cluster.NodeID{1, 2} { // the leader itself, or a follower that is cut off
		s := narrowed(t)
		s.Leader(s.now, from, 3, 0)
		s.submit('b', settled)
		s.expect()
	}
}

// The leader still answers pings, but it serves nothing.
func TestACallerWhoLeavesGetsNoOtherWriteRefusedWhileAnOutageIsNotYetKnown(t *testing.T) {
	s := newStory(t)
	s.wait(time.Second) // only then can a queue count as a surge
	s.leftEarly()
	for range 20 {
		s.submit('b', s.byDefault())
	}
	s.wait(electionTimeout)
	s.Leader(s.now, 1, 3, 0)
	s.expectWritesToWait()
}

// On a long link, or with slow disks, a caller can leave at a node that has nothing else to do.
func TestCallersWhoLeftUseCreditOnlyUntilTheirAnswers(t *testing.T) {
	committed := outcome.Outcome{Status: outcome.Committed}
	for _, kind := range []Kind{Read, Write} {
		s := newStory(t)
		s.allow(2, time.Second)
		like := s.byDefault()
		like.Kind = kind
		leavers := []Ticket{s.submit('a', like), s.submit('c', like)}
		s.wait(electionTimeout / 2)
		for _, leaver := range leavers {
			s.Abandon(s.now, leaver)
		}
		for range 2 {
			s.submit('b', s.byDefault())
		}
		if s.held.len != 2 {
			t.Errorf("kind %v: %d writes are held, though the callers who left have no answers", kind, s.held.len)
		}
		for _, name := range []string{"a", "c"} {
			if kind == Read {
				s.Served(s.now, s.ticket("n1 GET "+name))
			} else {
				s.answer("n1 REQ "+name, committed)
			}
		}
		if s.held.len > 0 {
			t.Errorf("kind %v: %d writes are still held", kind, s.held.len)
		}
	}
}

// A node that has restarted answers pings at once, but has yet to say that it knows of no leader.
func TestResumedWritesDoNotPileUpAtNodesThatHaveAllRestarted(t *testing.T) {
	s := newStory(t)
	s.SetView(s.now, View{1: {Silent: true}, 2: {Silent: true}, 3: {Silent: true}})
	for range 1000 {
		s.submit('b', resumed)
	}
	s.SetView(s.now, View{})
	if sent := s.count("REQ b"); sent != leaderlessRequests {
		t.Errorf("%d were sent before any node had named the leader", sent)
	}
	s.Leader(s.now, 2, 3, 1)
	if sent := s.count("n1 REQ b"); sent != 1000-leaderlessRequests {
		t.Errorf("%d were sent after that", sent)
	}
}
