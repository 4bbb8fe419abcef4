package sim

import (
	"fmt"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// Stories in a cluster that is too large for all nodes to be connected to each other.

// contacts gathers the nodes that n sends anything to, from now on.
func (s *stage) contacts(n *node) map[cluster.NodeID]bool {
	contacts := map[cluster.NodeID]bool{}
	s.net.dropIf = func(from, to cluster.NodeID, _ *message.Message) bool {
		if from == n.id {
			contacts[to] = true
		}
		return false
	}
	return contacts
}

// A node that had to ask every member of 64 groups would open hundreds of connections, and refuse reads meanwhile.
func TestTheFirstReadAfterAStartGoesOnlyToTheLeader(t *testing.T) {
	tellAmong(t, 5, fleetSize, func(s *stage) {
		s.commit(s.leader)
		s.outsider.crash(false)
		s.outsider.clusterMap = s.currentMap() // it names no leader
		s.outsider.start()
		s.within(5*timeout, "the node rejoins", func() bool { return len(s.outsider.process.host.Rejoining(nil)) == 0 })
		s.must(s.outsider.clusterMap.Groups[0].Leader == 0, "no map has told it of the leader")

		contacts := s.contacts(s.outsider)
		s.expectValue(s.outsider, "count", "1")
		s.must(len(contacts) == 1, fmt.Sprint("it turns to one node, not to ", contacts))
	})
}

// Node IDs that differ by 3 are in one zone. That zone has all the hubs of the first round.
func TestANodeStartsWhileAllTheFirstHubsAreDown(t *testing.T) {
	tellAmong(t, 5, fleetSize, func(s *stage) {
		for i := 0; i < fleetSize; i += 3 {
			s.nodes[i].crash(false)
		}
		s.outsider.crash(false)
		s.outsider.start()
		s.within(15*timeout, "the node rejoins", func() bool { return len(s.outsider.process.host.Rejoining(nil)) == 0 })
		s.commit(s.outsider)
	})
}

func TestACutOffNodeSearchesOnlyForAGroupInUse(t *testing.T) {
	tellAmong(t, 5, fleetSize, func(s *stage) {
		mend := s.isolate(s.a)
		contacts := s.contacts(s.a)
		s.pass(5 * timeout)
		s.must(len(contacts) == 4, fmt.Sprint("it turns only to the members, not to ", contacts))

		write := s.req(s.a, s.incr(0))
		s.within(3*timeout, "the first write is answered", func() bool { return write.returned != 0 })
		s.must(write.Outcome.Status == outcome.Unknown, "it is unknown")
		write = s.req(s.a, s.incr(0))
		s.unknownAfterTwoTimeouts(write)

		mend()
		s.pass(timeout)
		s.commit(s.a)
	})
}

func TestAReplicaThatWaitsForALeaderAsksFewNodesAboutARecovery(t *testing.T) {
	tellAmong(t, 5, fleetSize, func(s *stage) {
		for _, n := range s.nodes[:s.replicas] {
			n.crash(false)
		}
		contacts := s.contacts(s.a)
		s.a.start()
		s.pass(4 * timeout)
		s.must(len(contacts) <= 4+5, fmt.Sprint("it turns to the members and to one node a timeout, not to ", contacts))
	})
}

func TestOldMembersLearnOfALossyRecoveryFromAHub(t *testing.T) {
	tellAmong(t, 5, fleetSize, func(s *stage) {
		s.commit(s.leader)
		s.pass(timeout)
		missing := []*node{s.leader, s.b, s.c, s.d}
		for _, n := range missing {
			n.crash(true)
		}
		s.recover(s.group, s.a)
		s.pass(5 * timeout)
		for _, n := range s.nodes[s.replicas:] {
			s.expectValue(n, "count", "1") // so it knows of the recovery, as it would from the next map
		}
		s.a.crash(true)

		s.start(missing...)
		s.within(grace/2, "the old replicas are destroyed", func() bool { return s.marks["replica.superseded"] == uint64(len(missing)) })

		s.a.start()
		s.vouchUntilWhole()
	})
}

// fleetSize is enough nodes for a cluster to count as large.
const fleetSize = 24

// If every origin asked every member at each tick, a fleet that is short of processor time would stay so.
func TestASlowLeadersFollowersAreSeldomProbed(t *testing.T) {
	tellAmong(t, 5, fleetSize, func(s *stage) {
		s.commit(s.outsider)
		probes := 0
		s.net.dropIf = func(from, to cluster.NodeID, m *message.Message) bool {
			switch m.Body.(type) {
			case *message.Probe:
				if from == s.outsider.id && to != s.leader.id {
					probes++
				}
			case *message.Answers:
				return true
			}
			return false
		}
		s.delayFrom(s.outsider, timeout/8)
		write := s.req(s.outsider, s.incr(0))
		s.pass(5 * timeout)
		s.must(probes > 0 && probes <= 5*2*4, fmt.Sprint("each follower is asked twice in a timeout at most, and all got ", probes))
		s.net.dropIf = nil
		s.expect(write, outcome.Committed)
	})
}

func TestAnOriginInAFleetGoesRoundACutToTheLeader(t *testing.T) {
	tellAmong(t, 5, fleetSize, func(s *stage) {
		s.commit(s.outsider)
		s.sever([]*node{s.outsider}, []*node{s.leader})
		write := s.req(s.outsider, s.incr(0))
		s.within(2*timeout, "the write is answered", func() bool { return write.returned != 0 })
		s.expect(write, outcome.Committed)
	})
}

func TestAReadInAFleetGoesRoundACutToTheLeader(t *testing.T) {
	tellAmong(t, 5, fleetSize, func(s *stage) {
		s.commit(s.outsider)
		s.sever([]*node{s.outsider}, []*node{s.leader})
		s.expectValue(s.outsider, "count", "1")
	})
}

// The origin is in another group, and has a link with one node of that. In the order of all nodes, that one comes last.
func TestANeighbourThatAnswersIsTheFirstRelay(t *testing.T) {
	tellOn(t, 3, 5, maxNodes, func(s *stage) {
		origin, peer := s.nodes[8], s.nodes[7]
		s.commit(origin)
		for _, n := range []*node{origin, peer} {
			n.process.world.Health.Watch([]cluster.Group{{Members: cluster.Founders([]cluster.NodeID{peer.id, origin.id})}})
		}
		s.pass(timeout)
		s.sever([]*node{origin}, except(s.nodes, origin, peer))
		s.expect(s.req(origin, s.incr(0)), outcome.Committed)
	})
}

// The same peer is no neighbour, but answers for another group while the search is under way.
func TestAPeerThatAnotherGroupHearsIsSoonTriedAsARelay(t *testing.T) {
	tellOn(t, 3, 5, maxNodes, func(s *stage) {
		origin, peer := s.nodes[8], s.nodes[7]
		s.commit(origin)
		s.sever([]*node{origin}, except(s.nodes, origin, peer))
		write := s.req(origin, s.incr(0))
		s.pass(3 * timeout / 2)
		w := origin.process.world
		w.Probes.Heard(w.Now.Running, peer.id)
		s.expect(write, outcome.Committed)
	})
}
