package settle

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

func TestKilledLeader(t *testing.T) {
	s := newStory(t)
	s.submit('a', settled)
	s.submit('b', settled)
	s.submit('c', once)
	s.expect("n1 REQ a FAILFAST TERM 3", "n1 REQ b FAILFAST TERM 3", "n1 REQ c FAILFAST TERM 3")

	s.Failed(s.now, s.ticket("n1 REQ a"))
	s.Failed(s.now, s.ticket("n1 REQ b"))
	s.expectLocate("n2")
	s.expect("n2 FATE TERM 3 a b c")

	// n2 does not name the new leader, and may be cut off.
	s.Leader(s.now, 3, 4, 3)
	s.wait(s.redirectGrace())
	s.expect("n3 FATE TERM 3 a b c")

	// Whichever node answers first is believed, and the other changes nothing.
	s.answer("n2 FATE a", committed)
	s.answer("n2 FATE b", termClosed)
	s.answer("n2 FATE c", termClosed)
	s.expect("a is committed", "n3 REQ b FAILFAST TERM 4", "c is not-applied term-closed")
	s.answer("n3 FATE a", committed)
	s.answer("n3 FATE b", termClosed)
	s.expect()

	s.answer("n3 REQ b", committed)
	s.expect("b is committed")
}

func TestAFollowerThatNamesTheNewLeaderKeepsTheBacklog(t *testing.T) {
	s := newStory(t)
	s.submit('a', settled)
	s.submit('r', read)
	s.Failed(s.now, s.ticket("n1 REQ a"))
	s.expect("n1 REQ a FAILFAST TERM 3", "n1 GET r", "n2 GET r", "n2 FATE TERM 3 a")

	s.Leader(s.now, 3, 4, 3)
	s.wait(s.redirectGrace() / 2)
	s.Leader(s.now, 2, 4, 3)
	s.wait(s.redirectGrace())
	s.expect()

	s.answer("n2 FATE a", termClosed)
	s.expect("n3 REQ a FAILFAST TERM 4")
}

func TestWhatTheOldLeaderHoldsGoesToTheNewOneAtOnce(t *testing.T) {
	s := newStory(t)
	s.submit('a', settled)
	s.Leader(s.now, 2, 4, 3)
	s.expect("n1 REQ a FAILFAST TERM 3", "n3 FATE TERM 3 a")
}

func TestPausedLeader(t *testing.T) {
	s := newStory(t)
	s.submit('a', once)
	s.submit('r', read)
	s.expect("n1 REQ a FAILFAST TERM 3", "n1 GET r")

	s.frozen[1] = true
	s.wait(25 * time.Millisecond)
	s.expectLocate("n2")
	s.expect()

	s.Leader(s.now, 2, 3, 1)
	s.expect("n2 GET r", "n2 FATE TERM 3 a")

	// A higher term proves nothing by itself: the write may have reached its leader.
	s.Leader(s.now, 2, 4, 2)
	s.expect()
	s.answer("n2 FATE a", committed)
	s.expect("a is committed")
}

func TestSlowLeaderIsLeftInPeace(t *testing.T) {
	s := newStory(t)
	s.submit('a', settled)
	s.expect("n1 REQ a FAILFAST TERM 3")
	for range 20 {
		s.wait(electionTimeout / 2)
		s.Leader(s.now, 1, 3, 1)
	}
	s.expect()
}

func TestOnlyWeAreCutOffFromTheLeader(t *testing.T) {
	s := newStory(t)
	s.submit('a', once)
	s.frozen[1] = true
	s.wait(25 * time.Millisecond)
	s.Leader(s.now, 2, 3, 1)
	s.submit('b', once)
	s.expect("n1 REQ a FAILFAST TERM 3", "n2 FATE TERM 3 a", "n2 REQ b FAILFAST TERM 3")

	s.answer("n2 FATE a", open)
	s.expect("n2 REQ a")

	// The first attempt turns up dead, but the second is open.
	s.answer("n1 REQ a", overloaded)
	s.expect()
	s.answer("n2 REQ a", committed)
	s.expect("a is committed")

	s.frozen[1] = false
	s.wait(PollInterval)
	s.submit('c', once)
	s.expect("n1 REQ c FAILFAST TERM 3")
}

func TestTermClosedBeforeTheNewLeaderIsKnown(t *testing.T) {
	s := newStory(t)
	s.submit('a', settled)
	s.answer("n1 REQ a", termClosed)
	s.expectLocate("n1")
	s.expect("n1 REQ a FAILFAST TERM 3")

	s.Leader(s.now, 1, 5, 0)
	s.expect()
	s.Leader(s.now, 1, 1<<40, 2)
	s.expect("n2 REQ a FAILFAST TERM 1099511627776")
}

func TestUnknownMeansAskAnother(t *testing.T) {
	s := newStory(t)
	s.submit('a', once)
	s.answer("n1 REQ a", unknown)
	s.answer("n2 FATE a", unknown)
	s.answer("n3 FATE a", unknown)
	s.expect("n1 REQ a FAILFAST TERM 3", "n2 FATE TERM 3 a", "n3 FATE TERM 3 a")

	s.wait(10 * time.Millisecond)
	s.answer("n1 FATE a", termClosed)
	s.expect("n1 FATE TERM 3 a", "a is not-applied term-closed")
}

func TestCallersIDIsNeverFailFast(t *testing.T) {
	s := newStory(t)
	h := s.submit('a', resumed)
	s.Unsent(s.now, s.ticket("n1 REQ a"))
	s.answer("n2 REQ a", noLeader)
	s.Abandon(s.now, h)
	s.expect("n1 REQ a", "n2 REQ a", "a is unknown")

	s.submit('b', resumed)
	s.answer("n2 REQ b", outcome.Refusal(outcome.Cancelled))
	s.expect("n2 REQ b", "b is not-applied cancelled")
}

func TestUnsentAttemptNeedsNoQuestion(t *testing.T) {
	s := newStory(t)
	s.submit('a', once)
	s.Unsent(s.now, s.ticket("n1 REQ a"))
	s.expect("n1 REQ a FAILFAST TERM 3", "n2 REQ a FAILFAST TERM 3")
}

func TestGivingUpIsHonest(t *testing.T) {
	s := newStory(t)
	timed := settled
	timed.Deadline = s.now + time.Millisecond
	s.submit('a', timed)
	s.submit('b', timed)
	s.answer("n1 REQ b", overloaded)
	s.wait(electionTimeout / 8)
	s.expect("n1 REQ a FAILFAST TERM 3", "n1 REQ b FAILFAST TERM 3", "a is unknown", "b is not-applied overloaded")
	if s.Due() != 0 {
		t.Error("an idle group asks for ticks")
	}

	// A late answer does not fall to the request that took over the memory.
	s.submit('c', settled)
	s.answer("n1 REQ a", committed)
	s.answer("n1 REQ b", committed)
	s.expect("n1 REQ c FAILFAST TERM 3")
}

func TestErrorsAboutAnIDAreNotRefusals(t *testing.T) {
	for _, status := range []outcome.Status{outcome.Expired, outcome.Reused, outcome.Ahead} {
		s := newStory(t)
		s.submit('a', settled)
		s.answer("n1 REQ a", outcome.Outcome{Status: status})
		s.expect("n1 REQ a FAILFAST TERM 3", "a is "+status.String())
	}
}

func TestRejection(t *testing.T) {
	s := newStory(t)
	s.submit('a', settled)
	s.submit('b', settled)
	s.Rejected(s.now, s.ticket("n1 REQ a"))
	s.Failed(s.now, s.ticket("n1 REQ b"))
	s.Rejected(s.now, s.ticket("n2 FATE b"))
	s.expect("n1 REQ a FAILFAST TERM 3", "n1 REQ b FAILFAST TERM 3", "a is not-applied", "n2 FATE TERM 3 b", "b is unknown")
}

func TestFateWithoutATermIsNeverNotApplied(t *testing.T) {
	s := newStory(t)
	s.submit('a', Request[byte]{Kind: Fate})
	s.submit('b', Request[byte]{Kind: Fate, Term: 2})
	s.answer("n1 FATE a", termClosed)
	s.answer("n1 FATE b", termClosed)
	s.expect("n1 FATE TERM 9223372036854775807 a", "n1 FATE TERM 2 b", "a is open", "b is not-applied term-closed")
}

func TestRetryAfterIsHonoured(t *testing.T) {
	s := newStory(t)
	s.submit('a', settled)
	s.Answer(s.now, s.ticket("n1 REQ a"), overloaded, 50*time.Millisecond)
	s.wait(49 * time.Millisecond)
	s.expect("n1 REQ a FAILFAST TERM 3")
	s.wait(55 * time.Millisecond)
	s.expect("n1 REQ a FAILFAST TERM 3")
}

// A node marks each write that it refuses as overloaded.
func TestRefusedWritesAreSentAgainOnlyAsTheWindowAllows(t *testing.T) {
	s := newStory(t)
	var burst []Ticket
	for range 1000 {
		s.submit('a', settled)
		burst = append(burst, s.ticket("n1 REQ a"))
	}
	s.lines = nil
	for _, t := range burst {
		s.narrow()
		s.Answer(s.now, t, overloaded, 0)
	}
	s.wait(electionTimeout / 8)
	s.expect(slices.Repeat([]string{"n1 REQ a FAILFAST TERM 3"}, narrowCredit)...)
}

func TestBacklogMayOverflowTheNewLeader(t *testing.T) {
	s := newStory(t)
	var backlog []Ticket
	for range 3000 {
		s.submit('a', settled)
		backlog = append(backlog, s.ticket("n1 REQ a"))
	}
	s.Leader(s.now, 2, 4, 2)
	var retries []Ticket
	for _, t := range backlog {
		s.Answer(s.now, t, termClosed, 0)
		retries = append(retries, s.ticket("n2 REQ a"))
	}
	s.lines = nil
	for _, t := range retries {
		s.Answer(s.now, t, overloaded, 0)
	}
	s.expect()
}

func TestFullQueue(t *testing.T) {
	s := newStory(t)
	s.cfg.MaxPending = 1
	s.submit('a', settled)
	s.submit('b', settled)
	s.submit('c', resumed)
	s.expect("n1 REQ a FAILFAST TERM 3", "b is not-applied overloaded", "n1 REQ c")
}

func TestSpreadReadsAvoidARefuser(t *testing.T) {
	s := newStory(t)
	for _, name := range []byte("abc") {
		s.submit(name, anywhere)
	}
	s.expect("n2 GET a", "n3 GET b", "n1 GET c")
	s.Failed(s.now, s.ticket("n2 GET a"))
	s.submit('d', anywhere)
	s.submit('e', anywhere)
	s.expect("n3 GET a", "n1 GET d", "n3 GET e")
}

func TestSpreadReadsSpareALeaderThatHasThreeFollowers(t *testing.T) {
	s := newStory(t)
	s.Replicas(s.now, []cluster.NodeID{1, 2, 3, 4})
	for _, name := range []byte("abcd") {
		s.submit(name, anywhere)
	}
	s.expect("n2 GET a", "n3 GET b", "n4 GET c", "n2 GET d")
	s.Failed(s.now, s.ticket("n3 GET b"))
	s.submit('e', anywhere)
	s.expect("n4 GET b", "n1 GET e")
}

func TestSpreadReadsPassOverAStalledFollower(t *testing.T) {
	s := newStory(t)
	stalled := 0
	for range 100 {
		s.lines = nil
		if s.submit('a', anywhere); s.lines[0] == "n2 GET a" {
			stalled++
		} else {
			s.Served(s.now, s.ticket(s.lines[0]))
		}
	}
	if stalled == 0 || stalled > 10 {
		t.Errorf("it was sent %d reads", stalled)
	}
}

func TestGroupMovesAway(t *testing.T) {
	s := newStory(t)
	s.submit('a', anywhere)
	s.Replicas(s.now, []cluster.NodeID{1, 4})
	s.expect("n2 GET a", "n1 GET a")
	s.Served(s.now, s.ticket("n2 GET a"))
	s.Leader(s.now, 1, 4, 5)
	s.submit('b', read)
	s.expect("a is committed", "n5 GET b")
}

func TestAClientThatReachesNoReplicaTakesAFallback(t *testing.T) {
	s := newStory(t)
	s.SetFallbacks([]cluster.NodeID{8, 9})
	s.submit('a', read)
	for _, node := range []string{"n1", "n2", "n3", "n8"} {
		s.Failed(s.now, s.ticket(node+" GET a"))
	}
	s.Replicas(s.now, []cluster.NodeID{1, 2, 3})
	s.expect("n1 GET a", "n2 GET a", "n3 GET a", "n8 GET a", "n9 GET a")

	s.Leader(s.now, 2, 3, 1) // n2 is back
	s.submit('b', anywhere)
	s.submit('c', anywhere)
	s.expect("n2 GET b", "n2 GET c")
}

func TestQuestionsAreBatched(t *testing.T) {
	s := newStory(t)
	for range 2*maxQuestion + 1 {
		s.submit('a', settled)
	}
	s.lines = nil
	if s.Leader(s.now, 2, 4, 2); len(s.lines) != 3 {
		t.Fatalf("%d commands ask about %d writes, want 3", len(s.lines), 2*maxQuestion+1)
	}
}

// The attempt may reach the leader later, when the ID's date has come.
func TestOnlyTheAnswerToAnAttemptShowsThatAnIDThatIsAheadWasNotApplied(t *testing.T) {
	for answered, want := range map[string]bool{"n1 REQ a": true, "n2 FATE a": false} {
		s := newStory(t)
		s.submit('a', settled)
		r := s.pending.first
		s.Failed(s.now, s.ticket("n1 REQ a"))
		s.answer(answered, outcome.Outcome{Status: outcome.Ahead})
		if r.Unapplied() != want {
			t.Errorf("after the answer to %s, Unapplied is %v", answered, !want)
		}
	}
}

func TestAShortTimeoutIsKeptUnderALongElectionTimeout(t *testing.T) {
	const timeout = 50 * time.Millisecond
	s := newStory(t)
	s.SetElectionTimeout(10 * time.Second)
	for _, name := range []byte("ab") {
		r := settled
		r.Deadline = s.now + timeout
		s.submit(name, r)
		s.wait(timeout / 2)
	}
	s.expect("n1 REQ a FAILFAST TERM 3", "n1 REQ b FAILFAST TERM 3", "a is unknown")
	s.wait(timeout / 2)
	s.expect("b is unknown")
}
