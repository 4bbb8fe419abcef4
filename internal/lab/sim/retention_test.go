package sim

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/host"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

const retentionNotice = kv.RetentionNotice * time.Millisecond

// offerRetention gives some nodes a map with a new retention period.
func (s *stage) offerRetention(version uint64, period time.Duration, nodes ...*node) {
	for _, n := range nodes {
		m := n.clusterMap.Clone()
		m.Settings = cluster.Settings{Version: version, ElectionTimeout: timeout, Grace: grace, Retention: period}
		n.setMap(m)
	}
}

// setRetention is offerRetention, and waits until the period is in force.
func (s *stage) setRetention(version uint64, period time.Duration, nodes ...*node) {
	s.offerRetention(version, period, nodes...)
	s.within(retentionNotice+20*timeout, "the period is in force", func() bool {
		_, inForce := s.group.state.Retention()
		return inForce == period.Milliseconds()
	})
}

// judgeByShortestRetention has the history's check accept EXPIRED for all but the youngest IDs.
func (s *stage) judgeByShortestRetention() { s.settings.Retention = cluster.MinRetention }

func (s *stage) handOverTo(n *node) {
	s.within(50*timeout, n.String()+" leads", func() bool {
		leader := s.group.leader()
		if leader != nil && leader != n {
			leader.do(func(h *host.Host) { h.Transfer(0, n.id) })
		}
		return leader == n
	})
}

func TestALeaderWithAnOldMapKeepsTheLongerRetention(t *testing.T) {
	absences := map[string]func(*stage) (back func()){
		"down": func(s *stage) func() {
			s.a.crash(false)
			return s.a.start
		},
		"cut off": func(s *stage) func() { return s.isolate(s.a) },
		"old disk": func(s *stage) func() {
			s.a.copyDisk()
			return s.a.restartFromCopy
		},
	}
	for name, leave := range absences {
		t.Run(name, func(t *testing.T) {
			tellTimes(t, 3, 3, func(s *stage) {
				old := s.settings.Retention
				comeBack := leave(s)
				s.setRetention(2, time.Minute, s.leader, s.b, s.outsider)
				write := s.incr(0)
				first := s.expect(s.req(s.b, write), outcome.Committed)
				for range 30 { // so that the period must come in a snapshot
					s.commit(s.b)
				}

				comeBack()
				s.await("the node to rejoin", s.whole)
				s.handOverTo(s.a)
				s.must(s.a.process.world.Retention == old, "the leader has the old period")
				s.pass(2 * old)
				s.must(s.expect(s.req(s.a, write), outcome.Committed) == first, "the answer is the same")
			})
		})
	}
}

// oldJob returns a write that is inside a retention of a minute, and far outside one of a second.
func (s *stage) oldJob() *job {
	j := s.incr(0)
	j.id = s.newID(5 * time.Second)
	return j
}

func TestANodeThatMissedAShorterRetentionSpeaksOnlyForTheAttempt(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		s.setRetention(2, time.Minute, s.nodes...)
		s.pass(timeout)
		s.isolate(s.a)
		s.offerRetention(3, time.Second, s.leader)
		s.pass(3 * timeout)
		s.expect(s.once(s.a, s.oldJob()), outcome.NotApplied, outcome.NoLeader)

		s.setRetention(3, time.Second)
		s.expect(s.once(s.b, s.oldJob()), outcome.Expired)
		s.expect(s.once(s.a, s.incr(0)), outcome.NotApplied, outcome.NoLeader)
		s.expectOnlyTheAttemptRefused(s.a, s.oldJob())
		s.judgeByShortestRetention()
	})
}

func TestADeposedLeaderAnswersByItsOldFloorOnlyForClosedTerms(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		s.setRetention(2, time.Minute, s.nodes...)
		s.pass(timeout)
		wake := s.leader.pause()
		s.isolate(s.leader)
		s.successor()
		s.setRetention(3, time.Second, s.a, s.b)

		wake()
		j := s.incr(0)
		j.id = s.newID(retentionNotice)
		question := s.send(s.leader, newCall(j, history.Fate, 1), nil)
		later := s.send(s.leader, newCall(j, history.Fate, s.group.term), nil)
		s.pass(timeout) // it notices the cut only once it runs again
		s.expect(question, outcome.NotApplied, outcome.TermClosed)
		s.expect(later, outcome.Unknown)
		s.judgeByShortestRetention()
	})
}

// The period changes at random, and each change reaches only some nodes, while
// nodes fail and clients use IDs of all ages.
func TestRetentionChangesUnderFaults(t *testing.T) {
	tellTimes(t, 30, 3, func(s *stage) {
		var calls []*call
		floors := map[*call]int64{} // the lowest of any replica, when each was sent
		forwarded := map[outcome.ID]bool{}
		s.net.filter = func(_, _ *node, m *message.Message) bool {
			if f, ok := m.Body.(*message.Forward); ok {
				for _, p := range f.Proposals {
					forwarded[p.ID] = true
				}
			}
			return false
		}
		for version := uint64(2); version < 8; version++ {
			period := pick(s.rand, time.Second, 4*time.Second, 40*time.Second)
			victim := s.anyNode()
			mend := s.disturb(victim)
			s.offerRetention(version, period, except(s.nodes, victim, s.anyNode())...)
			for range 30 {
				s.pass(s.upTo(time.Second))
				if s.chance(0.05) {
					mend()
					mend = func() {}
				}
				j := s.incr(0)
				j.id = s.newID(s.upTo(20 * time.Second))
				c := s.send(pick(s.rand, victim, s.anyNode()), pick(s.rand, newCall(j, history.FailFast, 0), newCall(j, history.Fate, 1)), nil)
				calls, floors[c] = append(calls, c), s.lowestFloor()
			}
			mend()
			s.heal()
		}
		for _, c := range calls {
			below := c.ID.Time() < floors[c]
			refused := c.Outcome.Reason == outcome.NoLeader || c.Outcome.Reason == outcome.Overloaded
			unsent := c.FailFast && refused && !forwarded[c.ID]
			s.must(!below || unsent || c.Outcome.Status != outcome.NotApplied, c.String()+" is not said of an ID below the floor")
		}
		s.judgeByShortestRetention()
	})
}

// lowestFloor returns the lowest floor that a running replica has applied.
func (s *stage) lowestFloor() int64 {
	floor := s.group.state.Floor()
	for _, n := range s.nodes[:s.replicas] {
		if n.process != nil {
			floor = min(floor, n.replica(0).Floor)
		}
	}
	return floor
}

// disturb stops n, cuts it off, or pauses it.
func (s *stage) disturb(n *node) (mend func()) {
	switch s.rand.IntN(3) {
	case 0:
		n.crash(false)
		return n.start
	case 1:
		return s.isolate(n)
	}
	return n.pause()
}
