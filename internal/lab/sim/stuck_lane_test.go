package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// dropLarge has the paths from one node to some others drop large packets, and pass small ones.
func (s *stage) dropLarge(from *node, to ...*node) {
	for _, n := range to {
		s.lasting(setFor(&s.net.links[from.id][n.id].linkDelay, linkDelay{largest: 1400}))
	}
}

func (s *stage) setLarge(n *node) *call {
	return s.req(n, s.set(0, key(0, "large"), strings.Repeat("x", 2000)))
}

// commitLarge makes one large write after another at n, for so long. Each must commit within the limit.
func (s *stage) commitLarge(n *node, lasts, limit time.Duration) {
	for end := s.now + lasts; s.now < end; s.pass(timeout / 2) {
		c := s.setLarge(n)
		s.within(limit, "the write is answered", c.answered)
		s.expect(c, outcome.Committed)
	}
}

// The story outlasts a detour.
func TestAWriteGoesRoundALaneThatIsStuck(t *testing.T) {
	for name, begin := range map[string]func(*stage){
		"to the leader":   func(s *stage) { s.dropLarge(s.a, s.leader) },
		"from the leader": func(s *stage) { s.dropLarge(s.leader, s.a) },
		"both":            func(s *stage) { s.dropLarge(s.a, s.leader); s.dropLarge(s.leader, s.a) },
	} {
		t.Run(name, func(t *testing.T) {
			tellTimes(t, 3, 3, func(s *stage) {
				begin(s)
				s.commitLarge(s.a, 35*timeout, 3*timeout)
				s.reached("route.relayed")
			})
		})
	}
}

func TestAWriteGoesRoundARelayThatIsStuckToo(t *testing.T) {
	for name, begin := range map[string]func(*stage){
		"before the relay": func(s *stage) { s.dropLarge(s.a, s.leader, s.b, s.c) },
		"after the relay":  func(s *stage) { s.dropLarge(s.a, s.leader); s.dropLarge(s.b, s.leader) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, 5, func(s *stage) {
				begin(s)
				s.commitLarge(s.a, 5*timeout, 15*timeout)
			})
		})
	}
}

func TestALaneThatIsNarrowIsNotStuck(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		s.writeSteadily(s.a, 2*timeout, func() bool { return false })
		s.lasting(setFor(&s.net.links[s.a.id][s.leader.id].linkDelay, linkDelay{perLaneByte: time.Millisecond}))
		c := s.setLarge(s.a)
		s.within(50*timeout, "the write is answered", func() bool {
			s.must(!s.a.process.world.Health.Stuck(s.leader.id), "the lane does not count as stuck")
			return c.answered()
		})
	})
}

func TestAWriteIsAnsweredThoughEveryLaneFromItsNodeIsStuck(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		s.dropLarge(s.a, s.nodes...)
		s.within(20*timeout, "the write is answered", s.setLarge(s.a).answered)
	})
}

func TestEveryKindOfRequestBehindAStuckLaneGetsItsTrueAnswer(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		elsewhere := s.set(0, key(0, "elsewhere"), "x")
		s.dropLarge(s.outsider, s.nodes...)
		s.dropLarge(s.leader, s.outsider)
		large := s.setLarge(s.outsider)
		calls := []*call{large, s.req(s.outsider, elsewhere), s.once(s.outsider, s.incr(0))}
		for range 30 {
			calls = append(calls, s.req(s.outsider, s.incr(0)))
		}
		s.expect(s.req(s.leader, elsewhere), outcome.Committed)
		s.within(20*timeout, "every write is answered", func() bool {
			return !slices.ContainsFunc(calls, func(c *call) bool { return !c.answered() })
		})
		s.expect(large, outcome.NotApplied, outcome.Cancelled)
		s.expect(calls[1], outcome.Committed)

		s.heal()
		s.pass(5 * timeout)
		s.expect(s.req(s.a, large.job), outcome.NotApplied, outcome.Cancelled)
		s.commit(s.outsider)
	})
}

func TestAWriteGoesRoundAStuckLaneFromANodeThatIsNoNeighbour(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		s.dropLarge(s.outsider, s.leader)
		s.within(20*timeout, "the write is answered", s.setLarge(s.outsider).answered)
	})
}

func TestADetourEndsIfItsRelaysFailAndTheLaneHasHealed(t *testing.T) {
	for name, c := range map[string]struct{ healedFor, limit time.Duration }{
		"just":       {0, 6 * timeout},
		"some while": {8 * timeout, timeout},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, 5, func(s *stage) {
				s.withoutSuspicion()
				mend := s.lasting(setFor(&s.net.links[s.a.id][s.leader.id].linkDelay, linkDelay{largest: 1400}))
				s.commitLarge(s.a, timeout, 3*timeout)
				s.reached("route.relayed")
				mend()
				s.pass(c.healedFor)
				for _, relay := range []*node{s.b, s.c, s.d} {
					s.dropLarge(relay, s.leader)
				}
				s.commitLarge(s.a, 5*timeout, c.limit)
			})
		})
	}
}

// The only relay that works is always the last to answer a probe.
func TestAWriteFindsTheSlowestRelayIfTheOthersAreStuck(t *testing.T) {
	for name, begin := range map[string]func(*stage){
		"before the relays": func(s *stage) { s.dropLarge(s.a, s.leader, s.b, s.c) },
		"after the relays":  func(s *stage) { s.dropLarge(s.a, s.leader); s.dropLarge(s.b, s.leader); s.dropLarge(s.c, s.leader) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, 5, func(s *stage) {
				s.withoutSuspicion()
				s.lasting(setFor(&s.net.links[s.d.id][s.a.id].linkDelay, linkDelay{delay: 3 * time.Millisecond}))
				begin(s)
				s.commitLarge(s.a, 5*timeout, 15*timeout)
			})
		})
	}
}

// The relay that has carried one write carries the next at once.
func TestFaultyRelaysDelayOnlyTheFirstWrite(t *testing.T) {
	for name, begin := range map[string]func(*stage){
		"before the relays": func(s *stage) { s.dropLarge(s.a, s.leader, s.b, s.c) },
		"after the relays":  func(s *stage) { s.dropLarge(s.a, s.leader); s.dropLarge(s.b, s.leader); s.dropLarge(s.c, s.leader) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, 5, func(s *stage) {
				s.withoutSuspicion()
				s.pass(2 * timeout)
				s.lasting(setFor(&s.net.links[s.d.id][s.a.id].linkDelay, linkDelay{delay: 3 * time.Millisecond}))
				begin(s)
				s.commitLarge(s.a, 1, 5*timeout)
				s.commitLarge(s.a, 5*timeout, timeout/4)
			})
		})
	}
}

func (s *stage) failOverBehindStuckLanes(backlog int) {
	s.dropLarge(s.outsider, s.nodes...)
	s.leader.crash(false)
	writes := []*call{s.setLarge(s.outsider)}
	for range backlog {
		writes = append(writes, s.req(s.outsider, s.incr(0)))
	}
	s.successor()
	s.promisedVerdicts(s.latestElection(), writes...)
}

func TestABacklogBehindStuckLanesIsCancelledInTime(t *testing.T) {
	tell(t, 3, func(s *stage) { s.failOverBehindStuckLanes(200) })
}

func TestALongBacklogBehindStuckLanesIsCancelledInTime(t *testing.T) {
	tellTimes(mark.OpenBug(t, "K31", lateVerdict), 1, 3, func(s *stage) { s.failOverBehindStuckLanes(1000) })
}
