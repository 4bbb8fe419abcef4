package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/settle"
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
	tellTimes(t, 1, 3, func(s *stage) {
		lost, term := s.loseAWriteOfAFastSite()
		s.expect(s.send(s.a, newCall(lost, history.Fate, term), nil), outcome.Expired)
	})
}

func TestALostWriteOfAFastSiteIsNotExecutedAgain(t *testing.T) {
	tellTimes(t, 1, 3, func(s *stage) {
		lost, term := s.loseAWriteOfAFastSite()
		s.expect(s.reqSince(s.a, lost, term), outcome.Expired)
		s.expect(s.reqSince(s.a, s.incr(0), s.group.term), outcome.Committed)
	})
}

func (s *stage) reqSince(n *node, j *job, term uint64) *call {
	c := newCall(j, history.Resendable, 0)
	c.Since = term
	return s.send(n, c, nil)
}

// The origin has a receipt and no answer, so it asks about the write and does not send it again.
func TestALostWriteOfAFastSiteExpiresThoughTheFirstAnswersAreLost(t *testing.T) {
	tellTimes(t, 1, 3, func(s *stage) {
		lost, term := s.loseAWriteOfAFastSite()
		s.commit(s.outsider)
		intercept[*message.Answers](s, s.a, s.outsider)
		resend := s.reqSince(s.outsider, lost, term)
		s.pass(2 * timeout)
		s.net.dropIf = nil
		s.expect(resend, outcome.Expired)
	})
}

// The replica sees the same as above. But this write was never sent before, and its caller must be free to send it again.
func TestANewWriteThatIsFencedToATermFromBeforeARecoveryIsNotApplied(t *testing.T) {
	tellTimes(t, 1, 3, func(s *stage) {
		_, term := s.loseAWriteOfAFastSite()
		s.expect(s.send(s.a, newCall(s.incr(0), history.FailFast, term), nil), outcome.NotApplied)
	})
}

func (s *stage) runErrand(j *job, r settle.Request[*clientCall]) outcome.Status {
	e := s.libraries[0].run(j, r, nil)
	s.within(2*grace, "the client finishes", func() bool { return e.returned != 0 })
	return e.outcome.Status
}

func TestTheClientDoesNotExecuteALostWriteOfAFastSiteAgain(t *testing.T) {
	tellTimes(t, 1, 3, func(s *stage) {
		lost, term := s.loseAWriteOfAFastSite()
		fresh := s.runErrand(s.incr(0), settle.Request[*clientCall]{Kind: settle.Write, Fresh: true})
		s.must(fresh == outcome.Committed, "a new write commits")
		resumed := s.runErrand(lost, settle.Request[*clientCall]{Kind: settle.Write, Since: term})
		s.must(resumed == outcome.Expired, "the lost write has expired")
	})
}

// Nothing that survives has seen the ID, so without SINCE it is a new write.
func TestALostWriteOfAFastSiteWithABareIDTakesEffectOnceInTheNewHistory(t *testing.T) {
	tellTimes(t, 1, 3, func(s *stage) {
		lost, term := s.loseAWriteOfAFastSite()
		delete(s.group.outcomes, lost.id) // the checks judge the new history alone
		s.calls = slices.DeleteFunc(s.calls, func(c *call) bool { return c.ID == lost.id })

		first := s.expect(s.req(s.a, lost), outcome.Committed)
		again := s.expect(s.req(s.a, lost), outcome.Committed)
		s.must(first == again && first.Position.Term > term, "both answers give one position, in the new history")
		s.must(s.expect(s.reqSince(s.a, lost, term), outcome.Committed) == first, "SINCE hides no outcome that is there")
	})
}
