package relay

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/lease"
	"github.com/tallyhoe/verdict/internal/model/outcome"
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

// staleDates are an hour ahead until they are forgotten.
type staleDates struct{ forgotten bool }

func (*staleDates) Known(cluster.GroupID) bool                           { return true }
func (*staleDates) Read(_ cluster.GroupID, _ time.Duration, done func()) { done() }
func (*staleDates) Refresh(cluster.GroupID, time.Duration)               {}
func (d *staleDates) Forget(cluster.GroupID)                             { d.forgotten = true }
func (d *staleDates) NewID(g cluster.GroupID, now time.Duration) outcome.ID {
	return outcome.NewID(d.At(g, now), 0, 0)
}

func (d *staleDates) At(cluster.GroupID, time.Duration) int64 {
	if d.forgotten {
		return 1 << 40
	}
	return 1<<40 + time.Hour.Milliseconds()
}

func TestAPlainWriteIsDatedAgainIfTheProxysDateWasAhead(t *testing.T) {
	u, reqs, dates := new(steadyGroup), lone(1), new(staleDates)
	reqs[0].ID, reqs[0].Since = outcome.ID{}, 0
	(&Relay{Upstream: u, Dates: dates, Timeout: time.Second, Counts: new(Counts)}).Submit(reqs)
	for u.next != nil {
		b, report := u.next, Report{Outcome: outcome.Outcome{Status: outcome.Committed}, Attempts: 1}
		if !dates.forgotten {
			report.Status, report.Unapplied = outcome.Ahead, true
		}
		u.next = nil
		b.Finished(report, nil)
	}
	if o := reqs[0].Outcome; o.Status != outcome.Committed {
		t.Errorf("it got %v", o)
	}
}
