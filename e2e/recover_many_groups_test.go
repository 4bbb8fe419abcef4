package e2e

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/placement"
	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/server"
)

// recover makes one call for each group, all at once, and the peer port's guest limiter holds 512.
func TestRecoverOfManyGroupsIsNotCutOffByTheGuestLimit(t *testing.T) {
	mark.Large(t)
	o := operate(t, local.Config{Secure: true, Nodes: 3, Groups: 1024, Grace: time.Second, ElectionTimeout: time.Second})
	o.cutPower(o.Nodes()[:2]...)
	time.Sleep(5 * time.Second)
	out, err := o.Run(bounded(t), "recover", "--yes", "--json")
	failed, reason := 0, ""
	for line := range bytes.Lines(out) {
		var r server.Recovery
		if json.Unmarshal(line, &r) == nil && r.Outcome != "recovered" {
			failed, reason = failed+1, r.Reason
		}
	}
	if failed > 0 {
		t.Fatalf("%d groups failed, the last with %q", failed, reason)
	}
	must(t, err)
}

func TestRecoverReachesEveryGroupOfTheLargestCluster(t *testing.T) {
	mark.Large(t)
	o := operate(t, local.Config{Groups: placement.MaxGroups, ElectionTimeout: 2 * time.Second})
	local.Kill(o.Nodes()...)
	for _, n := range o.Nodes()[:2] {
		must(t, n.Start())
	}
	eventually(t, "both nodes are up", func() bool {
		out, _ := o.Run(bounded(t), "status", "--json")
		return len(out) > 0 && !slices.ContainsFunc(o.status().Nodes[:2], func(n server.NodeStatus) bool { return !n.Up })
	})

	out, _ := o.Run(bounded(t), "recover", "--yes", "--json")
	all := jsonLines[server.Recovery](t, out)
	same(t, len(all), placement.MaxGroups+1)
	if failed := slices.DeleteFunc(all, func(r server.Recovery) bool { return r.Outcome == "recovered" }); len(failed) > 0 {
		t.Errorf("%d groups were not recovered; the first because of %s", len(failed), failed[0].Reason)
	}
}

// Each group is retired on two nodes, and bootstrapped on five.
func TestRecoverAcceptsLossInEveryGroupOfTheLargestCluster(t *testing.T) {
	mark.Large(t)
	o := operate(t, local.Config{Nodes: 5, Groups: placement.MaxGroups, ElectionTimeout: time.Second})
	o.setPlacementApart()
	o.loseDataGroups(o.Nodes()[2:5]...)
	out, err := o.Run(bounded(t), "recover", "--yes", "--accept-data-loss", o.gone(), "--json")
	all := jsonLines[server.Recovery](t, out)
	if failed := slices.DeleteFunc(all, func(r server.Recovery) bool { return r.Outcome == "recovered" }); len(failed) > 0 {
		t.Fatalf("%d groups were not recovered; the first because of %s", len(failed), failed[0].Reason)
	}
	must(t, err)
}
