package e2e

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/server"
)

// The placement group stays down, so the source is the only replica of the new history when it is lost.
func TestTheOtherSurvivorStillHasTheGroupIfTheSourceOfARecoveryIsLost(t *testing.T) {
	mark.Large(t)
	t.Parallel()
	o := operate(t, local.Config{Nodes: 5, Groups: 1, Grace: time.Second})
	dial(t, o.Node("n1").Addr).expect("OK", "SET", "seat", "ann")
	for _, n := range o.Nodes() {
		dial(t, n.Addr).expect("ann", "GET", "seat")
	}
	o.awaitSettled()
	local.Kill(o.Nodes()[2:]...)
	o.await("no group has a leader", func(g server.GroupStatus) bool { return g.Leader == "" })
	out, err := o.Run(bounded(t), "recover", "--yes", "--accept-data-loss", o.gone(), "--group", "0", "--json")
	must(t, err)
	source, other := o.Node(jsonLines[server.Recovery](t, out)[0].Node), o.Node("n1")
	if source == other {
		other = o.Node("n2")
	}
	must(t, other.Restart()) // it then asks for news
	eventually(t, "the other replica is destroyed", func() bool { return strings.Contains(other.Tail(1000), "which is now destroyed") })
	source.Kill()
	must(t, other.Restart())
	o.awaitListening(other)

	again := []string{"--yes", "--accept-data-loss", o.gone(), "--group", "0", "--addr", other.Addr}
	if _, err := o.Run(bounded(t), "recover", again...); err == nil {
		t.Fatal("a second history was begun, though the source may only be silent")
	}
	_, err = o.Run(bounded(t), "recover", append(again, "--abandon", source.Name)...)
	must(t, err)
	same(t, dial(t, other.Addr).served("GET", "seat"), "ann")
	eventually(t, "the spare is removed", func() bool {
		spares, _ := filepath.Glob(filepath.Join(other.Data, "snapshots", "*.spare"))
		return len(spares) == 0
	})
}
