package settle

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/outcome"
)

func TestNothingIsRefusedBelowCapacityOnANetworkThatHasBecomeSlow(t *testing.T) {
	long(t)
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
		t.Errorf("%d calls were refused, with a queue of %d ms at the node", got.failed, longest)
	}
}

func TestHundredsOfClientsRefuseNothingAfterAStallBelowCapacity(t *testing.T) {
	long(t)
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
		t.Errorf("%d calls were refused", n)
	}
}

// The group is half idle, and the largest backlog is under 90 ms of its work.
func TestAFailoverCommitsAllHoldsOfAHotGroupOnASlowNetwork(t *testing.T) {
	long(t)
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
		t.Errorf("%d calls were refused", n)
	}
}

func TestOneRefusalAfterAnOutageDoesNotRefuseTheBacklog(t *testing.T) {
	refusedAfter := func(first outcome.Outcome) bool {
		s := newStory(t)
		s.cfg.Impatient, s.frozen[1] = true, true
		s.allow(1, 0)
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
		t.Error("the backlog was refused at once")
	}
}

func TestNothingIsRefusedAtFourFifthsOfCapacity(t *testing.T) {
	long(t)
	const rate = capacity * 8 / 10
	for name, trouble := range map[string]func(*fleet) tally{
		"a pause of 135 ms": func(f *fleet) (_ tally) { f.stall(135 * ms); return },
		"a pause of 500 ms": func(f *fleet) (_ tally) { f.stall(500 * ms); return },
		"a slow network":    func(f *fleet) (_ tally) { f.way = 300 * ms; return },
		"a failover":        func(f *fleet) tally { return f.failover(rate, 100*ms) },
	} {
		for _, clients := range []int{4, 200, 470} {
			t.Run(fmt.Sprint(name, ", ", clients, " clients"), func(t *testing.T) {
				t.Parallel()
				f := sale(clients, 5*ms)
				all, _ := f.offer(rate, 500*ms)
				all.add(trouble(f))
				after, _ := f.offer(rate, 3*time.Second)
				if all.add(after); all.failed > 0 || all.lastSettled > 2*electionTimeout {
					t.Errorf("%+v", all)
				}
			})
		}
	}
}

// The new leader has served nothing, so it takes little at first, and no client knows its speed.
func TestANewLeaderThatShedsABacklogIsNotOverloaded(t *testing.T) {
	long(t)
	const rate, bursts, holdsEach = capacity * 7 / 10, 48, 300
	for _, way := range []time.Duration{25 * ms, 70 * ms, 150 * ms} {
		f := newFleet(5, 1)
		f.delay, f.way, f.sheds = 3*ms, way, true
		for range 24 {
			f.join(0)
		}
		f.offer(rate, 2*time.Second)
		f.dead, f.selling = 1, len(f.gateways)
		for range bursts {
			gw := f.join(0)
			for range holdsEach {
				r := gw.callers[0].NewRequest()
				r.Kind, r.Fresh, r.Cost, r.Deadline = Write, true, writeCost, f.now+gw.deadline
				gw.callers[0].Submit(f.now, r)
			}
		}
		all := f.failover(rate, 250*ms)
		after, _ := f.offer(rate, time.Second)
		if all.add(after); all.failed > 0 || all.lastVerdict > 2*electionTimeout {
			t.Errorf("with a way of %v: %+v", way, all)
		}
		if backlog := bursts*holdsEach + rate*250; f.shed == 0 || f.shed > backlog*3/4 {
			t.Errorf("with a way of %v, %d attempts were shed of a backlog of %d", way, f.shed, backlog)
		}
	}
}
