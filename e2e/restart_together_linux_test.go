package e2e

import (
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// Their sync marks fit, but so would those of two folders whose copies have served with the missing nodes.
func TestRecoverHelpsAfterTwoProcessesOfABareMajorityRestartTogether(t *testing.T) {
	t.Parallel()
	withBareMajority(t, func(o operator, writes *writers, kept, gone []*local.Node) {
		o.run("pause")
		local.Kill(gone...)
		o.awaitLeaders()
		writes.advance()
		local.KillProcesses(kept[:2]...)
		for _, n := range kept[:2] {
			must(o.t, n.Start())
		}
		o.awaitListening(kept...)
		eventually(o.t, "status fails", func() bool { _, err := o.inBackground("status")(); return err != nil })
		o.recoverWithoutLoss(kept[:2])
	})
}

func TestRecoverHelpsAfterOneMachineOfABareMajorityReboots(t *testing.T) {
	t.Parallel()
	withBareMajority(t, func(o operator, writes *writers, kept, gone []*local.Node) {
		o.run("pause")
		local.Kill(gone...)
		o.awaitLeaders()
		writes.advance()
		local.Kill(kept[0])
		must(o.t, kept[0].Start())
		o.awaitListening(kept...)
		eventually(o.t, "status fails, and names the remedy", func() bool {
			said, err := o.inBackground("status")()
			return err != nil && strings.Contains(string(said), "verdict recover")
		})
		o.recoverWithoutLoss(kept[:1])
	})
}
