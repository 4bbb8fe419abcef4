package e2e

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// A timedHold is a key with a long time to live, whose age is compared with the true time.
type timedHold struct {
	t              *testing.T
	sent, answered time.Time
}

const timedHoldTTL = time.Hour

func takeTimedHold(t *testing.T, c *local.Cluster) timedHold {
	sent := time.Now()
	dial(t, c.Running()[0].Addr).commit(newID(), "SET", "held", "ann", "PX", timedHoldTTL.Milliseconds())
	return timedHold{t, sent, time.Now()}
}

// expectAge expects the hold to have aged by the true time, less one from least to most that nobody witnessed.
func (h timedHold) expectAge(c *local.Cluster, after string, least, most time.Duration) {
	h.t.Helper()
	const rounding, allowed = 2 * time.Millisecond, 2 * time.Second
	must(h.t, c.WaitReady(bounded(h.t)))
	conn, asked := dial(h.t, c.Running()[0].Addr), time.Now()
	age := timedHoldTTL - time.Duration(conn.served("PTTL", "held").(int64))*time.Millisecond
	passed := time.Since(h.sent)
	h.t.Logf("after %s, the hold has aged by %v in %v", after, age, passed)
	if age > passed-least+rounding || age < asked.Sub(h.answered)-most-allowed {
		h.t.Errorf("that is wrong, since %v to %v had no witness", least, most)
	}
}

// restartAllAfter kills every process, and starts it again after an outage.
func restartAllAfter(t *testing.T, c *local.Cluster, outage time.Duration) {
	local.Kill(c.Nodes()...)
	time.Sleep(outage)
	for _, n := range c.Nodes() {
		must(t, n.Start())
	}
}

// holdOutage is longer than a hold may be late.
const holdOutage = 2500 * time.Millisecond
