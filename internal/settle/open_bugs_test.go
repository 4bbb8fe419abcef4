package settle

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/flow"
)

// Nothing fails. The guarantees allow a burst about 500 ms.
func TestWritesAreServedOrRefusedInTimeAsASurgeBegins(t *testing.T) {
	long(t)
	open := mark.OpenBug(t, "K43", "the slowest write took")
	const largeWrite, rate = 132, 10 // the cost of 16 KiB, and the capacity with that
	f := newFleet(5, 64)
	f.delay, f.writeCost = 10*ms, largeWrite
	for range 200 {
		f.join(0)
	}
	if got, _ := f.offer(rate/2, time.Second); got.slowestWrite > 2*electionTimeout {
		t.Fatalf("before the surge: %+v", got)
	}
	if got, _ := f.offer(10*rate, 2*time.Second); got.slowestWrite > 3*electionTimeout {
		open.Errorf("the slowest write took %v", got.slowestWrite)
	}
}

// A client on a full link gets a few answers at once, and then none while TCP repairs a loss. Its usual rate passes over those gaps.
func TestAMildOverloadIsProvedThoughAnswersComeInSpells(t *testing.T) {
	open := mark.OpenBug(t, "surge-3", "nothing is refused")
	const served, offered, spell = 24, 32, 500 * ms
	o := NewOutbox(unshared{}, new(Baseline))
	o.Hear(flow.Report{Allowance: 1, Queue: 100 * ms})
	var node flow.Judge
	now := time.Hour
	for range 20 {
		now += spell
		o.judge.offered, o.waiting = o.judge.offered+offered, o.waiting+offered-served
		for range served {
			o.post(now, posting{served: 1, took: 120 * ms, timeout: electionTimeout, impatient: true})
		}
		if d, ok := o.Demand(); ok {
			for range flow.Tellers {
				node.Hear(now, electionTimeout, d)
			}
		}
	}
	if node.Until == 0 && !o.overloaded(now) {
		open.Errorf("nothing is refused, though the backlog has grown for 10 s, to %v", spell*time.Duration(o.waiting)/served)
	}
}

// With the default timeout, a backlog at a node that is not itself overloaded is served late while other calls are refused.
func TestAShortageThatLastsLeavesNoBacklogAtAnyNode(t *testing.T) {
	long(t)
	open := mark.OpenBug(t, "margin-2", "the slowest call took")
	f := steadySale(200)
	for _, gw := range f.gateways {
		gw.deadline = 10 * time.Second
	}
	f.shortage(13 * time.Second)
	got := f.shortage(time.Second)
	if got.failed == 0 {
		t.Fatalf("nothing is refused yet: %+v", got)
	}
	if got.slowest > 5*electionTimeout {
		open.Errorf("the slowest call took %v", got.slowest)
	}
}
