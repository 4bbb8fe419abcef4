package sim

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// loseAWriteOfAFastSite loses a write whose gateway and nodes were all fast. It recovers with
// right clocks from a, which was down by then, and returns the write and its term.
func (s *stage) loseAWriteOfAFastSite() (lost *job, term uint64) {
	const fast = 2 * time.Minute
	s.a.crash(true)
	s.leader.skew, s.b.skew, s.wildClocks = fast, fast, true
	s.pass(10 * timeout)
	s.commit(s.leader)
	lost = s.incr(0)
	lost.id = s.newID(-fast)
	s.expect(s.req(s.leader, lost), outcome.Committed)
	term = s.group.term
	s.leader.crash(true)
	s.b.crash(true)
	s.a.start()
	s.pass(timeout)
	s.recover(s.group, s.a)
	s.pass(70 * time.Second)
	return lost, term
}

func TestALostWriteOfAFastSiteIsNotCalledNotApplied(t *testing.T) {
	tellTimes(mark.OpenBug(t, "S120", "not-applied term-closed"), 1, 3, func(s *stage) {
		lost, term := s.loseAWriteOfAFastSite()
		s.expect(s.send(s.a, newCall(lost, history.Fate, term), nil), outcome.Expired)
	})
}

func TestALostWriteOfAFastSiteIsNotExecutedAgain(t *testing.T) {
	tellTimes(mark.OpenBug(t, "S120", "is decided a second time"), 1, 3, func(s *stage) {
		lost, _ := s.loseAWriteOfAFastSite()
		s.expect(s.req(s.a, lost), outcome.Expired)
	})
}

// The replica sees the same as above. But this write was never sent before, and its caller must be free to send it again.
func TestANewWriteThatIsFencedToATermFromBeforeARecoveryIsNotApplied(t *testing.T) {
	tellTimes(t, 1, 3, func(s *stage) {
		_, term := s.loseAWriteOfAFastSite()
		s.expect(s.send(s.a, newCall(s.incr(0), history.FailFast, term), nil), outcome.NotApplied)
	})
}
