package sim

import "testing"

func TestASuccessorAsksForNoPreVotes(t *testing.T) {
	for fault, begin := range map[string]func(*stage){
		"killed": func(s *stage) { s.leader.crash(true) },
		"frozen": func(s *stage) { s.lasting(s.leader.pause()) },
	} {
		t.Run(fault, func(t *testing.T) {
			tell(t, 5, func(s *stage) {
				s.keepBusy(timeout / 2)
				term, campaigns := s.group.term, s.marks["election.campaign"]
				begin(s)
				s.req(s.a, s.incr(0))
				s.successor()
				s.must(s.group.term == term+1, "the first vote succeeds")
				s.must(s.marks["election.campaign"]-campaigns == s.marks["election.pre-vote-skipped"], "no campaign has a pre-vote")
			})
		})
	}
}

// The voter hears the others' standings, and nobody hears it. Without pre-votes its term would rise with each campaign.
func TestAVoterThatNobodyHearsUsesUpOneTermAtMost(t *testing.T) {
	tell(t, 5, func(s *stage) {
		term := s.group.term
		for _, to := range except(s.nodes, s.a) {
			s.lasting(s.net.cut(s.a, to, false))
		}
		s.d.crash(true)
		s.leader.crash(true)
		s.pass(20 * timeout)
		for _, n := range []*node{s.a, s.b, s.c} {
			s.must(n.replica(0).Term <= term+1, "no voter is over one term ahead")
		}
	})
}
