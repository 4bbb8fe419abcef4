package health

import (
	"testing"
	"time"
)

func TestANodeThatWarnsOfPausesIsWaitedForUntilTheWarningEnds(t *testing.T) {
	for _, c := range []struct {
		name        string
		warner      int
		before      time.Duration // from the warning to the freeze
		least, most time.Duration // from the freeze until a majority suspects it
	}{
		{"at once", 0, ms, 100 * ms, 115 * ms},
		{"after the warning has ended", 0, 210 * ms, 0, 30 * ms},
		{"another node has warned", 2, ms, 0, 30 * ms},
	} {
		m := newMesh()
		m.echoing = true
		m.run(time.Second)
		m.monitors[nodes[c.warner]].WarnOfPauses()
		m.run(c.before)
		m.stall(nodes[0], never)
		if took := m.until(time.Second, m.agreed); took < c.least || took > c.most {
			t.Errorf("%s: the frozen node is agreed on after %v", c.name, took)
		}
	}
}

func TestAWarningIsRenewedButNotRepeatedInEveryTurn(t *testing.T) {
	sent := func(warn bool) int {
		m := newMesh()
		m.echoing = true
		m.until(time.Second, func() bool {
			if warn {
				m.monitors[1].WarnOfPauses()
			}
			return false
		})
		return m.sent
	}
	if warnings := (sent(true) - sent(false)) / (len(nodes) - 1); warnings != 20 {
		t.Errorf("%d warnings in a second", warnings)
	}
}
