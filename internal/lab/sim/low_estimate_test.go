package sim

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// wakeOnOldNews pauses the outsider with its first news of group time unread. When it has woken
// and read that, it is cut off.
func (s *stage) wakeOnOldNews(pause time.Duration) (rejoin func()) {
	s.outsider.crash(false)
	s.outsider.start()
	deliver := intercept[*message.Status](s, s.leader, s.outsider)
	rejoinFollowers := all(s.unlink(s.outsider, s.a), s.unlink(s.outsider, s.b))
	s.outsider.setMap(&cluster.Map{Groups: []cluster.Group{{Members: s.group.members, Term: s.group.term, Leader: s.leader.id}}})
	s.plain(s.outsider, s.incr(0))
	s.moment()
	resume := s.outsider.pause()
	s.pass(pause)
	s.net.dropIf = nil
	rejoin = all(rejoinFollowers, s.unlink(s.outsider, s.leader))
	deliver()
	resume()
	s.moment()
	return rejoin
}

func TestNewsThatWaitedThroughAPauseDatesNoID(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		rejoin := s.wakeOnOldNews(2 * s.settings.Retention)
		write := s.plain(s.outsider, s.incr(0))
		s.moment()
		rejoin()
		s.expect(write, outcome.Committed)
	})
}

// askOfExpired resends a write to a node that is cut off. It has committed, and its ID has expired.
// The node may speak for an attempt with FAILFAST, which it never sends, but not for the ID.
func (s *stage) askOfExpired(n *node, j *job) {
	s.plain(n, readAll(0)) // so that it finds out
	s.pass(4 * timeout)
	s.expectOnlyTheAttemptRefused(n, j)
}

func (s *stage) expectOnlyTheAttemptRefused(n *node, j *job) {
	attempt := s.send(n, newCall(j, history.FailFast, s.group.term), nil)
	resend := s.req(n, j)
	s.within(timeout, "the attempt is refused", attempt.answered)
	s.must(attempt.Outcome == outcome.Refusal(outcome.NoLeader), "the attempt is told that it was never sent")
	s.pass(timeout)
	s.expect(resend, outcome.Unknown)
}

func TestNewsThatWaitedThroughAPauseMakesNoNotAppliedWrong(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		j := s.incr(0)
		s.expect(s.req(s.a, j), outcome.Committed)
		s.wakeOnOldNews(2 * s.settings.Retention)
		s.askOfExpired(s.outsider, j)
	})
}

func TestAMachineThatSleptSaysNoNotAppliedOfAnExpiredID(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		j := s.incr(0)
		s.expect(s.req(s.a, j), outcome.Committed)
		s.expect(s.plain(s.outsider, s.incr(0)), outcome.Committed)
		s.isolate(s.outsider)
		resume := s.outsider.pause()
		s.pass(2 * s.settings.Retention)
		s.outsider.process.started += 2 * s.settings.Retention // its monotonic clock stood still
		resume()
		s.askOfExpired(s.outsider, j)
	})
}

func TestOldNewsMakesNoNotAppliedWrongThoughTheNodesClockIsAsSlow(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		j := s.incr(0)
		s.expect(s.req(s.a, j), outcome.Committed)
		s.outsider.skew = -2 * s.settings.Retention
		s.wakeOnOldNews(2 * s.settings.Retention)
		s.askOfExpired(s.outsider, j)
	})
}

// The news is a heartbeat, which echoes no clock.
func TestOldNewsThatNobodyAskedForMakesNoNotAppliedWrongAtANodeWithASlowClock(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		s.restartOnAnOldHeartbeat(-2 * s.settings.Retention)
	})
}

func TestAMachineWhoseClocksBothStoodStillSaysNoNotAppliedOfAnExpiredID(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		j := s.incr(0)
		s.expect(s.req(s.a, j), outcome.Committed)
		s.expect(s.plain(s.outsider, s.incr(0)), outcome.Committed)
		s.isolate(s.outsider)
		resume := s.outsider.pause()
		s.pass(2 * s.settings.Retention)
		s.outsider.process.started += 2 * s.settings.Retention
		s.outsider.skew = -2 * s.settings.Retention
		resume()
		s.askOfExpired(s.outsider, j)
	})
}

func TestAnOldHeartbeatMakesNoNotAppliedWrong(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) { s.restartOnAnOldHeartbeat(0) })
}

func (s *stage) restartOnAnOldHeartbeat(skew time.Duration) {
	j := s.incr(0)
	s.expect(s.req(s.b, j), outcome.Committed)
	deliver := intercept[*message.Raft](s, s.leader, s.a)
	s.pass(timeout / 2)
	s.net.dropIf = nil
	s.a.crash(false)
	s.pass(2 * s.settings.Retention)
	s.isolate(s.a)
	s.a.skew = skew
	s.a.start()
	deliver()
	s.askOfExpired(s.a, j)
}

func TestALeaderWhoseMachineSleptMakesNoNotAppliedWrong(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		j := s.incr(0)
		s.expect(s.req(s.a, j), outcome.Committed)
		s.outsider.crash(false)
		s.outsider.start()
		s.isolate(s.leader, s.outsider)
		s.outsider.setMap(&cluster.Map{Groups: []cluster.Group{{Members: s.group.members, Term: s.group.term, Leader: s.leader.id}}})
		resume := all(s.leader.pause(), s.outsider.pause())
		s.pass(2 * s.settings.Retention)
		s.leader.process.started += 2 * s.settings.Retention // its monotonic clock stood still
		resume()
		s.plain(s.outsider, s.incr(0))
		s.moment()
		s.unlink(s.outsider, s.leader)
		s.askOfExpired(s.outsider, j)
	})
}

// A node whose clock is fast learns so from the others, and then refuses as promptly as they do.
func TestANodeWithAFastClockDatesIDsAndRefusesPromptly(t *testing.T) {
	tell(t, 3, func(s *stage) {
		for _, n := range []*node{s.outsider, s.a, s.leader} {
			n.skew = time.Hour
			s.expect(s.plain(n, s.incr(0)), outcome.Committed)
			rejoin := s.isolate(n)
			s.plain(n, readAll(0))
			s.pass(4 * timeout)
			s.expect(s.once(n, s.incr(0)), outcome.NotApplied)
			n.skew = 0
			rejoin()
			s.heal()
		}
	})
}

// The sleep is too short to stop the dating of IDs, but this one expires during it.
func TestALeaderWhoseMachineSleptBrieflyMakesNoNotAppliedWrong(t *testing.T) {
	tellTimes(t, 10, 3, func(s *stage) {
		j, sleep := s.incr(0), s.settings.Retention/5
		s.expect(s.req(s.a, j), outcome.Committed)
		s.pass(s.settings.Retention - 3*sleep/4)
		s.outsider.crash(false)
		s.outsider.start()
		s.isolate(s.leader, s.outsider)
		s.outsider.setMap(&cluster.Map{Groups: []cluster.Group{{Members: s.group.members, Term: s.group.term, Leader: s.leader.id}}})
		resumeLeader, resumeOutsider := s.leader.pause(), s.outsider.pause()
		s.pass(sleep)
		resumeOutsider()
		s.plain(s.outsider, s.incr(0))
		s.moment() // its probe waits for the leader, which resigns in its first turn

		s.leader.process.started += sleep // its monotonic clock stood still
		resumeLeader()
		s.moment()
		s.unlink(s.outsider, s.leader)
		s.askOfExpired(s.outsider, j)
	})
}

// The wall clock hides the sleep, but the time since boot does not.
func TestAMachineThatSleptSaysNoNotAppliedOfAnExpiredIDThoughItsClockIsSetBack(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		j, sleep := s.incr(0), 2*s.settings.Retention
		s.outsider.boot = 1
		s.expect(s.req(s.a, j), outcome.Committed)
		s.expect(s.plain(s.outsider, s.incr(0)), outcome.Committed)
		s.isolate(s.outsider)
		resume := s.outsider.pause()
		s.pass(sleep)
		s.outsider.process.started += sleep // its monotonic clock stood still
		s.outsider.skew = -sleep
		resume()
		s.askOfExpired(s.outsider, j)
	})
}

// The echo is of the clock as it was before, so by that clock the reply took no time.
func TestNewsThatWaitedThroughAPauseMakesNoNotAppliedWrongThoughTheClockIsSetBackMeanwhile(t *testing.T) {
	for name, boot := range map[string]uint64{"with a time since boot": 1, "without": 0} {
		t.Run(name, func(t *testing.T) {
			tellTimes(t, 3, 3, func(s *stage) {
				j, pause := s.incr(0), 2*s.settings.Retention
				s.outsider.boot = boot
				s.expect(s.req(s.a, j), outcome.Committed)
				s.after(pause/2, func() { s.outsider.skew = -pause })
				s.wakeOnOldNews(pause)
				s.askOfExpired(s.outsider, j)
			})
		})
	}
}

func TestANodeWhoseClockIsSetBackStillRefusesPromptly(t *testing.T) {
	tell(t, 3, func(s *stage) {
		for _, n := range []*node{s.outsider, s.a, s.leader} {
			n.boot = 1
			s.expect(s.plain(n, s.incr(0)), outcome.Committed)
			rejoin := s.isolate(n)
			n.skew = -time.Hour
			s.plain(n, readAll(0))
			s.pass(4 * timeout)
			s.expect(s.once(n, s.incr(0)), outcome.NotApplied)
			n.skew = 0
			rejoin()
			s.heal()
		}
	})
}

// The leader's wall clock hides its sleep, so only its time since boot keeps it from echoing.
func TestALeaderWhoseMachineSleptMakesNoNotAppliedWrongThoughItsClockIsSetBack(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		j, sleep := s.incr(0), 2*s.settings.Retention
		s.leader.boot = 1
		s.expect(s.req(s.a, j), outcome.Committed)
		s.outsider.crash(false)
		s.outsider.start()
		s.isolate(s.leader, s.outsider)
		s.outsider.setMap(&cluster.Map{Groups: []cluster.Group{{Members: s.group.members, Term: s.group.term, Leader: s.leader.id}}})
		resume := all(s.leader.pause(), s.outsider.pause())
		s.pass(sleep)
		s.leader.process.started += sleep // its monotonic clock stood still
		s.leader.skew = -sleep
		resume()
		s.plain(s.outsider, s.incr(0))
		s.moment()
		s.unlink(s.outsider, s.leader)
		s.askOfExpired(s.outsider, j)
		s.leader.skew = 0
	})
}

// The node's clocks and messages are like those in TestOldNewsThatNobodyAskedForMakesNoNotAppliedWrongAtANodeWithASlowClock.
// But here its clock is right and the heartbeat is new, so a refusal is true.
func TestAReplicaThatIsCutOffAfterItsFirstHeartbeatRefusesPromptly(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		s.commit(s.b)
		deliver := intercept[*message.Raft](s, s.leader, s.a)
		s.pass(timeout / 2)
		s.net.dropIf = nil
		s.a.crash(false)
		s.isolate(s.a)
		s.a.start()
		deliver()
		s.plain(s.a, readAll(0))
		s.pass(4 * timeout)
		s.expectPromptRefusal(s.once(s.a, s.incr(0)))
	})
}
