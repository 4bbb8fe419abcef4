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

// Four of five voters could not read their snapshots, so they cannot retire their replicas. A restart brings those back.
func TestNoLossIsAcceptedWhileAReplicaIsSetAside(t *testing.T) {
	mark.Large(t)
	t.Parallel()
	o := operate(t, local.Config{Nodes: 5, Groups: 1, Grace: time.Second})
	others := o.Nodes()[1:]
	o.sellEverywhere("seat")
	o.setPlacementApart()
	local.Kill(others...)
	for _, n := range others {
		o.startUnableToRead(n)
	}
	o.await("only group 0 has no leader", func(g server.GroupStatus) bool { return (g.ID == 0) == (g.Leader == "") })
	o.refuses("a restart may bring back: n2, n3, n4, n5", "recover", "--group", "0")
	if out, err := o.Run(bounded(t), "recover", "--yes", "--accept-data-loss"); err == nil || !strings.Contains(string(out), "could not read the group's files") {
		t.Fatalf("it says %s (%v)", out, err)
	}

	local.Kill(others...)
	o.bringBack(others...)
	same(t, dial(t, others[0].Addr).served("GET", "seat"), "ann")
	same(t, len(retiredFiles(o.Nodes()...)), 0)
}
