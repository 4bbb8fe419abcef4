package sim

import (
	"fmt"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// Stories of what a group without a leader sends. A node may have hundreds of such groups at once, and their verdicts wait behind it all.

// countSent counts the messages of type T that voters send to hop, or through it, from now on.
func countSent[T message.Body](s *stage, hop *node) *int {
	count, others := new(int), s.net.filter
	s.net.filter = func(from, to *node, m *message.Message) bool {
		if _, is := m.Body.(T); is && to == hop && from != s.outsider {
			*count++
		}
		return others != nil && others(from, to, m)
	}
	return count
}

func TestASilentNodeIsSentFewRepeats(t *testing.T) {
	tell(t, 5, func(s *stage) {
		mend := all(s.isolate(s.leader), s.isolate(s.a, s.b))
		s.pass(2 * timeout)
		standings, probes := countSent[*message.Standing](s, s.leader), countSent[*message.Probe](s, s.leader)
		s.pass(5 * timeout)
		s.must(*standings > 0 && *standings <= 4*15, fmt.Sprint("each voter sends it three standings in a timeout at most, but all sent ", *standings))
		s.must(*probes == 0, fmt.Sprint("it is sent no probe, but got ", *probes))
		mend()
		write := s.req(s.a, s.incr(0))
		s.successor()
		s.promisedVerdicts(s.latestElection(), write)
	})
}

func TestAMajorityThatWaitsToElectSendsNoProbes(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.d.crash(false)
		s.restartTogether(s.leader, s.a, s.b, s.c)
		write := s.req(s.a, s.incr(0))
		s.pass(timeout)
		probes := countSent[*message.Probe](s, s.b)
		s.pass(grace - 2*timeout)
		s.must(*probes == 0, fmt.Sprint("a voter is sent no probe, but there were ", *probes))
		s.successor()
		s.expect(write, outcome.Committed)
	})
}

// Each round of the election takes less than the time that it is given, but the vote and the recount together take more.
func TestAColdElectionIsGivenTimeForItsRecount(t *testing.T) {
	tell(t, 5, func(s *stage) {
		term := s.group.term
		s.d.unfit = true // so that it does not run
		s.delayFrom(s.d, timeout/3)
		s.restartTogether(s.nodes[:5]...)
		s.successor()
		s.d.unfit = false
		s.must(s.group.term == term+1, fmt.Sprint("one term is enough, but it took ", s.group.term-term))
	})
}

// The group's answers to probes are overdue, as when every node is short of processor time. Relays would treble that work.
func TestMembersThatAnswerPingsAreNotSoughtThroughRelays(t *testing.T) {
	tell(t, 5, func(s *stage) {
		relayed := 0
		s.net.dropIf = func(_, _ cluster.NodeID, m *message.Message) bool {
			switch m.Body.(type) {
			case *message.Status, *message.Answers:
				return true
			}
			if m.Via != 0 {
				relayed++
			}
			return false
		}
		write := s.req(s.a, s.incr(0))
		s.pass(2 * timeout)
		s.must(relayed == 0, fmt.Sprint("nothing is relayed, but there were ", relayed))
		s.net.dropIf = nil
		s.expect(write, outcome.Committed)
	})
}

func TestVotesDoNotSplitWhenACutBetweenAllVotersHeals(t *testing.T) {
	tell(t, 5, func(s *stage) {
		mend := all(s.isolate(s.a), s.isolate(s.b), s.isolate(s.c), s.isolate(s.d))
		s.pass(3*timeout + s.upTo(timeout))
		before := s.marks["election.campaign"]
		mend()
		s.successor()
		campaigns := s.marks["election.campaign"] - before
		s.must(campaigns == 1, fmt.Sprint("one voter runs, and not ", campaigns))
	})
}
