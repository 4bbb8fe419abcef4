package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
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

	var release func()
	recovered := make(chan error, 1)
	saved := func() bool {
		return !slices.ContainsFunc(others, func(n *local.Node) bool { return savedMap(n).Groups[0].Generation == 0 })
	}
	// If the placement group writes during recover's survey, the slow disk counts as stalled, and recover rightly refuses.
	eventually(t, "the others have saved the map", func() bool {
		const syncTime = 2 * time.Second
		release = source.SlowDisk(syncTime)
		wait := o.inBackground("recover", "--yes", "--accept-data-loss", "--group", "0", "--addr", source.Addr)
		go func() { _, err := wait(); recovered <- err }()
		eventually(t, "recover has changed the map, or ended", func() bool { return saved() || len(recovered) > 0 })
		if saved() {
			return true
		}
		if err := <-recovered; !strings.Contains(fmt.Sprint(err), "failed or stalled") {
			t.Fatal("recover has ended:", err)
		}
		release()
		time.Sleep(syncTime) // in which the last slow sync ends
		return false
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
	<-recovered
	o.finishRecovery()
	same(t, dial(t, others[0].Addr).served("GET", "seat"), "free")
}
