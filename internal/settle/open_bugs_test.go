package settle

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/mark"
	"github.com/tallyhoe/verdict/internal/model/flow"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

func TestNothingIsRefusedBelowCapacityOnANetworkThatHasBecomeSlow(t *testing.T) {
	long(t)
	open := mark.OpenBug(t, "K44", "calls were refused")
	f := newFleet(1, 1)
	f.delay = 3 * ms
	for range 4 {
		f.join(0)
	}
	if got, _ := f.offer(capacity/2, time.Second); got.failed > 0 {
		t.Fatalf("on the fast network: %+v", got)
	}
	f.way = 400 * ms
	f.offer(capacity/2, 3*time.Second)
	if got, longest := f.offer(capacity/2, time.Second); got.failed > 0 {
		open.Errorf("%d calls were refused, with a queue of %d ms at the node", got.failed, longest)
	}
}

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

func TestHundredsOfClientsRefuseNothingAfterAStallBelowCapacity(t *testing.T) {
	long(t)
	open := mark.OpenBug(t, "K44", "calls were refused")
	refused := func(clients int) int {
		f := sale(clients, 10*ms)
		f.lag = 10 * ms
		before, _ := f.offer(capacity*7/10, time.Second)
		f.stall(400 * ms)
		after, _ := f.offer(capacity*7/10, 2*time.Second)
		return before.failed + after.failed
	}
	if n := refused(4); n > 0 {
		t.Fatalf("four clients refused %d calls", n)
	}
	if n := refused(200); n > 0 {
		open.Errorf("%d calls were refused", n)
	}
}

// The group is half idle, and the largest backlog is under 90 ms of its work.
func TestAFailoverCommitsAllHoldsOfAHotGroupOnASlowNetwork(t *testing.T) {
	long(t)
	open := mark.OpenBug(t, "K44", "calls were refused")
	refused := func(holdsEach int) int {
		f := newFleet(5, 1)
		f.delay, f.lag, f.writeCost = 3*ms, 90*ms, 1
		for range 96 {
			f.join(0)
		}
		f.offer(capacity/2, 2*time.Second)
		f.dead = 1
		for range 48 {
			gw := f.join(0)
			for range holdsEach {
				r := gw.callers[0].NewRequest()
				r.Kind, r.Fresh, r.Cost, r.Deadline = Write, true, f.writeCost, f.now+gw.deadline
				gw.callers[0].Submit(f.now, r)
			}
		}
		return f.failover(capacity/2, 50*ms).failed
	}
	if n := refused(20); n > 0 {
		t.Fatalf("with 960 holds, the clients refused %d calls", n)
	}
	if n := refused(440); n > 0 {
		open.Errorf("%d calls were refused", n)
	}
}

func TestOneRefusalAfterAnOutageDoesNotRefuseTheBacklog(t *testing.T) {
	open := mark.OpenBug(t, "K44", "the backlog was refused")
	refusedAfter := func(first outcome.Outcome) bool {
		s := newStory(t)
		s.cfg.Impatient, s.frozen[1] = true, true
		s.Granted(flow.Grant{Allowance: 1, Span: flow.Initial().Span})
		s.submit('a', s.byDefault())
		for range 20 {
			s.submit('b', s.byDefault())
		}
		s.wait(5 * electionTimeout)
		s.frozen[1] = false
		s.answer("n1 REQ a", first)
		s.wait(electionTimeout / 4)
		return s.hasEnded("b")
	}
	if refusedAfter(committed) {
		t.Fatal("a write of the backlog ended after a commit")
	}
	if refusedAfter(outcome.Outcome{Status: outcome.NotApplied, Reason: outcome.Overloaded}) {
		open.Error("the backlog was refused at once")
	}
}
