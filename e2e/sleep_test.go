package e2e

import (
	"io"
	"net/http"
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
	for _, n := range o.Nodes() {
		eventually(t, "a group sleeps on "+n.Name, func() bool {
			reply, err := http.Get("http://" + n.Admin + "/metrics")
			must(t, err)
			defer reply.Body.Close()
			text, _ := io.ReadAll(reply.Body)
			return strings.Contains(string(text), `"sleep.tick"`)
		})
	}
	c, began := dial(t, o.Node("n1").Addr), time.Now()
	c.commit(newID(), "SET", "held", "ann", "PX", hold.Milliseconds())
	eventually(t, "the hold ends", func() bool { return c.served("GET", "held") == nil })
	if took := time.Since(began); took < hold {
		t.Errorf("the hold ended after %v", took)
	}

	paused := o.Node("n2")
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
