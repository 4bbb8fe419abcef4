package relay

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/lease"
)

type leasingGroup struct{ slowGroup }

func (*leasingGroup) LeaseLeft(lease.Lease, cluster.GroupID) time.Duration { return lease.Bound }

func TestASlowClusterLengthensNoLeaseOfAWriteWithOnce(t *testing.T) {
	marked := mark.OpenBug(t, "J215", "its node is told of a lease")
	up := &Relay{Upstream: &leasingGroup{slowGroup{now: time.Minute}}, Timeout: 2500 * time.Millisecond}
	up.rounds.note(time.Minute-time.Second, time.Minute)
	if left := (&Batch{up: up, named: true}).Left(); left > lease.Bound {
		marked.Errorf("its node is told of a lease of %v", left)
	}
}
