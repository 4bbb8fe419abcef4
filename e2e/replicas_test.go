package e2e

import (
	"strconv"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

func TestEveryGroupGrowsAndShrinksWhileItServes(t *testing.T) {
	t.Parallel()
	o := operate(t, local.Config{Zones: []string{"a", "b", "c"}})
	ty := o.tally()
	resize := func(replicas int) {
		t.Helper()
		o.run("config", "set", "replicas", strconv.Itoa(replicas))
		s := o.status()
		for _, g := range append(s.Groups, s.Placement) {
			zones := map[string]bool{}
			for _, name := range g.Voters {
				zones[o.Node(name).Zone] = true
			}
			if len(g.Voters) != replicas || len(g.Learners) > 0 || len(zones) != 3 {
				t.Fatalf("with %d replicas, a group is %+v", replicas, g)
			}
		}
		o.says(`"replicas":`+strconv.Itoa(replicas), "config", "--json")
	}
	o.refuses("add a node first", "config", "set", "replicas", "5")
	o.refuses("from 3 to", "config", "set", "replicas", "1")
	o.refuses("whole number", "config", "set", "replicas", "five")
	o.add()
	o.add()
	resize(5)

	lost := o.Nodes()[:2] // a majority of the founders
	local.Kill(lost...)
	ty.advance()
	for _, n := range lost {
		must(t, n.Start())
	}
	must(t, o.WaitReady(bounded(t)))
	o.awaitSettled()
	resize(3)
	ty.advance()
}

func TestAClusterOfOneReplicaDoesNotGrow(t *testing.T) {
	t.Parallel()
	operate(t, local.Config{Replicas: 1}).refuses("restore it with --replicas", "config", "set", "replicas", "3")
}
