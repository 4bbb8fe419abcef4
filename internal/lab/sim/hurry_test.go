package sim

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// Stories of verdicts that are due while the leader has a queue of long scripts.

// tellWithRests has the nodes rest after long scripts, as real ones do.
func tellWithRests(t *testing.T, story func(*stage)) {
	tellTimes(t, 1, 3, func(s *stage) {
		s.publish(1)
		for _, n := range s.nodes {
			n.process.world.RestEnds = new(atomic.Int64)
			s.commit(n)
		}
		story(s)
	})
}

// floodWithScripts gives n scripts whose rests take several election timeouts.
func (s *stage) floodWithScripts(n *node) (calls []*call) {
	for range 60 {
		calls = append(calls, s.req(n, s.incrByScript(longLoop)))
	}
	return calls
}

func TestCaughtWritesDoNotWaitBehindScripts(t *testing.T) {
	tellWithRests(t, func(s *stage) {
		s.leader.crash(false)
		scripts := append(s.floodWithScripts(s.a), s.floodWithScripts(s.b)...)
		s.pass(time.Millisecond)
		script, hold := s.req(s.outsider, s.incrByScript(longLoop)), s.req(s.outsider, s.hold(0, key(0, 0), "mine", 50*timeout))
		s.expectVerdictsInTime(append(scripts, script, hold))
		s.expect(hold, outcome.Committed)
		s.must(slices.ContainsFunc(scripts, (*call).committed), "some scripts commit")
		s.reached("forward.cancelled")
	})
}

func TestACancellationWithoutAnOrderOvertakesScripts(t *testing.T) {
	tellWithRests(t, func(s *stage) {
		s.pass(2 * timeout)
		scripts := s.floodWithScripts(s.a)
		s.pass(timeout / 2)
		inOrder, overtaken := scripts[len(scripts)/4], scripts[len(scripts)-1]
		patient, hasty := s.cancel(s.a, inOrder.job), s.cancel(s.a, overtaken.job)
		patient.Overtakes = false
		s.within(timeout/2, "the cancellation is answered", hasty.answered)
		s.expect(hasty, outcome.NotApplied, outcome.Cancelled)
		s.within(time.Minute, "the last script is answered", overtaken.answered)
		s.expect(overtaken, outcome.NotApplied, outcome.Cancelled)
		s.within(time.Minute, "a cancellation that keeps its order comes too late", patient.committed)
		s.must(s.marks["forward.cancelled"] == 0, "the leader cancels nothing without an election")
	})
}

func TestScriptsUseCreditByTheirWork(t *testing.T) {
	tellWithRests(t, func(s *stage) {
		s.pass(2 * timeout)
		for range 5 {
			s.expect(s.req(s.a, s.incrByScript(longLoop)), outcome.Committed)
		}
		scripts := s.floodWithScripts(s.a)
		s.moment()
		s.within(timeout, "another origin's write commits", s.req(s.b, s.incr(0)).committed)
		s.within(time.Minute, "the last script commits", scripts[len(scripts)-1].committed)
	})
}
