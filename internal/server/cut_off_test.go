package server

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A node that no message reaches cannot tell its peers from dead ones. These tests show what holds even so.

// expectNoLossUnlessNamed checks that node i takes no lossy step while the operator names no node as gone.
func (r *rig) expectNoLossUnlessNamed(i int) {
	recoveries, _ := operate[[]Recovery](r, i, "recover", acceptingLoss())
	for _, x := range recoveries {
		if x.Outcome != "failed" {
			r.t.Fatalf("most voters run with their disks, but it has done %+v", x)
		}
	}
	if err := r.admin(i, "salvage", SalvageRequest{}); err == nil || !strings.Contains(err.Error(), "does not name them") {
		r.t.Fatalf("the salvage says %v", err)
	}
}

func (r *rig) gateway(i int) *client.Client {
	c, err := client.Dial(r.ctx, []string{r.cfgs[i].Addr}, client.Options{Timeout: time.Minute, Patient: true})
	r.must(err)
	r.t.Cleanup(func() { c.Close() })
	return c
}

// sell counts one more seat as sold through node i, and checks the sum.
func (r *rig) sell(i int, sum int64) {
	if o := r.gateway(i).Incr(r.ctx, "sold", 1); o.Status != client.Committed || o.Result.N != sum {
		r.t.Fatalf("sale %d: got %v", sum, o)
	}
}

// The groups serve on nodes that n2 has never heard of. It comes back at a new address, so they cannot call it.
// The nodes that it knows really are gone, so a salvage there cannot be refused.
func TestANodeThatIsCutOffWithAnOldMapCostsTheOthersNoWrite(t *testing.T) {
	t.Parallel()
	r, _ := leftBehind(t)
	r.sell(3, 1)
	r.moveNode(2)
	r.start(2)
	r.awaitMember(2)
	r.expectNoLossUnlessNamed(2)
	r.must(r.admin(2, "salvage", SalvageRequest{Gone: []string{"n0", "n1"}}))

	r.cfgs[2].Join = []string{r.cfgs[3].Peer}
	r.restart(2)
	r.awaitMember(2)
	r.until(func() bool { return len(ask[*cluster.Map](r, 2, "map", nil).Nodes) == 6 })
	r.sell(3, 2)
}

func TestNoLossIsAcceptedIfAllNodesHaveMovedAndJoinIsOld(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	r.must(r.init(0))
	r.awaitReady(0, 1, 2)
	r.sell(1, 1)
	for i, stop := range r.stops {
		stop()
		r.moveNode(i)
	}
	for i := range r.cfgs {
		r.start(i)
	}
	r.awaitMember(0)
	r.expectNoLossUnlessNamed(0)

	for i := range r.cfgs {
		r.cfgs[i].Join = r.initRequest().Nodes
	}
	r.restart(0, 1, 2)
	r.awaitReady(0, 1, 2)
	r.sell(0, 2)
}
