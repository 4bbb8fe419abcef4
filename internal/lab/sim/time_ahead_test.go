package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// Every clock is ahead for two seconds, and is then set right. Writes without IDs keep the group busy.
// Group time never falls, but it must slow down until the clocks have caught up.
func TestGroupTimeThatWasAheadComesBackWhileTheGroupIsBusy(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		const jump = 20 * time.Second // twice the retention period
		s.wildClocks = true
		for _, n := range s.nodes {
			n.skew = jump
		}
		s.pass(2 * time.Second)
		for _, n := range s.nodes {
			n.skew = 0
		}
		for end := s.now + 3*jump; s.now < end; s.pass(timeout / 10) {
			s.plain(s.a, s.incr(0))
		}
		s.expect(s.req(s.a, s.incr(0)), outcome.Committed)
	})
}

// jumpAndReturn puts every clock ahead for two seconds, and then sets it right.
func (s *stage) jumpAndReturn(jump time.Duration) {
	s.wildClocks = true
	for _, n := range s.nodes {
		n.skew = jump
	}
	s.pass(2 * time.Second)
	for _, n := range s.nodes {
		n.skew = 0
	}
	s.pass(10 * timeout)
}

// A recovery puts the fence above every date that may be used yet, so group time must move on.
func TestAGroupWhoseTimeIsAheadTakesWritesAfterALossyRecovery(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		s.jumpAndReturn(time.Hour)
		s.expect(s.plain(s.a, s.incr(0)), outcome.Committed)
		s.recoverToOne()
		committed := false
		for end := s.now + time.Minute; s.now < end && !committed; {
			write := s.plain(s.a, s.incr(0))
			s.pass(time.Second)
			committed = write.committed()
		}
		s.must(committed, "some write without an ID commits within a minute")
	})
}

func TestAGroupWhoseTimeIsAheadStillForgetsOutcomes(t *testing.T) {
	tellTimes(t, 1, 3, func(s *stage) {
		const periods, jump = 8, 100 * time.Second
		s.jumpAndReturn(jump)
		written := int64(0)
		for end := s.now + periods*s.settings.Retention; s.now < end; s.pass(timeout / 10) {
			s.plain(s.a, s.incr(0))
			written++
		}
		kept := s.a.replica(0).KV.Outcomes
		s.must(kept < written/2, fmt.Sprintf("after %d retention periods most outcomes are forgotten, but %d of %d are kept", periods, kept, written))
		s.pass(4 * jump) // the clocks catch up, so that the final checks' IDs are good
		s.commit(s.a)
	})
}

// Each new leader must find out for itself that time is ahead.
func TestGroupTimeThatWasAheadComesBackWhileLeadersChange(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		const jump = 20 * time.Second
		s.jumpAndReturn(jump)
		for end := s.now + 3*jump; s.now < end; {
			s.handOverTo(pick(s.rand, except(s.nodes[:3], s.group.leader())...))
			for range 250 {
				s.plain(s.a, s.incr(0))
				s.pass(timeout / 10)
			}
		}
		s.commit(s.a)
	})
}

// A node without a replica hears nothing while it is idle, and its estimate goes on at full speed.
func TestAnIdleNodeDatesNoIDAheadOfAGroupWhoseTimeRunsSlow(t *testing.T) {
	tellTimes(t, 2, 3, func(s *stage) {
		const jump = 100 * time.Second
		s.jumpAndReturn(jump)
		s.expect(s.plain(s.outsider, s.incr(0)), outcome.Committed)
		s.pass(150 * time.Second) // the estimate gains half of that
		write := s.plain(s.outsider, s.incr(0))
		s.within(7*timeout, "the write is answered", write.answered)
		s.expect(write, outcome.Committed)
		s.pass(jump) // the clocks catch up, so that the final checks' IDs are good
	})
}

// The leader stays in office through the pause, so the group's last entry is over a minute old.
func TestFateCallsNoIDAheadAfterTheWholeGroupWasPaused(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.commit(s.a)
		var wakes []func()
		for _, n := range s.nodes {
			wakes = append(wakes, n.pause())
		}
		s.pass(62 * time.Second)
		for _, wake := range wakes {
			wake()
		}
		question := s.fate(s.a, newCall(s.incr(0), history.FailFast, s.group.term))
		s.within(2*timeout, "the question is answered", question.answered)
		s.must(question.Outcome.Status != outcome.Ahead, "an ID that is dated now is not ahead")
	})
}
