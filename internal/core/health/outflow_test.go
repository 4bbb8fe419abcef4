package health

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// Node 1's lane to node 2 carries 100 kB a millisecond, stands still with a queue, and then carries a tenth of that.
func TestALaneThatStandsStillDoesNotLowerWhatIsExpectedOfLanes(t *testing.T) {
	m := newMesh()
	var arrived uint64
	m.monitors[1].SetLanes(func(to cluster.NodeID) (taken uint64, waiting int) {
		if to != 2 {
			return 0, 0
		}
		return arrived + 1<<24, 1 << 24
	})
	carry := func(perMillisecond uint64, d time.Duration) (full bool) {
		m.until(d, func() bool {
			arrived += perMillisecond
			return false
		})
		return m.monitors[1].peer(2).outflow.full
	}
	if !carry(100_000, time.Second) {
		t.Fatal("a lane that carries all it can does not count as full")
	}
	carry(0, 6*time.Second)
	if carry(10_000, 200*ms) {
		t.Error("a lane that has become narrow counts as full")
	}
}

func TestALongLinkNeedNotEarnItsFirstRoundTrip(t *testing.T) {
	m := newMesh()
	m.delayFrom(2, 60*ms, message.Control, message.Data)
	m.run(time.Second)
	if long, short := m.monitors[1].Carries(2, 0), m.monitors[1].Carries(3, 0); long < largestWindow || short > largestWindow/8 {
		t.Errorf("a long link may have %d bytes on its way, and a short one %d", long, short)
	}
}

func TestACongestionThatIsOverExcusesNoSlowNode(t *testing.T) {
	m := newMesh()
	m.echoing = true
	m.run(time.Second)
	m.queueAt(200*ms, nodes...)
	m.run(2 * time.Second)
	m.heal()
	m.run(1500 * ms)
	m.queueAt(100*ms, 1)
	if m.until(2*time.Second, m.agreed) == never {
		t.Error("it is not demoted")
	}
}
