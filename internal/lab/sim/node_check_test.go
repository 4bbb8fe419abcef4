package sim

import (
	"math/rand/v2"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/readindex"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func withNodeChecks(draw func(*rand.Rand) shape) func(*rand.Rand) shape {
	return func(dice *rand.Rand) shape {
		sh := draw(dice)
		sh.settings.AlwaysCheckNodes, sh.level = true, cluster.NodeCheckLevel
		return sh
	}
}

func TestRandomRunsWithNodeChecks(t *testing.T) {
	runSeedsOf(t, []script{
		{"node-checks", 272, withNodeChecks(drawShape), (*sim).play},
		{"long-pause-with-node-checks", 273, withNodeChecks(drawLongPauseShape), (*sim).playLongPause},
	}, "check.node-answered", "check.node-changed", "append.told-late")
}

// tellWithNodeChecks is tell on a group whose voters have all answered a check, so that their nodes can speak for them.
func tellWithNodeChecks(t *testing.T, story func(*stage)) {
	tellFromFounding(t, 10, 3, 4, func(s *stage) {
		s.settings.AlwaysCheckNodes, s.level = true, cluster.NodeCheckLevel
		s.publish(1)
		s.raiseCurtain()
		s.commit(s.leader)
		for range 2 {
			s.expectValue(s.leader, "count", "1")
			s.moment()
		}
		story(s)
	})
}

func TestNodesAloneConfirmReadsWhileNothingChanges(t *testing.T) {
	tellWithNodeChecks(t, func(s *stage) {
		s.net.dropIf = func(_, _ cluster.NodeID, m *message.Message) bool {
			_, check := m.Body.(*message.LeaderCheck)
			return check
		}
		s.expectValue(s.leader, "count", "1")
		s.expectValue(s.a, "count", "1")
	})
}

// The old leader's links pass only checks and their answers, so nothing else tells it of the later term.
func TestNodesWithVotersOfALaterTermConfirmNoReadOfADeposedLeader(t *testing.T) {
	tellWithNodeChecks(t, func(s *stage) {
		answers := 0
		s.net.dropIf = func(from, to cluster.NodeID, m *message.Message) bool {
			switch m.Body.(type) {
			case *message.NodeCheckResp:
				if to == s.leader.id {
					answers++
				}
				return false
			case *message.NodeCheck, *message.LeaderCheck, *message.LeaderCheckResp:
				return false
			}
			return (from == s.leader.id) != (to == s.leader.id)
		}
		resume := s.lasting(s.leader.pause())
		s.successor()
		s.commit(s.a)

		answers = 0
		resume()
		s.expectRefusal(s.leader)
		s.must(answers > 0, "the nodes have answered the old leader")
	})
}

// Without the voters' own answers, the read would wait for the next tick.
func TestAReadAsksTheVotersAtOnceIfTheirNodesHaveChanged(t *testing.T) {
	tellWithNodeChecks(t, func(s *stage) {
		for _, n := range []*node{s.a, s.b} {
			n.process.responders.Set(s.group.id+1, readindex.Responder{})
		}
		read := s.plain(s.leader, readAll(0))
		s.within(6*s.latency, "the read is answered", read.answered)
		s.must(!read.Refused, "the read is served")
		s.reached("check.node-changed")
	})
}

// passOnlyChecks has n's links carry nothing but checks and their answers.
func (s *stage) passOnlyChecks(n *node) {
	s.net.dropIf = func(from, to cluster.NodeID, m *message.Message) bool {
		switch m.Body.(type) {
		case *message.NodeCheck, *message.NodeCheckResp, *message.LeaderCheck, *message.LeaderCheckResp:
			return false
		}
		return (from == n.id) != (to == n.id)
	}
}

func TestANodeOnAnOldDiskConfirmsNoReadOfADeposedLeader(t *testing.T) {
	tellWithNodeChecks(t, func(s *stage) {
		s.a.copyDisk()
		s.passOnlyChecks(s.leader)
		resume := s.lasting(s.leader.pause())
		s.successor()
		s.commit(s.a)

		s.isolate(s.b)
		s.a.restartFromCopy()
		s.moment()
		resume()
		s.expectRefusal(s.leader)
	})
}

// The old process still has the edition in which it said yes. No node check tells the leader of the new one's.
func TestAReplacedNodeThatWakesConfirmsNoReadOfADeposedLeader(t *testing.T) {
	tellWithNodeChecks(t, func(s *stage) {
		s.net.dropIf = func(from, _ cluster.NodeID, m *message.Message) bool {
			_, answer := m.Body.(*message.NodeCheckResp)
			_, yes := m.Body.(*message.LeaderCheckResp)
			return from == s.a.id && (answer || yes)
		}
		old := s.replaceMachine(s.a)
		s.within(10*timeout, "the replacement rejoins", func() bool { return !s.a.stillForgetful() })
		s.passOnlyChecks(s.leader)
		resume := s.lasting(s.leader.pause())
		s.successor()
		s.commit(s.a)

		s.isolate(s.b, s.outsider)
		changeBack := s.runInstead(s.a, old)
		resume()
		s.expectRefusal(s.leader)
		changeBack()
	})
}
