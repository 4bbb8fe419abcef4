package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// withSleep lets groups sleep. Half of the runs have so few buyers that they mostly do.
func withSleep(draw func(*rand.Rand) shape) func(*rand.Rand) shape {
	return func(dice *rand.Rand) shape {
		sh := draw(dice)
		sh.settings.AlwaysSleep = true
		sh.buyerGap = pick(dice, sh.buyerGap, 3*timeout)
		return sh
	}
}

func TestRandomRunsWithSleepingGroups(t *testing.T) {
	runSeedsOf(t, []script{
		{"sleep", 138, withSleep(drawShape), (*sim).play},
		{"long-pause-with-sleep", 139, withSleep(drawLongPauseShape), (*sim).playLongPause},
		{"shortage-with-sleep", 140, withSleep(drawShape), (*sim).playShortage},
	}, "sleep.tick", "sleep.doubted", "sleep.busy-tick")
}

// tellAsleep is tell on a group that sleeps, at any moment between two idle stamps.
func tellAsleep(t *testing.T, replicas int, story func(*stage)) {
	tellFromFounding(t, 10, replicas, replicas+1, func(s *stage) {
		s.settings.AlwaysSleep = true
		s.publish(1)
		s.raiseCurtain()
		s.commit(s.leader)
		s.pass(s.upTo(time.Second))
		s.awaitSleep()
		story(s)
	})
}

func (s *stage) awaitSleep() {
	s.within(3*timeout, "the group sleeps", func() bool { return s.leader.replica(s.group.id).Asleep })
}

func TestASleepingGroupKeepsItsLeaderAndWakesAtOnce(t *testing.T) {
	tellAsleep(t, 5, func(s *stage) {
		term := s.group.term
		s.pass(50 * timeout)
		for _, n := range []*node{s.leader, s.a, s.outsider} {
			s.awaitSleep()
			write := s.req(n, s.incr(0))
			s.within(10*s.latency, "the write is answered", func() bool { return write.returned != 0 })
			s.expect(write, outcome.Committed)
		}
		s.must(s.group.term == term, "there was no election")
	})
}

func TestAppendsStandForMostHeartbeatsOfAGroupThatMaySleep(t *testing.T) {
	tellAsleep(t, 3, func(s *stage) {
		heartbeats, term := 0, s.group.term
		s.onSend = func(_ *node, body message.Body) {
			if raft, ok := body.(*message.Raft); ok && raft.Msg.GetType() == raftpb.MsgHeartbeat {
				heartbeats++
			}
		}
		const timeouts, followers = 10, 2
		for end := s.now + timeouts*timeout; s.now < end; s.pass(timeout / 20) {
			s.commit(s.leader)
		}
		s.must(heartbeats <= 2*timeouts*followers, fmt.Sprint("at most two heartbeats go out in a timeout, and not ", heartbeats, " in all"))
		s.awaitSleep()
		s.must(s.group.term == term, "there was no election")
	})
}

func TestASleepingGroupReplacesASilentLeader(t *testing.T) {
	tellAsleep(t, 5, func(s *stage) {
		s.isolate(s.leader)
		s.within(timeout, "another leads", func() bool {
			leader := s.a.replica(s.group.id).Leader
			return leader != 0 && leader != s.leader.id
		})
		s.commit(s.a)
		s.expectRefusal(s.leader)
	})
}

// The leader's node goes on answering pings.
func TestARequestFindsOutASleepingLeaderThatHasStopped(t *testing.T) {
	tellAsleep(t, 3, func(s *stage) {
		s.leader.process.host.Freeze(s.group.id)
		write := s.req(s.a, s.incr(0))
		s.within(2*timeout, "the write is answered", func() bool { return write.returned != 0 })
		s.expect(write, outcome.Committed)
		s.leader.crash(false)
	})
}

func TestAGroupSleepsWithoutAMemberAndCatchesItUp(t *testing.T) {
	tellAsleep(t, 5, func(s *stage) {
		rejoin := s.leaveBehind()
		s.awaitSleep()
		applied := s.leader.replica(s.group.id).Applied
		rejoin()
		s.within(3*timeout, "the member catches up", func() bool { return s.a.replica(s.group.id).Applied >= applied })
	})
}

// If the follower timed out, its standing would carry its reading of the stopwatch to the others.
func TestASleepingFollowersFastMonotonicClockEndsNoHold(t *testing.T) {
	tellAsleep(t, 3, (*stage).holdWithAFastFollower)
}
