package server

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// recoverAt accepts loss at node i, and tells t of each data group that starts again from one replica.
func (r *rig) recoverAt(t mark.Test, i int) {
	recoveries, err := operate[[]Recovery](r, i, "recover", acceptingLoss(r.silentAt(i)...))
	r.must(err)
	for _, x := range recoveries {
		if x.Outcome == "recovered" && !x.Lossless && x.Group != cluster.PlacementGroup {
			t.Errorf("it has accepted loss in group %d, though most of its voters run with their disks", x.Group)
		}
	}
}

// The groups serve on nodes that n2 has never heard of. It comes back at a new address, so they cannot call it.
func TestNoLossIsAcceptedAtANodeThatIsCutOffWithAnOldMap(t *testing.T) {
	t.Parallel()
	bug := mark.OpenBug(t, "M80", `it has accepted loss`)
	r, _ := leftBehind(t)
	r.moveNode(2)
	r.start(2)
	r.awaitMember(2)
	r.recoverAt(bug, 2)
}

func TestNoLossIsAcceptedIfAllNodesHaveMovedAndJoinIsOld(t *testing.T) {
	t.Parallel()
	bug := mark.OpenBug(t, "M80", `it has accepted loss`)
	r := newRig(t, 3)
	r.must(r.init(0))
	r.awaitReady(0, 1, 2)
	for i, stop := range r.stops {
		stop()
		r.moveNode(i)
	}
	for i := range r.cfgs {
		r.start(i)
	}
	r.awaitMember(0)
	r.recoverAt(bug, 0)
}
