package e2e

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
)

// One of two voters has lost its disk, and is slow to catch up. The group mends itself if it is left alone.
func TestRecoverAcceptsNoLossInAGroupThatNeedOnlyWait(t *testing.T) {
	mark.Large(t)
	if !local.CanSlowDisks() {
		t.Skip("this machine cannot slow disks")
	}
	t.Parallel()
	o := operate(t, local.Config{Nodes: 2, Groups: 1, Grace: time.Second, SlowDisks: true})
	n1, n2 := o.Node("n1"), o.Node("n2")
	dial(t, n1.Addr).store("seat", "ann")
	n2.Kill()
	must(t, os.RemoveAll(n2.Data+"/log")) // it still says whose it is, or else the node would not be admitted
	must(t, os.RemoveAll(n2.Data+"/snapshots"))
	n1.Pause()
	must(t, n2.Start())
	must(t, n2.WaitUp(bounded(t)))
	release := n2.SlowDisk(time.Second)
	defer release()
	n1.Resume()
	eventually(t, "the group waits for n2", func() bool {
		outages := o.status().Outages
		return len(outages) > 0 && outages[0].Remedy == placement.Wait && strings.Contains(outages[0].Why, "empty")
	})

	out, err := o.Run(bounded(t), "recover", "--yes", "--accept-data-loss", "--group", "0")
	if strings.Contains(n1.Tail(1000), "a recovery that accepts loss has begun") {
		t.Errorf("the group was started again from one replica: %s (%v)", out, err)
	}
	release()
	same(t, dial(t, n1.Addr).served("GET", "seat"), "ann")
}

// With a node fewer, the same command returns within seconds.
func TestRecoverDoesNotSitOutALongGrace(t *testing.T) {
	mark.Large(t)
	t.Parallel()
	o := operate(t, local.Config{Nodes: 5, Groups: 1, Grace: time.Hour})
	dial(t, o.Node("n1").Addr).store("seat", "ann")
	o.cutPower(o.Nodes()[:4]...)

	o.run("recover", "--yes", "--timeout", "1m")
	same(t, dial(t, o.Node("n1").Addr).served("GET", "seat"), "ann")
}
