package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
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

func TestWithVouchAfterABareMajorityComesBackFromAPowerCutByItself(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{Nodes: 5, Groups: 2, Grace: time.Second, ServeFlags: []string{"--vouch-after", "1s"}})
	id, key := newID(), keyIn(o.Cluster, 1)
	dial(t, o.Node("n5").Addr).commit(id, "INCR", key)
	o.cutPower(o.Nodes()[:3]...)
	for _, n := range o.Nodes()[:3] {
		must(t, n.WaitReady(bounded(t)))
	}
	c := dial(t, o.Node("n1").Addr)
	c.commit(id, "INCR", key)
	same(t, c.served("GET", key), "1")
	o.checkNewIDsCommit()
}

func TestWithVouchAfterAPowerCutUnderLoadLosesNoWrite(t *testing.T) {
	mark.Large(t)
	o := operate(t, local.Config{Nodes: 5, Groups: 16, Grace: time.Second, ServeFlags: []string{"--vouch-after", "1s"}})
	writes := o.startWriters()
	writes.advance()
	o.cutPower(o.Nodes()[:3]...)
	for _, n := range o.Nodes()[:3] {
		must(t, n.WaitReady(bounded(t)))
	}
	writes.check(o.Node("n1").Addr)
	o.checkNewIDsCommit()
}
