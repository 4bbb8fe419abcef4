package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/server"
)

// startUnableToRead starts n, whose snapshot of group 0 gives EIO during that start alone.
func (o operator) startUnableToRead(n *local.Node) {
	paths, _ := filepath.Glob(filepath.Join(n.Data, "snapshots", "0-*.snap"))
	kept := filepath.Join(n.Data, "kept")
	must(o.t, os.Rename(paths[0], kept))
	must(o.t, os.Symlink("/proc/self/mem", paths[0])) // nothing is mapped at its start
	must(o.t, n.Start())
	o.awaitListening(n)
	if !strings.Contains(n.Tail(1000), "snapshot cannot be read") {
		o.t.Skip("this machine cannot fail a read")
	}
	must(o.t, os.Rename(kept, paths[0]))
}

// Four of five nodes could not read their snapshots, and the operator accepts the loss. No node is missing, so
// none is to be emptied. The four restart while the fifth is still writing, and can read their files again.
func TestReplicasThatWereSetAsideDoNotReviveAGroupThatIsRecovered(t *testing.T) {
	mark.Large(t)
	if !local.CanSlowDisks() {
		t.Skip("this machine cannot slow disks")
	}
	t.Parallel()
	o := operate(t, local.Config{Nodes: 5, Groups: 1, Grace: time.Second, SlowDisks: true})
	source, others := o.Nodes()[0], o.Nodes()[1:]
	dial(t, source.Addr).expect("OK", "SET", "seat", "free")
	o.awaitSettled()
	dial(t, source.Addr).expect("free", "GET", "seat")
	local.Kill(others...)
	for _, n := range others {
		o.startUnableToRead(n)
	}
	o.await("only group 0 has no leader", func(g server.GroupStatus) bool { return (g.ID == 0) == (g.Leader == "") })
	o.refuses("a restart may bring back: n2, n3, n4, n5", "recover", "--group", "0")

	release := source.SlowDisk(2 * time.Second)
	recovered := o.inBackground("recover", "--yes", "--accept-data-loss", "--group", "0", "--addr", source.Addr)
	eventually(t, "the source writes its replica", func() bool {
		drafts, _ := filepath.Glob(filepath.Join(source.Data, "snapshots", "*.tmp"))
		return len(drafts) > 0
	})
	source.Pause()
	release()
	for _, n := range others {
		must(t, n.Restart())
	}
	o.awaitListening(others...)
	o.checkOldGroupStaysDown(others[0])

	source.Resume()
	recovered()
	same(t, dial(t, others[0].Addr).served("GET", "seat"), "free")
}
