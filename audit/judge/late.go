package judge

import (
	"slices"
	"time"

	"github.com/tallyhoe/verdict/audit/record"
)

// lateWrite is how long after a hang-up a plain write may still enter the log, by docs/protocol.md:
// 400 ms to tell it from a client that has closed only its sending half, 400 ms of lease, and some round trips.
const lateWrite = time.Second

// checkLateWrites checks that no plain write of a lost connection is in the log behind a write that was sent long after the loss.
func (j *judge) checkLateWrites(writes, order []*write) {
	for _, w := range writes {
		c := w.request()
		if c.Form != record.Plain || c.Status != record.GaveUp && c.Status != record.Closed || j.impaired(c.Node, c.Sent, c.Done+lateWrite, record.Hidden) {
			continue
		}
		next := slices.IndexFunc(order, func(other *write) bool {
			sent := other.calls[0].Sent
			return sent-c.Done > lateWrite && sent-c.Done-j.stoodStill(c.Done, sent) > lateWrite
		})
		if next >= 0 {
			j.expect("late-writes", !slices.Contains(order[next:], w), "a plain write entered the log long after its connection had ended", c, order[next].calls[0])
		}
	}
}
