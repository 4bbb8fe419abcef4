package sim

import "testing"

// Every commit needs one of the slow disks, whoever leads.
func TestSlowDisksAndADeadNodeCauseNoHandovers(t *testing.T) {
	tell(t, 5, func(s *stage) {
		s.saturate(4*timeout, except(s.nodes, s.leader, s.a, s.b)...)
		term := s.group.term
		s.b.crash(false)
		for range 5 {
			s.req(s.a, s.incr(0))
			s.pass(8 * timeout)
		}
		s.must(s.group.term == term && s.marks["leader.unfit"] == 0, "the leader stays")
	})
}
