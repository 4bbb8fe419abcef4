package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// aheadOfTheGroup returns a write whose ID is dated lead after group time.
func (s *stage) aheadOfTheGroup(lead time.Duration) *job {
	s.commit(s.outsider)
	j := s.set(0, key(0, 1), "first")
	j.id = outcome.NewID(s.group.state.Time()+lead.Milliseconds(), s.rand.Uint64(), s.rand.Uint64())
	return j
}

// The leader takes two writes through the log, and its answers are lost. The first ID is valid by the next term.
func TestAWriteThatPassedWhileItWasAheadIsNotProposedAgain(t *testing.T) {
	tell(t, 3, func(s *stage) {
		j := s.aheadOfTheGroup(outcome.MaxLead + timeout/4)
		intercept[*message.Answers](s, s.leader, s.outsider)
		first := s.req(s.outsider, j)
		s.moment() // two calls at one instant may arrive in either order
		second := s.req(s.outsider, s.set(0, key(0, 1), "second"))
		s.pass(timeout / 3)
		s.leader.crash(false)
		s.successor()
		s.expectInOrder(first)
		s.expect(second, outcome.Committed)
		s.expectValue(s.outsider, 1, "second")
	})
}

// A valid ID is lost with the leader, and the resend behind it has committed through another node.
func TestAValidIDThatWasLostBeforeAResendCommits(t *testing.T) {
	tell(t, 3, func(s *stage) {
		j, resent := s.aheadOfTheGroup(outcome.MaxLead-time.Second), s.incr(0)
		s.expect(s.req(s.a, resent), outcome.Committed)
		intercept[*message.Forward](s, s.outsider, s.leader)
		first, second := s.req(s.outsider, j), s.req(s.outsider, resent)
		s.pass(timeout / 3)
		s.leader.crash(false)
		s.successor()
		s.expect(first, outcome.Committed)
		s.expect(second, outcome.Committed)
	})
}

// passAhead sends two writes of one key to the outsider. The first ID is just over lead ahead.
// The leader takes both through the log, and its answers are lost.
func (s *stage) passAhead(lead time.Duration) (first *call) {
	s.commit(s.a)
	early, later := s.set(0, key(0, 1), "first"), s.set(0, key(0, 1), "second")
	early.id = outcome.NewID(s.group.state.Time()+(lead+timeout/4).Milliseconds(), s.rand.Uint64(), s.rand.Uint64())
	later.id = outcome.NewID(s.group.state.Time(), s.rand.Uint64(), s.rand.Uint64())
	intercept[*message.Answers](s, s.leader, s.outsider)
	first = s.req(s.outsider, early)
	s.moment() // two calls at one instant may arrive in either order
	s.req(s.outsider, later)
	s.moment()
	return first
}

// All clocks are set back, so group time runs at half speed. The outsider has no news of that.
func TestAWriteThatWasAheadIsNotProposedAgainWhileGroupTimeRunsSlow(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		s.expect(s.plain(s.outsider, s.incr(0)), outcome.Committed)
		s.wildClocks = true
		for _, n := range s.nodes {
			n.skew = -time.Minute
		}
		for end := s.now + 90*time.Second; s.now < end; s.pass(timeout) {
			s.plain(s.a, s.incr(0))
		}
		first := s.passAhead(outcome.MaxLead)
		s.leader.crash(false)
		s.pass(4 * timeout)
		s.expectInOrder(first)
		s.pass(time.Minute) // the clocks catch up, so that the final checks' IDs are good
	})
}

// sleepAfterAhead has the outsider's machine sleep for lead, before it has heard of group time.
func (s *stage) sleepAfterAhead(lead time.Duration) {
	s.outsider.crash(false)
	s.outsider.start()
	s.outsider.setMap(&cluster.Map{Groups: []cluster.Group{{Members: s.group.members, Term: s.group.term, Leader: s.leader.id}}})
	first := s.passAhead(lead)
	resume := s.outsider.pause()
	s.leader.crash(false)
	s.pass(lead)
	s.outsider.process.started += lead // its monotonic clock stood still
	resume()
	s.pass(4 * timeout)
	s.expectInOrder(first)
}

func TestAWriteThatWasAheadIsNotProposedAgainAfterItsOriginHasSlept(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) { s.sleepAfterAhead(outcome.MaxLead) })
}

func TestAWriteThatWasFarAheadIsNotProposedAgainAfterItsOriginHasSlept(t *testing.T) {
	tellTimes(t, 1, 3, func(s *stage) { s.sleepAfterAhead(3 * outcome.MaxLead) })
}

// As in TestAWriteThatWasAheadIsNotProposedAgainWhileGroupTimeRunsSlow, but the outsider's last
// news is from a follower that has been cut off meanwhile. Its estimate has run on at full speed.
func TestAWriteThatWasAheadIsNotProposedAgainAfterNewsFromAFollowerThatIsCutOff(t *testing.T) {
	tellTimes(t, 3, 5, func(s *stage) {
		s.wildClocks = true
		rejoin := s.isolate(s.b)
		for _, n := range s.nodes {
			n.skew = -time.Minute
		}
		for end := s.now + 90*time.Second; s.now < end; s.pass(timeout) {
			s.plain(s.a, s.incr(0))
		}
		var news message.Encoder
		news.Add(&message.Message{From: s.b.id, Route: message.Direct(s.outsider.id), Body: &message.Status{Time: s.b.replica(0).Time, Reply: true}})
		s.net.carry(s.outsider, 0, news.Frame())
		first := s.passAhead(outcome.MaxLead)
		s.leader.crash(false)
		s.pass(4 * timeout)
		s.expectInOrder(first)
		rejoin()
		s.pass(time.Minute) // the clocks catch up, so that the final checks' IDs are good
	})
}

// As above, but the news is from a leader that was paused, and has yet to find that it is deposed.
func TestAWriteThatWasAheadIsNotProposedAgainAfterNewsFromADeposedLeader(t *testing.T) {
	for name, knows := range map[string]bool{"the origin knows the new term": true, "it learns that later": false} {
		t.Run(name, func(t *testing.T) {
			tellTimes(t, 3, 5, func(s *stage) {
				s.wildClocks = true
				s.commit(s.outsider)
				old, term := s.leader, s.leader.replica(0).Term
				rejoin := s.isolate(old)
				if s.leader = s.successor(); s.a == s.leader {
					s.a = s.b
				}
				for _, n := range s.nodes {
					n.skew = -time.Minute
				}
				for end := s.now + 90*time.Second; s.now < end; s.pass(timeout) {
					s.plain(s.a, s.incr(0))
				}
				tell := func(from *node, status message.Status) {
					var news message.Encoder
					news.Add(&message.Message{From: from.id, Route: message.Direct(s.outsider.id), Body: &status})
					s.net.carry(s.outsider, 0, news.Frame())
					s.moment()
				}
				present := message.Status{Term: s.leader.replica(0).Term, Leader: s.leader.id}
				if knows {
					tell(s.a, present)
				}
				tell(old, message.Status{Term: term, Leader: old.id, Time: old.replica(0).Time, Live: true, Reply: true})
				tell(s.a, present)
				first := s.passAhead(outcome.MaxLead)
				s.leader.crash(false)
				s.pass(4 * timeout)
				s.expectInOrder(first)
				rejoin()
				s.pass(time.Minute) // the clocks catch up, so that the final checks' IDs are good
			})
		})
	}
}

// As above, but the news is from the present leader. All voters were paused, so that there was
// no election, and its estimate has run on at full speed since its last entry.
func TestAWriteThatWasAheadIsNotProposedAgainAfterNewsFromALeaderThatWasPaused(t *testing.T) {
	tellTimes(t, 1, 3, func(s *stage) {
		s.wildClocks = true
		for _, n := range s.nodes {
			n.skew = -2 * time.Minute
		}
		for end := s.now + 10*timeout; s.now < end; s.pass(timeout) {
			s.plain(s.a, s.incr(0))
		}
		s.expect(s.plain(s.a, s.incr(0)), outcome.Committed)
		resume := all(s.leader.pause(), s.a.pause(), s.b.pause())
		s.pass(90 * time.Second)
		resume()
		s.pass(timeout / 4)
		s.expect(s.plain(s.outsider, s.incr(0)), outcome.Committed)
		first := s.passAhead(outcome.MaxLead)
		s.leader.crash(false)
		s.pass(4 * timeout)
		s.expectInOrder(first)
		for _, n := range s.nodes {
			n.skew = 0 // so that the final checks' IDs are good
		}
		s.pass(10 * timeout)
	})
}

// expectInOrder checks that first has been refused, or has taken effect before the write behind it.
func (s *stage) expectInOrder(first *call) {
	i := slices.Index(s.calls, first)
	second := s.calls[i+1]
	s.within(grace, "both writes are answered", func() bool { return first.answered() && second.answered() })
	if first.Outcome.Status == outcome.Ahead {
		return
	}
	at := s.expect(first, outcome.Committed).Position
	if later, ok := s.group.outcomes[second.ID]; ok {
		inOrder := at.Index < later.Position.Index || at.Index == later.Position.Index && at.Offset < later.Position.Offset
		s.must(inOrder, "the first write takes effect before the second")
	}
}

// The leader's readings of its voters' clocks are from before the sleep, and seem new.
func TestAValidIDIsNotCalledAheadAfterTheWholeGroupHasSlept(t *testing.T) {
	tell(t, 3, func(s *stage) {
		const sleep = 2 * outcome.MaxLead
		s.stoppedClocks = true
		resume := all(s.leader.pause(), s.a.pause(), s.b.pause())
		s.pass(sleep)
		for _, n := range s.nodes[:s.replicas] {
			n.process.started += sleep // its monotonic clocks stood still
			n.booted += sleep
		}
		write := s.req(s.leader, s.incr(0))
		s.moment()
		resume()
		s.expect(write, outcome.Committed)
	})
}
