package e2e

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestSleepingGroupsExpireHoldsFailOverAndCatchUp(t *testing.T) {
	t.Parallel()
	const groups, hold = 66, 1500 * time.Millisecond
	o := operate(t, local.Config{Nodes: 3, Replicas: 3, Groups: groups})
	eventually(t, "groups sleep on every node that leads", func() bool { // a node that is short of processor time may lead none
		leaders := map[string]bool{}
		for _, g := range o.awaitLeaders().Groups {
			leaders[g.Leader] = true
		}
		return !slices.ContainsFunc(o.Nodes(), func(n *local.Node) bool {
			return leaders[n.Name] && !strings.Contains(scrape(t, n), `"sleep.tick"`)
		})
	})
	c, began := dial(t, o.Node("n1").Addr), time.Now()
	c.commit(newID(), "SET", "held", "ann", "PX", hold.Milliseconds())
	eventually(t, "the hold ends", func() bool { return c.served("GET", "held") == nil })
	if took := time.Since(began); took < hold {
		t.Errorf("the hold ended after %v", took)
	}

	paused, others := roles(t, o.Cluster, "held")
	c = dial(t, others[0].Addr)
	paused.Pause()
	for g := range cluster.GroupID(groups) {
		c.commit(newID(), "SET", keyIn(o.Cluster, g), "sold")
	}
	paused.Resume()
	c = dial(t, paused.Addr)
	for g := range cluster.GroupID(groups) {
		same(t, c.served("GET", keyIn(o.Cluster, g)), "sold")
	}
	must(t, o.WaitReady(bounded(t)))
}
