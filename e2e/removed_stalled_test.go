package e2e

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/lab/mark"
)

func TestARemovedNodeStopsThoughItsDiskHasStalled(t *testing.T) {
	mark.Large(t)
	if !local.CanSlowDisks() {
		t.Skip("this machine cannot slow disks")
	}
	t.Parallel()
	o := operate(t, local.Config{Nodes: 4, Groups: 2, Replicas: 3, SlowDisks: true})
	n := o.Node("n4")
	o.run("drain", n.Name)
	defer n.SlowDisk(time.Hour)()
	o.run("remove", n.Name)
	eventually(t, "it has exited as a removed node", n.Removed)
}
