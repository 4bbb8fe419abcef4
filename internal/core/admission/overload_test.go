package admission

import (
	"testing"
	"time"
)

func TestImpatientCallersStillGetMostOfAnOverloadedGroup(t *testing.T) {
	m := newModel()
	c := m.join(250 * time.Millisecond)
	m.offer(capacity/2, 1000)
	m.offer(3*capacity, 5000)
	if c.served < 5000*capacity*9/10 {
		t.Errorf("in the surge %d were served in time, of a possible %d", c.served, 5000*capacity)
	}
	m.offer(capacity/2, 1000)
	m.offer(capacity/2, 1000)
	if c.failed > 0 || !c.holdsNothing() {
		t.Errorf("after the surge %d failed, and %d of a burst were sent", c.failed, c.sent)
	}
	m.offer(capacity/2, 2000)

	// A stall leaves a queue so long that every answer is for a caller who has left.
	m.taken = append(make([]*visit, 1000*capacity), m.taken...)
	if longest := m.offer(3*capacity, 3000); longest > 2200 {
		t.Errorf("callers who gave up lengthened the queue to %d ms", longest)
	}
	m.offer(3*capacity, 2000)
	if c.served < 2000*capacity*8/10 {
		t.Errorf("after a stall %d were served in time, of a possible %d", c.served, 2000*capacity)
	}
}

func TestClientsShareAnOverloadedGroup(t *testing.T) {
	const callers = 10
	m := newModel()
	expectShares := func(least int) {
		t.Helper()
		m.offer(capacity, 3000)
		if longest := m.offer(capacity, 1000); longest > 300 {
			t.Errorf("the queue reached %d ms", longest)
		}
		for i, c := range m.callers {
			if share := 1000 * capacity / len(m.callers); 100*c.served < least*share {
				t.Errorf("caller %d was served %d times, and an equal share is %d", i, c.served, share)
			}
		}
	}
	for range callers {
		m.join(time.Second)
	}
	m.offer(1, 100)
	all := m.callers
	for i := range callers { // each finds the group fuller than the last did
		m.callers = all[:i+1]
		m.offer(capacity, 300)
	}
	expectShares(75)

	// These have never seen the group at ease.
	for range callers {
		m.join(time.Second)
		m.offer(capacity, 300)
	}
	m.offer(capacity, 3000)
	expectShares(75)
}

func TestASlowGroupIsNotTakenForAnOverloadedOne(t *testing.T) {
	m := newModel()
	c := m.join(10 * time.Second)
	m.offer(capacity/2, 1000)
	m.delay = 150 * time.Millisecond
	m.offer(capacity/2, 2000)
	m.offer(capacity/2, 1000)
	if !c.holdsNothing() {
		t.Errorf("only %d of a burst were sent", c.sent)
	}
}

func TestImpatientCallersGetAllOfASlowGroup(t *testing.T) {
	m := newModel()
	c := m.join(250 * time.Millisecond)
	m.offer(capacity/2, 1000)
	m.delay = 150 * time.Millisecond
	m.offer(capacity/2, 2000)
	m.offer(capacity/2, 1000)
	if c.failed > 0 {
		t.Errorf("%d failed, and %d were served", c.failed, c.served)
	}
}

// A gateway that is short of processor time is late whatever it sends.
func TestPatientCallersAreNotStarvedByDelayThatIsNotTheirs(t *testing.T) {
	m := newModel()
	c := m.join(10 * time.Second)
	m.offer(capacity/4, 1000)
	m.lag = 90 * time.Millisecond
	m.offer(capacity/4, 4000)
	m.offer(capacity/4, 1000)
	if c.served < 1000*capacity/4*9/10 {
		t.Errorf("%d were served, of %d", c.served, 1000*capacity/4)
	}
}

// longestTaken is the most that a request may need once it is taken: a horizon, and the allowances.
func (m *model) longestTaken() time.Duration { return horizon(&m.w.Settings) * 21 / 20 }

func TestOverloadIsServedOrRefusedWithinTwoTimeouts(t *testing.T) {
	for _, timeout := range []time.Duration{electionTimeout, 2 * time.Second} {
		m := newModel()
		m.w.ElectionTimeout = timeout
		c := m.join(0)
		m.offer(capacity/2, 1000)
		m.offer(3*capacity, 20_000)
		if c.served < 20_000*capacity*95/100 || c.slowest > 2*timeout || m.slowest > m.longestTaken() {
			t.Errorf("with a timeout of %v, %d were served; the slowest took %v, and %v once taken", timeout, c.served, c.slowest, m.slowest)
		}
	}
}

// A node that is far slower than its burst assumes takes too much at first, and then goes by what it serves.
func TestASlowNodeSoonTakesOnlyWhatItServes(t *testing.T) {
	m := newModel()
	m.w.Cores = 4
	c := m.join(0)
	m.offer(3*capacity, 3000)
	m.offer(3*capacity, 5000)
	if c.served < 5000*capacity*95/100 || c.slowest > 2*electionTimeout || m.slowest > m.longestTaken() {
		t.Errorf("%d were served; the slowest took %v, and %v once taken", c.served, c.slowest, m.slowest)
	}
}

func TestNothingIsRefusedAfterAStallBelowCapacity(t *testing.T) {
	m := newModel()
	c := m.join(0)
	m.offer(capacity*8/10, 1000)
	m.taken = append(make([]*visit, 300*capacity), m.taken...)
	m.offer(capacity*8/10, 3000)
	if c.failed > 0 || !c.holdsNothing() {
		t.Errorf("%d failed, and then %d of a burst were sent", c.failed, c.sent)
	}
}

func TestCapacityDoesNotDependOnTheElectionTimeout(t *testing.T) {
	for _, timeout := range []time.Duration{30 * time.Millisecond, 2 * time.Second} {
		m := newModel()
		m.w.ElectionTimeout, m.delay = timeout, 10*time.Millisecond
		c := m.join(0)
		m.offer(capacity*95/100, 5000)
		if c.failed > 0 {
			t.Errorf("with a timeout of %v, %d failed", timeout, c.failed)
		}
	}
}

func TestABurstAndTheBacklogOfAFailoverAreServed(t *testing.T) {
	m := newModel()
	c := m.join(0)
	c.submit(100 * capacity)
	m.offer(capacity/2, 1000)
	if c.failed > 0 {
		t.Errorf("%d failed after a burst", c.failed)
	}
	m.taken = append(make([]*visit, 30*capacity), m.taken...)
	m.offer(capacity*8/10, 1000)
	if c.failed > 0 {
		t.Errorf("%d failed after a failover", c.failed)
	}
}

func TestAHotGroupLeavesAnotherItsShare(t *testing.T) {
	m := newModel()
	hot, cold := m.join(0), m.join(0)
	cold.group, cold.rate = 1, capacity/10
	m.offer(capacity/2, 1000)
	m.offer(10*capacity, 5000)
	if cold.failed > 0 || cold.slowest > m.longestTaken() || hot.failed == 0 {
		t.Errorf("the cold group had %d failures, and took up to %v; the hot one had %d", cold.failed, cold.slowest, hot.failed)
	}
}

func TestASurgeIsRefusedLongBeforeABacklogWouldBe(t *testing.T) {
	m := newModel()
	c := m.join(0)
	m.offer(capacity/2, 1000)
	m.offer(3*capacity, 500)
	if c.failed == 0 {
		t.Error("nothing has been refused after half a second")
	}
}

// The node serves a third of what its burst assumes, as when it shares its cores.
func TestASlowNodeAnswersWithinTwoTimeoutsFromTheStartOfASurge(t *testing.T) {
	m := newModel()
	m.w.Cores = 3
	c := m.join(0)
	m.offer(capacity/2, 1000)
	m.offer(3*capacity, 5000)
	if c.slowest > 2*electionTimeout {
		t.Errorf("the slowest took %v, and %v once taken", c.slowest, m.slowest)
	}
}
