package sim

import "testing"

// It sends nothing large while it follows, so it seems well, and is handed the group again.
func TestALeaderWhoseLanesAreStuckIsDeposedEachTime(t *testing.T) {
	tellTimes(t, 3, 5, func(s *stage) {
		s.dropLarge(s.leader, s.nodes...)
		for range 3 {
			s.commitLarge(s.a, 10*timeout, 4*timeout)
			s.group.leader().process.host.Transfer(0, s.leader.id)
			s.within(timeout, "it leads again", func() bool { return s.group.leader() == s.leader })
		}
	})
}
