package settle

import (
	"testing"
	"time"
)

// shortage has the nodes lose half of their time for so long, at seven tenths of their capacity.
func (f *fleet) shortage(d time.Duration) tally {
	f.nodesRest = 10 * ms
	defer func() { f.nodesRest = 0 }()
	got, _ := f.offer(capacity*7/10, d)
	return got
}

// steadySale is a sale whose clients have been served seven tenths of the capacity.
func steadySale(clients int) *fleet {
	f := newFleet(5, 8)
	f.delay = 5 * ms
	for range clients {
		f.join(0)
	}
	f.offer(capacity*7/10, 1500*ms)
	return f
}

func TestAShortageIsWaitedOut(t *testing.T) {
	long(t)
	for _, clients := range []int{4, 200} {
		f := steadySale(clients)
		all := f.shortage(5 * time.Second)
		after, _ := f.offer(capacity*7/10, 4*time.Second)
		if all.add(after); all.failed > 0 {
			t.Errorf("%d clients: %+v", clients, all)
		}
		if got, _ := f.offer(capacity*7/10, 500*ms); got.slowest > electionTimeout/2 {
			t.Errorf("%d clients still have a backlog: %+v", clients, got)
		}
	}
}

func TestAShortageThatLastsIsRefusedAndItsBacklogCleared(t *testing.T) {
	long(t)
	const timeout = 3 * time.Second
	for _, clients := range []int{4, 200} {
		f := steadySale(clients)
		for _, gw := range f.gateways {
			gw.deadline = timeout
		}
		if got := f.shortage(8 * time.Second); got.failed == 0 || got.slowest > timeout*4/5 {
			t.Errorf("%d clients: %+v", clients, got)
		}
		if got := f.shortage(time.Second); got.served < most(45, time.Second) || got.slowest > 3*electionTimeout {
			t.Errorf("%d clients, once they refuse: %+v", clients, got)
		}
	}
}

func TestASurgeInAShortageIsRefusedAtOnce(t *testing.T) {
	long(t)
	f := steadySale(200)
	f.shortage(2 * time.Second)
	if got, _ := f.offer(3*capacity, 600*ms); got.failed == 0 {
		t.Errorf("%+v", got)
	}
}

// Answers take 100 ms longer however little is sent, as when each of a group's last three voters stalls in turn.
func TestASteadyLoadClearsAnOutagesBacklogThoughAnswersAreSlow(t *testing.T) {
	long(t)
	f := steadySale(120)
	f.stall(400 * ms)
	f.peers = 100 * ms
	if got, _ := f.offer(capacity*7/10, 3*time.Second); got.failed > 0 || got.slowest > 4*electionTimeout {
		t.Errorf("%+v", got)
	}
	if got, _ := f.offer(capacity*7/10, 500*ms); got.slowest > 3*electionTimeout/2 {
		t.Errorf("afterwards: %+v", got)
	}
}

func TestAFailoverInAShortageHasItsVerdictsInTime(t *testing.T) {
	long(t)
	for _, clients := range []int{4, 200} {
		for _, after := range []time.Duration{500 * ms, 1000 * ms, 1700 * ms} {
			f := steadySale(clients)
			f.shortage(after)
			f.nodesRest = 10 * ms
			got := f.failover(capacity*7/10, 100*ms)
			if got.failed > 0 || got.lastVerdict > 2*electionTimeout {
				t.Errorf("%d clients, after %v: %+v", clients, after, got)
			}
		}
	}
}
