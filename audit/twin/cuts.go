package twin

import (
	"math"
	"slices"
)

// A cut is one tag of a restore. If some states explain it, it was made between from and until.
type cut struct {
	restore     *Restore
	dump        *Call
	explained   bool
	from, until int64
}

type cuts []*cut

func newCuts(restores []*Restore) (all cuts) {
	for _, r := range restores {
		for _, dump := range r.Dumps {
			all = append(all, &cut{restore: r, dump: dump})
		}
	}
	return all
}

func (all cuts) of(tag string) cuts {
	return slices.DeleteFunc(slices.Clone(all), func(c *cut) bool { return c.dump.Tag != tag })
}

// try compares the cut with the twin's state, which began no sooner than from and ended no later than until.
func (c *cut) try(o *oracle, from, until int64) {
	if from > c.restore.Until || until < c.restore.From || o.differs(c.dump, c.dump.Answers[0].Result) != "" {
		return
	}
	if !c.explained {
		c.explained, c.from = true, from
	}
	c.until = until
}

// check checks that each restore has all tags at one instant of its span, and changes no old write's answer but to EXPIRED.
func (all cuts) check(calls []*Call, expect Expect) {
	spans := map[*Restore][2]int64{}
	for _, c := range all {
		r := c.restore
		expect(r.Check, c.explained, "%s was restored to no state between %d and %d: %v", c.dump.Tag, r.From, r.Until, c.dump)
		span, seen := spans[r]
		if !seen {
			span[1] = math.MaxInt64
		}
		if c.explained {
			span = [2]int64{max(span[0], c.from), min(span[1], c.until)}
		}
		spans[r] = span
	}
	byID := map[string]*Call{}
	for _, c := range calls {
		byID[c.ID] = c
	}
	for r, span := range spans {
		expect("archive-instant", span[0] <= span[1], "one tag has a write that was sent at %d, and another lacks one that was answered at %d", span[0], span[1])
		for _, resend := range r.Resends {
			c, a := byID[resend.ID], resend.Answer
			v := c.verdict()
			held := a.Status == expired || a.Status == notApplied
			if v != nil {
				same := a.Status == committed && a.Position == v.Position && text(a.Result) == text(v.Result)
				held = same && c.Sent <= r.Until || a.Status == expired && (v.Done >= r.From || r.Regrouped)
			}
			expect("archive-ids", held, "after a restore to %d, the answer is %+v: %v", r.Until, a, c)
		}
	}
}
