package judge

import (
	"slices"

	"github.com/tallyhoe/verdict/audit/record"
)

// checkCancelCause checks that a cancelled write had a cause by the time of the first answer that said so.
func (j *judge) checkCancelCause(w *write) {
	var first *record.Call
	for _, c := range w.calls {
		if c.Detail == "cancelled" && (first == nil || c.Done < first.Done) {
			first = c
		}
	}
	if first != nil {
		caused := slices.ContainsFunc(w.calls, func(c *record.Call) bool { return c.Sent <= first.Done && j.mayCancel(c, first.Done) })
		j.expect("cancel-cause", caused, "a write was cancelled while nothing was wrong", w.calls...)
	}
}

// mayCancel reports whether c can have made its ID void by until. A node does that by itself only after an election, or in a fault.
func (j *judge) mayCancel(c *record.Call, until record.Time) bool {
	if !isAttempt(c) {
		return c.Form == record.Cancel
	}
	if !leftOpen(c) {
		until = min(until, c.Done)
	}
	elected := slices.ContainsFunc(j.elections[j.GroupOf(c)], func(e record.Election) bool { return c.Sent-recoveryTime <= e.At && e.At <= until })
	faulty := slices.ContainsFunc(j.Faults, func(f record.Fault) bool { return c.Sent-recoveryTime <= f.End && f.Start <= until })
	return elected || faulty || j.ranOutOfTime(c, until)
}

// ranOutOfTime reports whether, by until, the Go client or a proxy was due to cancel c: two
// election timeouts before its own timeout, or after half of that if this is later.
func (j *judge) ranOutOfTime(c *record.Call, until record.Time) bool {
	timeout := c.Timeout
	if c.Default {
		timeout = goTimeout
	} else if slices.Contains(j.Proxies, c.Node) {
		timeout = proxyTimeout
	}
	return timeout != 0 && until-c.Sent >= max(timeout-2*j.ElectionTimeout, timeout/2)
}
