package sim

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

func (s *stage) offerLead(version uint64, lead time.Duration) {
	for _, n := range s.nodes {
		m := n.clusterMap.Clone()
		m.Level = cluster.LeadLevel
		m.Settings = cluster.Settings{Version: version, ElectionTimeout: timeout, Grace: grace, Retention: s.settings.Retention, IDLead: lead}
		n.setMap(m)
	}
}

func (s *stage) incrAhead(by time.Duration) *job {
	j := s.incr(0)
	j.id = s.newID(-by)
	return j
}

func TestAShortLeadShortensTheWaitAfterALoss(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		const lead = 3 * time.Second
		s.offerLead(2, lead)
		s.pass(2 * outcome.MaxLead)
		s.offerLead(3, 30*time.Second) // which no group takes
		s.pass(2 * outcome.MaxLead)
		s.expect(s.req(s.outsider, s.incrAhead(2*lead)), outcome.Ahead)

		s.a.crash(true)
		lost := s.incrAhead(lead - timeout)
		s.expect(s.req(s.leader, lost), outcome.Committed)
		s.leader.crash(true)
		s.b.crash(true)
		s.a.start()
		s.pass(timeout)
		s.recover(s.group, s.a)
		s.pass(lead + time.Second + timeout)
		s.expect(s.req(s.a, lost), outcome.Expired)
		s.expect(s.req(s.a, s.incr(0)), outcome.Committed)
	})
}

// The replica that is left has the new setting, but IDs were still valid far ahead.
func TestALeadThatHasOnlyBegunToFallFencesOffAllLostIDs(t *testing.T) {
	tellTimes(t, 3, 3, func(s *stage) {
		s.offerLead(2, time.Second)
		s.pass(10 * time.Second)
		s.must(s.group.state.Narrowing() > 0, "the lead is falling")
		s.a.crash(true)
		lost := s.incrAhead(50 * time.Second)
		s.expect(s.req(s.leader, lost), outcome.Committed)
		s.leader.crash(true)
		s.b.crash(true)
		s.a.start()
		s.pass(timeout)
		s.recover(s.group, s.a)
		s.pass(outcome.MaxLead)
		s.expect(s.req(s.a, lost), outcome.Expired)
	})
}
