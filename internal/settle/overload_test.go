package settle

import (
	"testing"
	"time"
)

// long marks a test that makes up to millions of requests, which is slow under the race detector.
func long(t *testing.T) {
	if testing.Short() {
		t.Skip("it makes many requests")
	}
	t.Parallel()
}

// most returns so many percent of what the fleet can serve in d.
func most(percent int, d time.Duration) int { return capacity * int(d/ms) * percent / 100 }

// holdsNothing reports whether gw sends a burst of a usual size all at once.
func (gw *gateway) holdsNothing() bool {
	gw.submit(1500)
	return gw.callers[0].held.len == 0
}

func TestImpatientCallersStillGetMostOfAnOverloadedGroup(t *testing.T) {
	long(t)
	f := newFleet(1, 1)
	gw := f.join(250 * ms)
	f.offer(capacity/2, time.Second)
	if got, _ := f.offer(3*capacity, 5*time.Second); got.served < most(90, 5*time.Second) {
		t.Errorf("in the surge: %+v", got)
	}
	f.offer(capacity/2, time.Second)
	if got, _ := f.offer(capacity/2, time.Second); got.failed > 0 || !gw.holdsNothing() {
		t.Errorf("after the surge: %+v, and %d of a burst are held", got, gw.callers[0].held.len)
	}
	f.offer(capacity/2, 2*time.Second)

	f.stall(time.Second) // so long that every answer is for a caller who has left
	if _, longest := f.offer(3*capacity, 3*time.Second); longest > 1200 {
		t.Errorf("callers who gave up lengthened the queue to %d ms", longest)
	}
	if got, _ := f.offer(3*capacity, 2*time.Second); got.served < most(80, 2*time.Second) {
		t.Errorf("after a stall: %+v", got)
	}
}

func TestClientsShareAnOverloadedGroup(t *testing.T) {
	long(t)
	f := newFleet(1, 1)
	for range 2 { // the second ten have never seen the group at ease
		for range 10 {
			f.join(time.Second).rate = capacity
			f.offer(0, 300*ms)
		}
		f.offer(0, 3*time.Second)
		if _, longest := f.offer(0, time.Second); longest > 300 {
			t.Errorf("the queue reached %d ms", longest)
		}
		for i, gw := range f.gateways {
			if gw.served < most(75, time.Second)/len(f.gateways) {
				t.Errorf("client %d of %d: %+v", i, len(f.gateways), gw.tally)
			}
		}
	}
}

func TestASlowGroupIsNotTakenForAnOverloadedOne(t *testing.T) {
	long(t)
	for _, timeout := range []time.Duration{0, 250 * ms, 10 * time.Second} {
		f := newFleet(1, 1)
		f.join(timeout)
		f.offer(capacity/2, time.Second)
		f.delay = 150 * ms
		f.offer(capacity/2, 2*time.Second)
		if got, _ := f.offer(capacity/2, time.Second); got.failed > 0 || got.slowest > f.delay+5*ms {
			t.Errorf("with a timeout of %v: %+v", timeout, got)
		}
	}
}

// A gateway that is short of processor time is late whatever it sends.
func TestPatientCallersAreNotStarvedByDelayThatIsNotTheirs(t *testing.T) {
	long(t)
	f := newFleet(1, 1)
	f.join(10 * time.Second)
	f.offer(capacity/4, time.Second)
	f.lag = 90 * ms
	f.offer(capacity/4, 4*time.Second)
	if got, _ := f.offer(capacity/4, time.Second); got.served < most(90, time.Second)/4 {
		t.Errorf("%+v", got)
	}
}

func TestRefusalsEndWithTheSurgeThoughTheNetworkIsSlow(t *testing.T) {
	long(t)
	for _, clients := range []int{4, 96} {
		for _, way := range []time.Duration{80 * ms, 160 * ms} {
			f := newFleet(1, 1)
			f.delay, f.way = 3*ms, way
			for range clients {
				f.join(0)
			}
			if got, _ := f.offer(3*capacity, 2*time.Second); got.failed == 0 {
				t.Fatalf("the surge was no overload: %+v", got)
			}
			f.offer(capacity*7/10, 3*time.Second)
			if got, longest := f.offer(capacity*7/10, time.Second); got.failed > 0 {
				t.Errorf("%d clients, %v away: %+v, with a queue of %d ms at the node", clients, way, got, longest)
			}
		}
	}
}

func TestOverloadIsServedOrRefusedWithinTwoTimeouts(t *testing.T) {
	long(t)
	for _, timeout := range []time.Duration{electionTimeout, 2 * time.Second} {
		f := newFleet(1, 1)
		f.timeout = timeout
		f.join(0)
		f.offer(capacity/2, time.Second)
		if got, _ := f.offer(3*capacity, 10*time.Second); got.served < most(95, 10*time.Second) || got.slowest > 2*timeout {
			t.Errorf("with an election timeout of %v: %+v", timeout, got)
		}
	}
}

func TestASurgeIsRefusedLongBeforeABacklogWouldBe(t *testing.T) {
	long(t)
	f := newFleet(1, 1)
	f.join(0)
	f.offer(capacity/2, time.Second)
	if got, _ := f.offer(3*capacity, 500*ms); got.failed == 0 {
		t.Error("nothing has been refused after half a second")
	}
}

func TestNothingIsRefusedAfterAStallBelowCapacity(t *testing.T) {
	long(t)
	f := newFleet(1, 1)
	gw := f.join(0)
	f.offer(capacity*8/10, time.Second)
	f.stall(300 * ms)
	if got, _ := f.offer(capacity*8/10, 3*time.Second); got.failed > 0 || !gw.holdsNothing() {
		t.Errorf("%+v, and then %d of a burst are held", got, gw.callers[0].held.len)
	}
}

func TestCapacityDoesNotDependOnTheElectionTimeout(t *testing.T) {
	long(t)
	for _, timeout := range []time.Duration{30 * ms, 2 * time.Second} {
		f := newFleet(1, 1)
		f.timeout, f.delay = timeout, 10*ms
		f.join(0)
		if got, _ := f.offer(capacity*95/100, 5*time.Second); got.failed > 0 {
			t.Errorf("with an election timeout of %v: %+v", timeout, got)
		}
	}
}

func TestABurstAndTheBacklogOfAFailoverAreServed(t *testing.T) {
	long(t)
	f := newFleet(1, 1)
	f.join(0).submit(100 * capacity)
	if got, _ := f.offer(capacity/2, time.Second); got.failed > 0 {
		t.Errorf("after a burst: %+v", got)
	}
	f.stall(30 * ms)
	if got, _ := f.offer(capacity*8/10, time.Second); got.failed > 0 {
		t.Errorf("after a failover: %+v", got)
	}
}

func TestAHotGroupLeavesAnotherItsShare(t *testing.T) {
	long(t)
	f := newFleet(1, 2)
	hot, cold := f.join(0), f.join(0)
	hot.callers, cold.callers = hot.callers[:1], cold.callers[1:]
	cold.rate = capacity / 10
	f.offer(capacity/2, time.Second)
	hot.rate = 10 * capacity
	f.offer(0, 3*time.Second)
	if cold.failed > 0 || cold.slowest > electionTimeout || hot.failed == 0 {
		t.Errorf("the cold one: %+v; the hot one: %+v", cold.tally, hot.tally)
	}
}

// sale returns five nodes with 64 groups, and so many default clients.
func sale(clients int, delay time.Duration) *fleet {
	f := newFleet(5, 64)
	f.delay = delay
	for range clients {
		f.join(0)
	}
	f.offer(capacity/2, 1500*ms)
	return f
}

func TestNothingIsRefusedThroughAFailoverBelowCapacity(t *testing.T) {
	long(t)
	for _, clients := range []int{4, 200} {
		for _, delay := range []time.Duration{10 * ms, 40 * ms, 100 * ms} {
			f := sale(clients, delay)
			before, _ := f.offer(capacity*7/10, time.Second)
			got := f.failover(capacity*7/10, 100*ms)
			if before.failed+got.failed > 0 || got.lastSettled > 2*electionTimeout {
				t.Errorf("%d clients, a delay of %v: %+v, and then %+v", clients, delay, before, got)
			}
		}
	}
}

func TestAFailoverInASurgeHasItsVerdictsInTime(t *testing.T) {
	long(t)
	for _, clients := range []int{4, 200} {
		for _, times := range []int{3, 10} {
			f := sale(clients, 10*ms)
			f.offer(times*capacity, time.Second)
			got := f.failover(times*capacity, 100*ms)
			if got.lastVerdict > 2*electionTimeout || got.served < most(90, 1100*ms) || got.caughtServed < got.caught*8/10 {
				t.Errorf("%d clients, %d times the capacity: %+v", clients, times, got)
			}
		}
	}
}

func TestNoConfirmIsRefusedInASurge(t *testing.T) {
	long(t)
	for _, clients := range []int{4, 200} {
		f := sale(clients, 10*ms)
		f.confirms = 3 // as many as at capacity, since only a hold that is served leads to one
		all, _ := f.offer(3*capacity, time.Second)
		if all.add(f.failover(3*capacity, 100*ms)); all.failed == 0 || all.confirmsFailed > 0 {
			t.Errorf("%d clients: %+v", clients, all)
		}
	}
}

// A host takes half of a machine's time, in spells. Seven tenths of what is left are offered.
func TestNothingIsRefusedOnNoisyHosts(t *testing.T) {
	long(t)
	for _, period := range []time.Duration{100 * ms, 300 * ms} {
		f := sale(4, 20*ms)
		f.nodesRest = period
		if got, _ := f.offer(capacity*35/100, 3*time.Second); got.failed > 0 {
			t.Errorf("the nodes rest for half of each %v: %+v", period, got)
		}
		f.nodesRest, f.clientsRest = 0, 2*period
		if got, _ := f.offer(capacity*35/100, 3*time.Second); got.failed > 0 {
			t.Errorf("the clients rest for half of each %v: %+v", 2*period, got)
		}
	}
}

// One request for each client and group is over a second of the nodes' work.
func TestHundredsOfClientsWithLargeValuesHaveTheirVerdictsInTime(t *testing.T) {
	long(t)
	const largeWrite, rate = 132, 10 // the cost of 16 KiB, and the capacity with that
	f := newFleet(5, 64)
	f.delay, f.writeCost = 10*ms, largeWrite
	for range 200 {
		f.join(0)
	}
	f.offer(rate/2, time.Second)
	f.offer(10*rate, 2*time.Second)
	got := f.failover(10*rate, 100*ms)
	if got.lastVerdict > 2*electionTimeout || got.served < rate*1000 {
		t.Errorf("%+v", got)
	}
}

// Each of these clients has earned nothing, and shares the allowances with hundreds.
func TestAFailoverCommitsTheBacklogOfNewClients(t *testing.T) {
	long(t)
	f := sale(200, 30*ms)
	f.dead = 1
	for range 4 {
		gw := f.join(0)
		all := gw.callers
		gw.callers = all[:1]
		gw.submit(2500)
		gw.callers = all
	}
	if got := f.failover(capacity/10, 50*ms); got.failed > 0 || max(got.lastVerdict, got.lastSettled) > electionTimeout {
		t.Errorf("%+v", got)
	}
}

// Each group may have one request whatever its credit, so only the pools' places bound so many clients.
func TestHundredsOfClientsKeepANodesQueueShortInASurge(t *testing.T) {
	long(t)
	f := sale(200, 2*ms)
	f.offer(3*capacity, time.Second)
	if got, longest := f.offer(3*capacity, 500*ms); longest > 90 || got.served < most(90, 500*ms) {
		t.Errorf("the queue reached %d ms: %+v", longest, got)
	}
}

func TestAnOverloadEndsWithinASecondOfItsSurge(t *testing.T) {
	long(t)
	f := sale(4, 2*ms)
	f.offer(10*capacity, time.Second)
	f.offer(capacity/2, time.Second)
	for _, c := range f.gateways[0].callers[:5] {
		if c.FlowState(f.now).Refusing {
			t.Errorf("group %d still keeps its queue short", c.group)
		}
	}
}

// The nodes lose half of their speed for a while, as when one of them restarts beside the others.
func TestASlowSpellIsWaitedOut(t *testing.T) {
	long(t)
	f := sale(4, 2*ms)
	f.nodesRest = 10 * ms
	all, _ := f.offer(capacity*7/10, 800*ms)
	f.nodesRest = 0
	after, _ := f.offer(capacity*7/10, 2*time.Second)
	all.add(after)
	if all.failed > 0 || all.slowest > 2*electionTimeout {
		t.Errorf("%+v", all)
	}
}

func TestAGroupTakesItsOverloadToItsNewLeader(t *testing.T) {
	long(t)
	f := newFleet(5, 1)
	for range 100 {
		f.join(0)
	}
	f.offer(3*capacity, 2*time.Second)
	if got := f.failover(3*capacity, 100*ms); got.slowest > 3*electionTimeout || 5*got.failedLate > got.failed {
		t.Errorf("%+v", got)
	}
}
