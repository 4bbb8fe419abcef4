package settle

import (
	"slices"
	"testing"
	"time"
)

// The write has waited out a long election, so it is old when it is sent to the new leader.
// That attempt is young, and the node is about to refuse it.
func TestInAnOverloadAnOldWriteIsNotSentTwiceAtOnceEither(t *testing.T) {
	s := newStory(t)
	s.submit('a', s.byDefault())
	s.wait(2 * electionTimeout)
	s.Leader(s.now, 2, 4, 2)
	s.answer("n2 FATE a", termClosed)
	attempt := s.ticket("n2 REQ a")
	s.narrow()
	s.lines = nil

	s.frozen[2] = true // for one long turn
	s.wait(40 * time.Millisecond)
	s.Leader(s.now, 1, 4, 2)
	s.answer("n1 FATE a", open)
	s.frozen[2] = false
	s.wait(electionTimeout - 30*time.Millisecond)
	s.Answer(s.now, attempt, overloaded, 0)
	s.wait(electionTimeout - 10*time.Millisecond) // no node may refuse an attempt without FAILFAST, so it would wait
	if !s.hasEnded("a") {
		t.Errorf("no verdict two timeouts after the new leader: %q", s.withoutLocates())
	}
}

// A node that has served nothing while a write waited refuses it as no-leader.
// Every answer here comes within the node's own limits.
func TestByDefaultAWriteIsNotSentAgainAndAgainAfterAnElection(t *testing.T) {
	s := newStory(t)
	s.submit('a', s.byDefault())
	s.wait(resolution)
	s.Leader(s.now, 2, 4, 2)
	elected := s.now
	s.answer("n2 FATE a", termClosed)
	for !s.hasEnded("a") && s.now-elected < 5*electionTimeout {
		s.wait(electionTimeout / 2)
		s.Answer(s.now, s.latestAttempt("a"), noLeader, 0)
	}
	if late := s.now - elected; !s.hasEnded("a") || late > 2*electionTimeout {
		t.Errorf("no verdict %v after the new leader: %q", late, s.withoutLocates())
	}
}

// Every node refuses the write at once, so it waits in the client.
func TestByDefaultAWriteThatNoNodeTakesHasItsVerdictSoonAfterAnElection(t *testing.T) {
	for _, impatient := range []bool{true, false} {
		s := newStory(t)
		s.submit('a', s.byDefault())
		s.cfg.Impatient = impatient
		s.wait(resolution)
		s.Leader(s.now, 2, 4, 2)
		s.answer("n2 FATE a", termClosed)
		for elected := s.now; s.now-elected < 5*electionTimeout/4; s.wait(resolution) {
			s.Answer(s.now, s.latestAttempt("a"), noLeader, 0)
		}
		if ended := slices.Contains(s.lines, "a is not-applied no-leader"); ended != impatient {
			t.Errorf("impatient %v: %q", impatient, s.withoutLocates())
		}
	}
}

// The client knows all along that the write is not applied. It began just after the
// election, so neither that nor a surge ends its wait.
func TestByDefaultNoHeldWriteIsSilentForSeconds(t *testing.T) {
	s := narrowed(t)
	s.wait(resolution)
	s.Leader(s.now, 1, 4, 1)
	s.wait(resolution)
	s.submit('b', s.byDefault())
	began := s.now
	for !s.hasEnded("b") {
		s.wait(electionTimeout / 8)
		s.Leader(s.now, 1, 4, 1)
	}
	if waited := s.now - began; waited > 2*electionTimeout {
		t.Errorf("a write that was never sent had its verdict after %v", waited)
	}
}

// Nothing is overloaded, so the next answer takes about as long as this one did.
func TestByDefaultAWriteIsSentAgainIfItsTermClosedWithinOneTimeout(t *testing.T) {
	for took, want := range map[time.Duration]string{
		electionTimeout:              "n2 REQ a FAILFAST TERM 4",
		electionTimeout + resolution: "a is not-applied term-closed",
	} {
		s := newStory(t)
		s.submit('a', s.byDefault())
		s.wait(resolution)
		s.Leader(s.now, 2, 4, 2)
		s.wait(took)
		s.answer("n2 FATE a", termClosed)
		s.expect("n1 REQ a FAILFAST TERM 3", "n2 FATE TERM 3 a", want)
	}
}

// A follower that held the write for the old leader refuses it as no-leader. That is no more a sign of overload than term-closed.
func TestByDefaultAWriteThatWaitedForTheOldLeaderIsSentAgainWithinOneTimeout(t *testing.T) {
	for took, want := range map[time.Duration]string{
		electionTimeout:              "n2 REQ a FAILFAST TERM 4",
		electionTimeout + resolution: "a is not-applied no-leader",
	} {
		s := newStory(t)
		s.submit('a', s.byDefault())
		attempt := s.ticket("n1 REQ a")
		s.wait(resolution)
		s.Leader(s.now, 2, 4, 2)
		s.wait(took)
		s.Answer(s.now, attempt, noLeader, 0)
		s.expect("n1 REQ a FAILFAST TERM 3", "n2 FATE TERM 3 a", want)
	}
}

// A no-leader for an attempt of the new term shows a node that serves nothing.
func TestByDefaultAWriteThatTheNewLeaderDoesNotTakeHasOnlyOneTimeout(t *testing.T) {
	s := newStory(t)
	s.submit('a', s.byDefault())
	first := s.ticket("n1 REQ a")
	s.wait(resolution)
	s.Leader(s.now, 2, 4, 2)
	s.Answer(s.now, first, noLeader, 0)
	second := s.ticket("n2 REQ a")
	s.wait(electionTimeout + resolution)
	s.Answer(s.now, second, noLeader, 0)
	s.expect("n1 REQ a FAILFAST TERM 3", "n2 FATE TERM 3 a", "n2 REQ a FAILFAST TERM 4", "a is not-applied no-leader")
}
