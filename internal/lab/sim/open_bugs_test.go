package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// Stories of bugs that are still open.

const lateVerdict = "within two timeouts of the election, and not after"

// failOverWith kills the leader, and gives its followers so many writes in all. The lanes of each link share one queue.
func (s *stage) failOverWith(count, size int, perByte time.Duration) {
	for _, n := range s.nodes {
		s.lasting(s.dragFrom(n, linkDelay{perByte: perByte}))
	}
	s.leader.crash(false)
	var writes []*call
	value := strings.Repeat("x", size)
	for i := range count {
		writes = append(writes, s.req([]*node{s.a, s.b, s.c, s.d}[i%4], s.set(0, key(0, i%4), value)))
	}
	s.successor()
	s.promisedVerdicts(s.latestElection(), writes...)
}

// The links carry 80 Mbit/s, where the guarantees ask for about 50.
func TestVerdictsArePromptWithManyHoldsPendingOnFullLinks(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.failOverWith(20_000, 384, 100*time.Nanosecond)
	})
}

// The links carry 125 Mbit/s.
func TestVerdictsArePromptWithLargeValuesPending(t *testing.T) {
	tellTimes(t, 3, 5, func(s *stage) {
		s.failOverWith(24, 1<<20, 64*time.Nanosecond)
	})
}

// The links carry 50 Mbit/s.
func TestVerdictsArePromptWithManyHoldsPendingOnTheNarrowestLinks(t *testing.T) {
	tell(mark.OpenBug(t, "history-13", lateVerdict), 5, func(s *stage) {
		s.failOverWith(80_000, 384, 160*time.Nanosecond)
	})
}

// The links carry 50 Mbit/s.
func TestVerdictsArePromptWithLargeValuesPendingOnTheNarrowestLinks(t *testing.T) {
	tell(mark.OpenBug(t, "history-12", lateVerdict), 5, func(s *stage) {
		s.failOverWith(24, 1<<20, 160*time.Nanosecond)
	})
}

// One node stays away after a power cut. The others stall for a moment, just as they have elected a leader.
func TestAStallAfterAColdElectionCostsNoSecondGracePeriod(t *testing.T) {
	tellTimes(t, 3, 5, func(s *stage) {
		s.blackout(nil)
		up := except(s.nodes, s.d)
		s.start(up...)
		winner := s.successor()
		write := s.req(winner, s.incr(0))
		var stalls []func()
		for _, n := range except(up, winner) {
			stalls = append(stalls, n.pause())
		}
		s.pass(3 * timeout)
		all(stalls...)()
		resumed := s.now
		write = s.req(winner, write.job)
		s.within(10*grace, "the write is decided", write.definite)
		s.must(write.finished-resumed < grace, fmt.Sprint("no second grace period passes, but the verdict took ", write.finished-resumed))
	})
}

// runInSpells lets n run for only 5 ms at a time, between stalls of 100 to 300 ms.
func (s *stage) runInSpells(n *node) { s.runBetweenStalls(n, timeout/2, 3*timeout/2) }

func (s *stage) runBetweenStalls(n *node, shortest, longest time.Duration) {
	over, resume := false, func() {}
	var spell func()
	spell = func() {
		if !over {
			stall := s.between(shortest, longest)
			resume = n.pause()
			s.after(stall, resume)
			s.after(stall+5*time.Millisecond, spell)
		}
	}
	spell()
	s.lasting(func() { over = true; resume() })
}

// The node that is asked has all the processor time that it needs.
func TestVerdictsArePromptThoughTheOtherVotersAreStarved(t *testing.T) {
	tellTimes(mark.OpenBug(t, "K25", lateVerdict), 100, 5, func(s *stage) {
		for _, n := range []*node{s.a, s.b, s.c, s.d} {
			s.runInSpells(n)
		}
		s.leader.crash(false)
		write := s.req(s.outsider, s.incr(0))
		term := s.group.term
		s.within(100*timeout, "a leader is elected", func() bool { return s.group.term > term })
		s.promisedVerdicts(s.latestElection(), write)
	})
}

// As below, but with no election.
func TestAWriteSoonFindsTheRelayThatCarriesIt(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.pass(2 * timeout)
		s.lasting(setFor(&s.net.links[s.d.id][s.a.id].linkDelay, linkDelay{delay: 3 * time.Millisecond}))
		for _, n := range []*node{s.a, s.b, s.c} {
			s.dropLarge(n, s.leader)
		}
		s.within(4*timeout, "the write is answered", s.setLarge(s.a).answered)
	})
}

// The origin's links to all voters but one drop large packets, and that one is the last to answer a probe.
func TestVerdictsArePromptThoughRelaysDropLargePackets(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.leader.crash(false)
		winner := s.successor()
		rest := except([]*node{s.a, s.b, s.c, s.d}, winner)
		origin, faulty, sound := rest[0], rest[1], rest[2]
		s.lasting(setFor(&s.net.links[sound.id][origin.id].linkDelay, linkDelay{delay: 3 * time.Millisecond}))
		s.dropLarge(origin, winner)
		s.dropLarge(faulty, winner)
		s.promisedVerdicts(s.latestElection(), s.setLarge(origin))
	})
}

// The origin's only link is with a node that shares no group with it, and that reaches all others.
func TestNoUnknownAtANodeWhoseOnlyWayIsThroughAStranger(t *testing.T) {
	tellOn(mark.OpenBug(t, "K36", "does not say unknown"), 3, 5, 64, func(s *stage) {
		origin, stranger := s.outsider, s.nodes[50]
		s.commit(origin)
		for _, n := range except(s.nodes, origin, stranger) {
			s.unlink(origin, n)
		}
		write := s.req(origin, s.incr(0))
		s.within(50*timeout, "the write is answered", write.answered)
		s.must(write.Outcome.Status != outcome.Unknown, "a node with a way to the leader does not say unknown")
	})
}

// A log that waits for room looks to its node like a stalled disk.
func TestReadsGoOnWhileMostDisksHaveNoRoom(t *testing.T) {
	tellTimes(mark.OpenBug(t, "K45", "the read is served"), 1, 3, func(s *stage) {
		s.commit(s.leader)
		for _, n := range s.nodes {
			n.diskStalled = true
		}
		s.req(s.leader, s.del(0, key(0, 0)))
		s.pass(30 * timeout)
		c := s.plain(s.leader, read(0, key(0, "count")))
		s.within(50*timeout, "the read is answered", c.answered)
		s.must(!c.Refused, "the read is served")
	})
}

func TestAVoterWhoseDiskIsDeadIsNotHealthyInAQuietGroup(t *testing.T) {
	tellTimes(t, 1, 3, func(s *stage) {
		s.a.diskStalled = true
		s.commit(s.leader)
		s.pass(50 * timeout)
		s.commit(s.leader)
		s.must(len(s.leader.replica(0).Healthy()) <= 2, "only two voters count as healthy")
	})
}

// playSeed is for a bug that has only a seed. Any change to the simulator may take it elsewhere.
func playSeed(t mark.Test, seed uint64) {
	t.Parallel()
	if r := runScripts(seed, scripts, nil); r.Failure != nil {
		t.Errorf("%v", r.Failure)
	}
}

// The seed showed K9 while its cluster began below level 10.
func TestBeforeFinalizeADeposedLeaderDoesNotSayNoRoomOfACommittedID(t *testing.T) {
	playSeed(t, 5028997)
}

// These seeds showed oneway-1 at 1b9dac7c. Any change to the simulated load gives them another run.
func TestALeaderThatIsLeftWithOneWayLinksGivesPromptVerdicts(t *testing.T) {
	playSeed(mark.OpenBugAtTimes(t, "oneway-1", "^two-timeouts"), 5083403)
}

func TestANodeThatCannotSendAnswersAFateInTime(t *testing.T) {
	playSeed(mark.OpenBugAtTimes(t, "oneway-1", "^prompt-unknown"), 5089530)
}

func TestAPlainWriteThatWaitsBehindLossyLinksGetsItsVerdict(t *testing.T) {
	playSeed(mark.OpenBugAtTimes(t, "oneway-1", "^three-answers"), 6002083)
}
