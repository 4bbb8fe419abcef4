package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// Stories in which every clock is right, and a leader's readings reach its followers late.

// expectPunctualHoldDespite plays round 24 times under one hold, which must then end within the 2 s that are allowed.
func (s *stage) expectPunctualHoldDespite(round func(n int)) {
	const ttl = 80 * time.Second
	end := s.now + ttl
	s.expect(s.req(s.a, s.hold(0, key(0, 0), "mine", ttl)), outcome.Committed)
	for n := range 24 {
		round(n)
		s.blackout(nil)
		s.heal()
		s.leader = s.group.leader()
		s.commit(s.leader)
		s.pass(timeout)
	}
	s.must(s.now < end-timeout, "the rounds end before the hold")
	s.pass(end - timeout - s.now)
	s.expectValue(s.a, 0, "mine")
	if !s.witnessed {
		end += s.unwitnessedSince(end - ttl)
	}
	s.pass(end + 2*time.Second - s.now)
	s.expectValue(s.a, 0, "")
}

// twoFollowers returns the two voters of three that do not lead.
func (s *stage) twoFollowers() (followers []*node) {
	for _, n := range s.nodes {
		if n != s.leader && n != s.outsider {
			followers = append(followers, n)
		}
	}
	return followers
}

// An append waits for a paused follower. Every process ends just after it has woken, before a heartbeat comes.
func TestPausesOfFollowersBeforePowerCutsDelayNoExpiry(t *testing.T) {
	for _, paused := range []int{1, 2} {
		t.Run(fmt.Sprint(paused, " paused"), func(t *testing.T) {
			tellOutage(t, 3, 3, func(s *stage) {
				// Two paused followers elect a leader while the only witness of the append is down.
				s.witnessed = s.witnessed && paused == 1
				s.expectPunctualHoldDespite(func(n int) {
					var resumes []func()
					for _, follower := range s.twoFollowers()[:paused] {
						resumes = append(resumes, follower.pause())
					}
					s.req(s.leader, s.hold(0, key(0, n+1), "other", time.Second))
					s.pass(timeout / 10)
					s.leader.crash(false)
					s.pass(3 * timeout / 2)
					for _, resume := range resumes {
						resume()
					}
					s.pass(timeout / 10)
				})
			})
		})
	}
}

// The appends that waited are taken, and the election is not put off.
func TestAppendsThatWaitedForPausedFollowersCommitThoughTheLeaderIsGone(t *testing.T) {
	tellTimes(t, 3, 5, func(s *stage) {
		s.withoutSuspicion()
		resume := all(s.a.pause(), s.b.pause(), s.c.pause(), s.d.pause())
		s.req(s.leader, s.hold(0, key(0, 0), "mine", time.Minute))
		s.pass(timeout / 10)
		s.lasting(s.leader.pause())
		s.pass(timeout / 2)
		resume()
		woke := s.now
		s.successor()
		s.must(s.now-woke < 3*timeout/2, "the election follows one timeout of silence")
		s.expectValue(s.a, 0, "mine")
	})
}

// The leader's last append is long on the way to followers that are awake. To them, its clocks may have stood still.
func TestSlowLinksBeforePowerCutsDelayNoExpiry(t *testing.T) {
	tellOutage(t, 1, 3, func(s *stage) {
		s.withoutSuspicion()
		s.expectPunctualHoldDespite(func(n int) {
			s.delayFrom(s.leader, 9*timeout/10)
			s.req(s.leader, s.hold(0, key(0, n+1), "other", time.Second))
			s.pass(timeout)
		})
	})
}

// The only follower was paused too. The simulator's check of the stopwatch judges this.
func TestAFollowerThatWasPausedWithItsLeaderEndsNoHoldEarly(t *testing.T) {
	for _, tenths := range []time.Duration{4, 9, 18, 60} {
		for _, longer := range []time.Duration{0, timeout / 2} {
			t.Run(fmt.Sprint(tenths*timeout/10, " and ", longer), func(t *testing.T) {
				tellTimes(t, 3, 3, func(s *stage) {
					s.b.crash(false)
					s.commit(s.leader)
					s.moment()
					resume := s.a.pause()
					hold := s.stopClocks(tenths*timeout/10, true, 0)
					s.pass(longer)
					resume()
					s.expectHoldAfterPowerCut(hold)
				})
			})
		}
	}
}

// One hold runs out just before the log stalls, and another just after.
func TestAStalledLogShowsNoHoldForAWholeLongTimeout(t *testing.T) {
	tell(t, 3, func(s *stage) {
		setTimeout := func(d time.Duration) {
			s.settings.ElectionTimeout = d
			for _, n := range s.nodes {
				n.process.world.ElectionTimeout = d
			}
		}
		setTimeout(6 * time.Second)
		s.pass(time.Second)
		s.expect(s.req(s.a, s.hold(0, key(0, 0), "mine", 2*time.Second)), outcome.Committed)
		s.expect(s.req(s.a, s.hold(0, key(0, 1), "brief", 100*time.Millisecond)), outcome.Committed)
		s.pass(1500 * time.Millisecond)
		s.expectValue(s.leader, 1, "")
		s.a.diskStalled, s.b.diskStalled = true, true
		s.req(s.leader, s.incr(0))
		s.pass(2500 * time.Millisecond)

		late := s.plain(s.leader, read(0, key(0, 0)))
		s.pass(timeout)
		s.a.diskStalled, s.b.diskStalled = false, false
		s.within(time.Second, "the read is answered", late.answered)
		s.must(late.Refused || late.op().Result[0].Text == "", "a read two seconds after its deadline finds no hold")
		setTimeout(timeout)
	})
}
