package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/server"
)

// awaitLeaderships waits until the nodes, in order, lead so many groups.
func (o operator) awaitLeaderships(what string, counts ...int) {
	o.t.Helper()
	eventually(o.t, what, func() bool {
		return slices.EqualFunc(o.status().Nodes, counts, func(n server.NodeStatus, count int) bool { return n.Leaders == count })
	})
}

func TestLeadersGoToThePreferredZoneAndReturnAfterItsOutage(t *testing.T) {
	o := operate(t, local.Config{Nodes: 3, Groups: 6, Zones: []string{"a", "b", "c"}})
	writes := o.tally()
	o.refuses(`no node is in zone "d"`, "prefer", "d")
	o.refuses("either a zone or --undo", "prefer")
	o.run("prefer", "b")
	o.awaitLeaderships("zone b leads every group", 0, 6, 0)
	if said := string(o.statusText()); !strings.Contains(said, `Zone "b" is preferred`) {
		t.Errorf("status says:\n%s", said)
	}

	o.Node("n2").Kill()
	eventually(t, "the other zones share the groups", func() bool { // under load, the balancer leaves four against two
		nodes := o.status().Nodes
		return nodes[0].Leaders+nodes[2].Leaders == 6 && min(nodes[0].Leaders, nodes[2].Leaders) >= 2
	})
	writes.advance()
	func() {
		writes.pause.Lock()
		defer writes.pause.Unlock()
		o.awaitLeaderships("they share them evenly when idle", 3, 0, 3)
	}()
	must(t, o.Node("n2").Start())
	o.awaitLeaderships("zone b leads every group again", 0, 6, 0)

	o.run("prefer", "--undo")
	o.awaitLeaderships("all zones share the groups", 2, 2, 2)
	writes.advance()
}
