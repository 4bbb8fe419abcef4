package sim

import (
	"testing"
	"time"
)

// tellOutage runs a story twice. Machines that outlast their processes witness its outages, and those that restart do not.
func tellOutage(t *testing.T, timings uint64, replicas int, story func(*stage)) {
	t.Parallel()
	t.Run("machines restart", func(t *testing.T) { tellTimes(t, timings, replicas, story) })
	t.Run("machines stay up", func(t *testing.T) {
		tellFromFounding(t, timings, replicas, replicas+1, func(s *stage) {
			s.witnessed = true
			for _, n := range s.nodes {
				n.boot, n.booted = uint64(n.id), -time.Duration(n.id)*time.Hour
			}
			s.raiseCurtain()
			story(s)
		})
	})
}

// expectAged judges a hold after an outage that was longer than the time that it had left.
func (s *stage) expectAged(n *node, name any, value string, left time.Duration) {
	if s.witnessed {
		s.expectValue(n, name, "")
	} else {
		s.expectTimeLeft(n, name, value, left)
	}
}

// expectTimeLeft expects a hold to end after left, less what elections have taken of that.
func (s *stage) expectTimeLeft(n *node, name any, value string, left time.Duration) {
	end := s.now + left
	s.pass(left - 2*timeout)
	s.expectValue(n, name, value)
	s.pass(end - s.now)
	s.expectValue(n, name, "")
}

// unwitnessedSince returns how much of the time since then nobody has witnessed.
func (s *stage) unwitnessedSince(then time.Duration) (sum time.Duration) {
	for _, gap := range s.unwitnessed {
		if gap.Start >= startTime.Add(then).UnixNano() {
			sum += time.Duration(gap.End - gap.Start)
		}
	}
	return sum
}
