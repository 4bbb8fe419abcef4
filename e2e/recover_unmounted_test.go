package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/server"
)

// Four of five nodes run without their logs' volume, and the operator accepts the loss. No node is missing,
// so none is to be emptied. The four restart with their logs while the fifth is still writing.
func TestLogsThatAreMountedAgainDoNotReviveAGroupThatIsRecovered(t *testing.T) {
	mark.Large(t)
	if !local.CanSlowDisks() {
		t.Skip("this machine cannot slow disks")
	}
	t.Parallel()
	o := operate(t, local.Config{Nodes: 5, Groups: 1, Grace: time.Second, SlowDisks: true})
	source, others := o.Nodes()[0], o.Nodes()[1:]
	dial(t, source.Addr).store("seat", "free")
	o.setPlacementApart()
	dial(t, source.Addr).expect("free", "GET", "seat")
	local.Kill(others...)
	for _, n := range others {
		must(t, os.Rename(filepath.Join(n.Data, "log"), filepath.Join(n.Data, "away")))
		must(t, n.Start())
	}
	o.awaitListening(others...)
	o.await("all nodes answer, and group 0 has no leader", func(g server.GroupStatus) bool { return (g.Leader == "") == (g.ID == 0) && len(g.Down) == 0 })

	release := source.SlowDisk(2 * time.Second)
	recovered := o.inBackground("recover", "--yes", "--accept-data-loss", "--group", "0", "--addr", source.Addr)
	eventually(t, "the others have saved the map", func() bool {
		return !slices.ContainsFunc(others, func(n *local.Node) bool { return savedMap(n).Groups[0].Generation == 0 })
	})
	source.Pause()
	release()
	local.Kill(others...)
	for _, n := range others {
		must(t, os.RemoveAll(filepath.Join(n.Data, "log")))
		must(t, os.Rename(filepath.Join(n.Data, "away"), filepath.Join(n.Data, "log")))
		must(t, n.Start())
	}
	o.awaitListening(others...)
	o.checkOldGroupStaysDown(others[0])

	source.Resume()
	recovered()
	o.finishRecovery()
	same(t, dial(t, others[0].Addr).served("GET", "seat"), "free")
}
