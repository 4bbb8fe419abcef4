package judge

import (
	"slices"
	"strings"

	"github.com/tallyhoe/verdict/audit/record"
)

// A call of the form Once stands for all the copies that a library sent, and has the answer that its caller got.
// That has no position. The load asks for one under the same ID, and the two answers must agree.

// checkOnce judges what can be judged of such a call alone.
func (j *judge) checkOnce(c *record.Call) {
	j.expect("adapter-id", c.ID != "", "a library's write was answered, and had no ID", c)
	if c.Detail == "UNKNOWN" {
		j.expect("adapter-id", strings.TrimPrefix(c.Result, "UNKNOWN ") == c.ID, "UNKNOWN names another ID than the write's", c)
	}
	if c.Detail == "COPYREFUSED" || c.Detail == "late" {
		// A lost connection ends the lease of its copy. Nothing else may, but for a fault.
		j.expect("once-refusal", c.Attempts > 1 || j.nearFault(c), "a write was refused while nothing was wrong", c)
	}
}

// allowedOnce reports whether the protocol has this kind of answer for ONCE.
func allowedOnce(c *record.Call) bool {
	switch c.Status {
	case record.Replied, record.GaveUp:
		return true
	case record.Error:
		return c.Multi && c.Detail == "EXECABORT" || slices.Contains([]string{"UNKNOWN", "COMMITTED", "COPYREFUSED", "NOTREADY", "EXPIRED"}, c.Detail)
	}
	return isVoid(c)
}

// leavesEarlierCopy reports whether the call's error speaks only of the last of several copies.
func leavesEarlierCopy(c *record.Call) bool {
	return c.Form == record.Once && c.Attempts > 1 && (c.Detail == "COPYREFUSED" || c.Detail == "NOTREADY")
}
