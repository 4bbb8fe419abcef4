package settle

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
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
	if !s.pending.first.Unapplied() { // no node may refuse an attempt without FAILFAST, so that would wait
		t.Errorf("no verdict two timeouts after the new leader: %q", s.withoutLocates())
	}
}

// Each of these leaves a write that an election has caught not applied. A caller with Once hears so at once. By
// default the client has the same verdict, and goes on until the write commits.
func TestACaughtWriteIsRetriedUntilItCommitsUnlessItIsOnce(t *testing.T) {
	for name, c := range map[string]struct {
		to   string
		took time.Duration
		why  outcome.Outcome
	}{
		"its term has closed":          {"n2 FATE a", resolution, termClosed},
		"that is known late":           {"n2 FATE a", electionTimeout + resolution, termClosed},
		"it waited for the old leader": {"n1 REQ a", electionTimeout + resolution, noLeader},
	} {
		for _, wantsVerdict := range []bool{true, false} {
			s := newCancellingStory(t)
			r := s.byDefault()
			r.Once = wantsVerdict
			s.submit('a', r)
			s.wait(resolution)
			s.Leader(s.now, 2, 4, 2)
			s.wait(c.took)
			s.answer(c.to, c.why)
			if wantsVerdict != s.hasEnded("a") || !wantsVerdict && s.pending.first.FirstVerdict != s.now {
				t.Fatalf("%s, Once %v: %q", name, wantsVerdict, s.withoutLocates())
			}
			for elected := s.now; !wantsVerdict && s.now-elected < 5*electionTimeout; s.wait(resolution) {
				s.Answer(s.now, s.latestAttempt("a"), noLeader, 0) // every node refuses it
			}
			if sent := s.count("REQ a"); !wantsVerdict && (s.pending.len == 0 || sent > 100) {
				t.Fatalf("%s: it was sent %d times, and %d requests are pending", name, sent, s.pending.len)
			}
			s.Answer(s.now, s.latestAttempt("a"), committed, 0)
			if !wantsVerdict {
				s.expect("a is committed")
			}
		}
	}
}

// No question can prove such a write dead. So only a cancellation can give it a verdict in time.
func TestAResumedWriteThatStaysOpenAfterAnElectionIsCancelled(t *testing.T) {
	s := newCancellingStory(t)
	r := s.byDefault()
	r.Fresh = false
	s.submit('a', r)
	s.wait(resolution)
	s.Leader(s.now, 2, 4, 2)
	if s.wait(3 * electionTimeout / 2); s.count("n2 CANCEL a") != 1 {
		t.Error("it was not cancelled")
	}
}

// The proxy's client takes its write for sent, wherever that waits.
func TestAProxyEndsAWriteThatWaitsUnsentAfterAnElection(t *testing.T) {
	s := newCancellingStory(t)
	s.cfg.Prompt = true
	for range narrowCredit {
		s.submit('a', resumed)
	}
	s.narrow()
	s.submit('b', settled)
	s.wait(resolution)
	s.Leader(s.now, 1, 4, 1)
	if s.waitBehindOthers(3 * electionTimeout / 2); !slices.Contains(s.lines, "b is not-applied overloaded") {
		t.Errorf("%q", s.withoutLocates())
	}
}

func TestAWriteThatNeverReachedTheOldLeaderWaitsForNoSecondTurn(t *testing.T) {
	s := newStory(t)
	s.narrow()
	for node := range cluster.NodeID(2) {
		s.account(2 + node).outbox.count(2 * narrowCredit) // other groups fill the survivors' windows
	}
	s.submit('a', settled)
	s.expect("n1 REQ a FAILFAST TERM 3")
	s.Unsent(s.now, s.ticket("n1 REQ a"))
	s.submit('b', settled)
	s.expect()
	s.Leader(s.now, 2, 4, 2)
	s.expect("n2 REQ a FAILFAST TERM 4")
}
