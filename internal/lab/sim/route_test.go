package sim

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// The origin probes only while a write is overdue, so there are gaps between its probes.
// The leader answers each of them at once, though a follower is a little quicker.
func TestNoRelayIsTakenWhileTheLeaderAnswersEveryProbe(t *testing.T) {
	tell(t, 3, func(s *stage) {
		s.withoutSuspicion()
		s.lasting(setFor(&s.net.links[s.leader.id][s.outsider.id].linkDelay, linkDelay{delay: 3 * time.Millisecond}))
		relayed := s.marks["route.relayed"]
		for range 5 {
			mend := s.lasting(setFor(&s.net.links[s.a.id][s.leader.id].linkDelay, linkDelay{delay: 2 * timeout / 5}))
			mendToo := s.lasting(setFor(&s.net.links[s.b.id][s.leader.id].linkDelay, linkDelay{delay: 2 * timeout / 5}))
			s.expect(s.req(s.outsider, s.incr(0)), outcome.Committed)
			mend()
			mendToo()
			s.pass(timeout / 4)
		}
		s.must(s.marks["route.relayed"] == relayed, "no relay is taken")
	})
}

// The origin has a link with one peer only. That peer reaches a majority, but not the leader, who keeps another majority.
func TestANodeThatReachesAMajorityButNotItsLeaderIsServed(t *testing.T) {
	casts := map[string]func(*stage) (origin, peer *node){
		"between replicas":     func(s *stage) (_, _ *node) { return s.a, s.b },
		"through an outsider":  func(s *stage) (_, _ *node) { return s.a, s.outsider },
		"from an outsider too": func(s *stage) (_, _ *node) { return s.outsider, s.b },
	}
	for name, cast := range casts {
		t.Run(name, func(t *testing.T) {
			tell(t, 5, func(s *stage) {
				origin, peer := cast(s)
				s.commit(origin)
				term := s.group.term
				for _, n := range except(s.nodes, origin, peer) {
					s.unlink(origin, n)
				}
				s.unlink(s.leader, peer)
				s.commit(origin)
				s.expectValue(origin, "count", "2")
				s.pass(10 * timeout)
				s.commit(origin)
				s.must(s.group.term == term, "the leader stays")
			})
		})
	}
}

// Each follower that can pass writes on to the leader loses its link with it, in turn.
func TestASecondRelayIsReplaced(t *testing.T) {
	tell(t, 5, func(s *stage) {
		for _, n := range except(s.nodes, s.a, s.outsider) {
			s.unlink(s.a, n)
		}
		s.unlink(s.leader, s.outsider)
		s.commit(s.a)
		for _, follower := range []*node{s.b, s.c, s.d} {
			mend := s.unlink(s.leader, follower)
			s.commit(s.a)
			mend()
			s.pass(2 * timeout)
		}
	})
}

// The same with cuts of one direction, where the leader's majority needs a slow node, which is also one of the two ways to it.
func TestALeaderIsReachedThroughTwoRelaysBesideASlowNode(t *testing.T) {
	tell(t, 5, func(s *stage) {
		origin, peer, slow := s.outsider, s.a, s.b
		s.commit(origin)
		for _, n := range except(s.nodes, slow) {
			s.lasting(setFor(&s.net.links[slow.id][n.id].linkDelay, linkDelay{delay: 2 * timeout / 5}))
			s.lasting(setFor(&s.net.links[n.id][slow.id].linkDelay, linkDelay{delay: 2 * timeout / 5}))
		}
		s.pass(2 * timeout)
		for _, n := range except(s.nodes, origin, peer) {
			s.lasting(s.net.cut(origin, n, true))
		}
		s.lasting(s.net.cut(s.leader, peer, true))
		s.lasting(s.net.cut(s.leader, s.c, true))
		for range 5 {
			c := s.req(origin, s.incr(0))
			s.within(4*timeout, "an answer comes", func() bool { return c.returned != 0 })
			s.expect(c, outcome.Committed)
		}
	})
}

// In a large cluster, the turn of the origin's only peer comes seldom. That peer is a replica, and its turn is the last.
func TestAReplicaIsSoonTriedAsTheFirstOfTwoRelays(t *testing.T) {
	tellOn(t, 3, 5, 48, func(s *stage) {
		origin, peer := s.outsider, s.d
		s.commit(origin)
		for _, n := range except(s.nodes, origin, peer) {
			s.unlink(origin, n)
		}
		s.unlink(s.leader, peer)
		c := s.req(origin, s.incr(0))
		s.within(4*timeout, "an answer comes", func() bool { return c.returned != 0 })
		s.expect(c, outcome.Committed)
	})
}

// The peer reaches three followers. Only the one that answers first has a link with the leader.
func TestTheFollowerThatAnswersFirstIsTriedAsASecondRelay(t *testing.T) {
	tellOn(t, 3, 5, 64, func(s *stage) {
		origin, peer := s.outsider, s.nodes[8]
		s.commit(origin)
		for _, n := range except(s.nodes, origin, peer) {
			s.unlink(origin, n)
		}
		s.unlink(peer, s.leader)
		s.unlink(peer, s.d)
		for _, far := range []*node{s.b, s.c} {
			s.unlink(s.leader, far)
			s.lasting(setFor(&s.net.links[far.id][peer.id].linkDelay, linkDelay{delay: 5 * time.Millisecond}))
		}
		for range 20 {
			c := s.req(origin, s.incr(0))
			s.within(4*timeout, "an answer comes", func() bool { return c.returned != 0 })
			if c.Outcome.Status == outcome.Committed {
				return
			}
		}
		s.must(false, "the origin finds its way")
	})
}

// A starved leader stays in office for two timeouts after a cut. Only a node without a replica can tell its side of the next one.
func TestVerdictsCrossABridgeWhileAStarvedLeaderIsStillInOffice(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.reportStarvation()
		s.lasting(s.part([]*node{s.leader, s.a}, []*node{s.b, s.c, s.d}))
		writes := []*call{s.once(s.leader, s.incr(0)), s.once(s.a, s.incr(0))}
		s.successor()
		s.promisedVerdicts(s.latestElection(), writes...)
	})
}
