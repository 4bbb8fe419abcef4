package judge

import (
	"slices"
	"time"

	"github.com/tallyhoe/verdict/audit/record"
)

// fenceTime is how long new IDs get EXPIRED after a lossy recovery or a restore, as docs/operations.md says.
const fenceTime = 61 * time.Second

// fenced reports whether the call's ID cannot be told from one whose write may have been lost.
func (j *judge) fenced(c *record.Call) bool {
	return slices.ContainsFunc(j.Losses, func(loss record.Span) bool {
		return c.Done >= loss.Start && record.Date(c.ID) <= loss.End+fenceTime
	})
}

// checkOutcomesSurvive checks that a write which was not lost keeps its outcome. The plans let
// every replica learn of the sale's writes before a loss, so only those under a LostTag are lost.
// A restore with another number of groups keeps no outcome.
func (j *judge) checkOutcomesSurvive(writes []*write) {
	for _, w := range writes {
		for _, c := range w.calls {
			if j.FormerGroups == 0 && w.hasPosition() && c.Sent > w.answer.Done && j.fenced(c) && !j.mayHaveExpired(record.Date(c.ID), c.Done) {
				j.expect("outcomes-survive", c.Detail != "EXPIRED", "EXPIRED for a write that was not lost", w.answer, c)
			}
		}
	}
}

// checkLost judges the calls about a write that committed, and may then have been lost. Nobody may be told
// that it was not applied. It has its effect, once, if its outcome has survived, and otherwise none.
func (j *judge) checkLost(calls []*record.Call) {
	i := slices.IndexFunc(calls, hasResult)
	if i < 0 {
		return
	}
	first, later, want := calls[i], calls[i+1:], "nil"
	if slices.ContainsFunc(later, hasResult) {
		want = "1"
	}
	for _, c := range later {
		untrue := c.Status == record.NotApplied || hasResult(c) && c.Position != first.Position || c.Status == record.Replied && c.Result != want
		j.expect("lost-ids", !untrue, "a lost write was called not applied or kept, or was executed again", first, c)
	}
}
