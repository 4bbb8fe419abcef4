package server

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// checkNodesCanDateWrites fails if an ID above the fence of a group that was reopened at that time is still too far ahead.
func (r *rig) checkNodesCanDateWrites(reopened int64) {
	now := time.Now()
	timeout := ask[*cluster.Map](r, 0, "map", nil).Settings.ElectionTimeout
	if early := kv.Fence(reopened) - now.Add(outcome.MaxLead-timeout).UnixMilli(); early > 0 {
		r.t.Errorf("the command has returned %d ms before a write without REQ can work", early)
	}
}

func TestARestoreReturnsOnceWritesWithoutIDsWork(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	c := r.sendBackup()
	r.must(r.admin(0, "restore-found", c))
	r.checkNodesCanDateWrites(c.Restored)
}

func TestALossyRecoveryReturnsOnceWritesWithoutIDsWork(t *testing.T) {
	t.Parallel()
	r := lostGroup(t)
	r.must(r.admin(0, "recover", acceptingLoss(r.silentAt(0)...)))
	var floor int64
	for _, i := range []int{0, 3} {
		for _, own := range ask[report](r, i, "report", nil).Replicas {
			floor = max(floor, own.Floor)
		}
	}
	r.checkNodesCanDateWrites(floor - kv.Fence(0))
}
