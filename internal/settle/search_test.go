package settle

import (
	"testing"
	"time"
)

// Every group of every client does this at once when the nodes are slow.
func TestASlowLeaderThatAnswersPingsCausesFewQuestions(t *testing.T) {
	s := newStory(t)
	s.submit('a', settled)
	s.wait(time.Second)
	if n := s.count("LOCATE"); n == 0 || n > 6 {
		t.Errorf("one write that waited for a second caused %d LOCATEs", n)
	}
	s.Leader(s.now, 2, 3, 0)
	s.wait(maxSearchBackoff * 2)
	s.expectLocate("n1")
}

// serveAfter has n1 answer pings at once, and a request after took. It returns the number of pings.
func (w *watch) serveAfter(took time.Duration) int {
	before, l := w.pings, &w.links[0]
	for end := w.now + took; w.now < end; {
		pings := w.pings
		if w.poll(PollInterval); w.pings > pings {
			l.Heard, l.Pong = w.now, true
		}
	}
	l.Heard, l.Pong = w.now+1, false
	w.poll(PollInterval)
	return w.pings - before
}

func TestASlowNodeIsPingedLittle(t *testing.T) {
	if pings := newWatch().serveAfter(time.Second); pings > 14 {
		t.Errorf("a wait of a second caused %d pings", pings)
	}
	const usual = 20 * time.Millisecond
	w, pings := newWatch(), 0
	for range 100 {
		pings += w.serveAfter(usual)
	}
	if pings > 5 {
		t.Errorf("100 waits of the usual length caused %d pings", pings)
	}
	if took := w.untilSilent(); took > usual+settings.SuspectAfter+PollInterval {
		t.Errorf("it is then silent after %v", took)
	}
}

func TestABusyLeadersUsualRoundStartsNoSearch(t *testing.T) {
	const round = electionTimeout * 3 / 4
	s := newStory(t)
	s.submit('a', read)
	s.wait(round)
	s.Served(s.now, s.ticket("n1 GET a"))
	s.count("")

	s.submit('b', read)
	if s.wait(round); s.count("LOCATE") > 0 {
		t.Error("it searched within the usual round")
	}
	if s.wait(electionTimeout - round + s.tickEvery()); s.count("LOCATE") == 0 {
		t.Error("it has not searched after an election timeout")
	}
}
