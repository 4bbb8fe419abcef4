package settle

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

func TestAFalseSuspicionMovesNothing(t *testing.T) {
	s := newStory(t)
	s.submit('a', settled)
	s.frozen[1] = true
	s.wait(30 * time.Millisecond)
	s.expectLocate("n2")

	s.frozen[1] = false
	s.wait(PollInterval)
	s.Leader(s.now, 2, 3, 1)
	s.submit('b', settled)
	s.expect("n1 REQ a FAILFAST TERM 3", "n1 REQ b FAILFAST TERM 3")
}

func TestAClientThatIsCutOffMakesNoCopies(t *testing.T) {
	s := newStory(t)
	s.submit('a', settled)
	s.frozen = [4]bool{true, true, true, true}
	s.links[2].Owes, s.links[3].Owes = true, true
	s.wait(time.Second)
	unsent := s.submit('b', settled)
	s.Abandon(s.now, unsent)
	s.expect("n1 REQ a FAILFAST TERM 3", "b is not-applied no-leader")
}

func TestALeaderThatHasLostItsPeersIsSoonQuestioned(t *testing.T) {
	s := newStory(t)
	s.submit('a', settled)
	s.wait(20 * time.Millisecond)
	if s.count("LOCATE") > 0 {
		t.Fatal("the client connects to followers without cause")
	}
	s.links[1].Avoids = []cluster.NodeID{1}
	s.wait(PollInterval)
	s.expectLocate("n2")
	s.Leader(s.now, 1, 3, 1) // old news
	s.Leader(s.now, 2, 4, 3)
	s.expect("n3 FATE TERM 3 a")
}

func TestANodeThatIsCutOffIsLeftAtItsFirstAnswer(t *testing.T) {
	for answer, next := range map[outcome.Outcome]string{unknown: "n2 FATE TERM 3 a", noLeader: "n2 REQ a FAILFAST TERM 3"} {
		s := newStory(t)
		s.submit('a', settled)
		s.answer("n1 REQ a", answer)
		s.expectLocate("n2")
		s.submit('r', read)
		s.expect("n1 REQ a FAILFAST TERM 3", next, "n2 GET r")
	}
}

func TestAnAvoidedFollowerLosesItsReadersAndWinsThemBackGradually(t *testing.T) {
	s := newStory(t)
	s.submit('a', anywhere)
	s.links[1].Avoids, s.links[3].Avoids = []cluster.NodeID{2}, []cluster.NodeID{2}
	s.wait(PollInterval)
	s.expectLocate("n1")
	s.Leader(s.now, 1, 3, 1)
	s.expect("n2 GET a", "n3 GET a")

	expectReads := func(least, most int) {
		t.Helper()
		reads := 0
		for range 900 {
			s.submit('b', anywhere)
			s.Served(s.now, s.ticket(s.lines[len(s.lines)-1]))
			reads += s.count("n2 GET")
		}
		if reads < least || reads > most {
			t.Errorf("n2 got %d reads of 900, want %d to %d", reads, least, most)
		}
	}
	expectReads(0, 0)
	s.links[1].Avoids = nil
	s.wait(readerRamp / 4)
	expectReads(50, 150)
	s.wait(readerRamp)
	expectReads(300, 300)
}

// leaderless returns a story in which every node has said no-leader, and 1,000 writes wait.
func leaderless(t *testing.T) *story {
	s := newStory(t)
	s.submit('a', settled)
	for _, node := range []string{"n1", "n2", "n3"} {
		s.answer(node+" REQ a", noLeader)
	}
	for range 999 {
		s.submit('a', settled)
	}
	s.lines = nil
	return s
}

func TestAnOutageCostsOneRequestForEachBackoff(t *testing.T) {
	s := leaderless(t)
	sent := 0
	for range 1000 {
		s.wait(time.Millisecond)
		for _, line := range s.lines {
			if node := cluster.NodeID(line[1] - '0'); line[3:] == "LOCATE" {
				s.Leader(s.now, node, 3, 1) // old news
			} else {
				s.answer(line[:len("n1 REQ a")], noLeader)
			}
		}
		sent += s.count("")
	}
	if want := 2 * int(time.Second/maxSearchBackoff); sent < want || sent > want+10 {
		t.Errorf("%d commands were sent in a second, want about %d", sent, want)
	}
	s.Leader(s.now, 2, 4, 3)
	if n := s.count("n3 REQ a FAILFAST TERM 4"); n != 1000 {
		t.Errorf("the new leader was sent %d writes at once", n)
	}
}

func TestAnOutageCanEndWithoutANewTerm(t *testing.T) {
	s := leaderless(t)
	s.wait(resolution)
	s.answer("n1 REQ a", committed)
	s.wait(resolution)
	if n := s.count("n1 REQ a"); n != 1000 {
		t.Errorf("%d writes were sent", n)
	}
}

func TestASingleAttemptGetsItsVerdictDuringAnOutage(t *testing.T) {
	s := leaderless(t)
	s.submit('b', once)
	s.answer("n1 REQ b", noLeader)
	s.expect("n1 REQ b FAILFAST TERM 3", "b is not-applied no-leader")
}
