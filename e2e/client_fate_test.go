package e2e

import (
	"testing"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

// Each asker has been idle since an earlier term. The leader dies just after it has acknowledged the write.
func TestFateWithoutATermSeesEveryAcknowledgedWrite(t *testing.T) {
	heavy(t)
	const rounds = 20
	c := startCluster(t, local.Config{Nodes: 5, Groups: 1})
	writer := dialClient(t, c, client.Options{})
	var askers []*client.Client
	for range rounds {
		askers = append(askers, dialClient(t, c, client.Options{}))
	}
	for _, asker := range askers {
		leader, _ := roles(t, c, "seat")
		o := writer.Set(bounded(t), "seat", "ann", 0)
		leader.Kill()
		if fate := asker.Fate(bounded(t), "seat", o.ID, 0); fate.Status != o.Status {
			t.Errorf("the write was %v, and then its fate is %v", o, fate)
		}
		must(t, leader.Start())
		must(t, c.WaitReady(bounded(t)))
	}
}
