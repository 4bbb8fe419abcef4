package e2e

import (
	"os"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// One of the three disks that return is an old copy, and the other two can prove it,
// though in one group only. The operator replaces a missing node.
func TestReplacingAMissingNodeDoesNotLetAnOldDiskCount(t *testing.T) {
	for name, groups := range map[string]int{"proved in its group": 1, "proved in another": 8} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			replaceBesideAnOldDisk(t, operate(t, local.Config{Nodes: 5, Groups: groups, Grace: time.Second}))
		})
	}
}

func replaceBesideAnOldDisk(t *testing.T, o operator) {
	n1, n2, n3, n4 := o.Node("n1"), o.Node("n2"), o.Node("n3"), o.Node("n4")
	count, seat := keyIn(o.Cluster, 0), "{"+keyIn(o.Cluster, cluster.GroupID(o.Config().Groups-1))+"}seat"
	older := t.TempDir() + "/n3"
	n3.Kill()
	must(t, os.CopyFS(older, os.DirFS(n3.Data)))
	must(t, n3.Start())
	o.awaitListening(n3)
	o.awaitSettled()
	o.writeUntilAcksAreSaved(n3, count)
	local.Kill(n1, n2)
	o.awaitLeaders()
	dial(t, n3.Addr).commit(newID(), "SET", seat, "ann")

	local.Kill(o.Nodes()...)
	must(t, n3.Wipe())
	must(t, os.Rename(older, n3.Data))
	o.cutPower(n1, n2, n3)
	t.Logf("%+v", o.status().Outages)
	must(t, n4.Wipe())
	must(t, n4.Start())
	c := dial(t, n1.Addr)
	for began := time.Now(); time.Since(began) < 5*o.Config().Grace; {
		if c.do("GET", seat) == nil {
			t.Fatal("the committed write is lost, though n5 still has it")
		}
	}
	must(t, o.Node("n5").Start())
	o.awaitLeaders()
	same(t, c.served("GET", seat), "ann")
}
