package health

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// clog gives node 1's data lanes a queue that no ping gets through, and has them carry so many bytes a millisecond.
func (m *mesh) clog(perMillisecond uint64) (end func()) {
	others := m.delay
	m.delay = func(from, to cluster.NodeID, lane message.Lane) time.Duration {
		if from == 1 && lane == message.Data {
			return never
		}
		return others(from, to, lane)
	}
	began := m.now
	m.monitors[1].SetLanes(func(cluster.NodeID) (uint64, int) {
		return 1<<24 + perMillisecond*uint64((m.now-began)/ms), 1 << 24
	})
	return func() {
		m.heal()
		m.monitors[1].SetLanes(func(cluster.NodeID) (uint64, int) { return 0, 0 })
	}
}

func TestOnlyALaneThatIsStuckDemotesInAHoldOff(t *testing.T) {
	for perMillisecond, stuck := range map[uint64]bool{0: true, 1: false} {
		m := newMesh()
		m.run(time.Second)
		for _, monitor := range m.monitors {
			monitor.holdOff.renew(monitor.now, minHoldOff, maxHoldOff)
			monitor.bestRate = 1e8 // so that a lane that moves is narrow, and not full
		}
		m.clog(perMillisecond)
		if took := m.until(3*time.Second, m.agreed); stuck && took > 400*ms || !stuck && took != never {
			t.Errorf("with lanes that carry %d bytes a millisecond, it is demoted after %v", perMillisecond, took)
		}
	}
}

func TestALaneThatWasStuckBeginsNoHoldOff(t *testing.T) {
	m := newMesh()
	m.run(time.Second)
	end := m.clog(0)
	m.run(400 * ms)
	end()
	m.run(time.Second)
	m.queueAt(35*ms, 2)
	if m.until(time.Second, func() bool { return m.monitors[5].MajoritySuspects(2, m.members) }) == never {
		t.Error("the next slow node is not demoted")
	}
}

func TestANodeThatIsStuckIsDemotedBeforeOneThatIsOnlySlow(t *testing.T) {
	m := newMesh()
	m.echoing = true
	m.run(time.Second)
	m.queueAt(35*ms, 2)
	m.run(time.Second)
	m.clog(0)
	if took := m.until(time.Second, func() bool { return m.monitors[5].MajoritySuspects(1, m.members) }); took > 400*ms {
		t.Errorf("it is demoted after %v", took)
	}
}

// A lane always has bytes on their way if its link is long, and so it counts as full.
func TestABusyNodeWhoseLinksBecomeLongIsSlow(t *testing.T) {
	m := newMesh()
	m.echoing = true
	const perMillisecond = 1000
	onTheWay := 0
	m.monitors[1].SetLanes(func(cluster.NodeID) (uint64, int) { return perMillisecond * uint64(m.now/ms), onTheWay })
	m.run(time.Second)
	m.queueAt(100*ms, 1)
	onTheWay = 100 * perMillisecond
	m.run(3 * time.Second)
	if !m.agreed() {
		t.Error("it is not demoted")
	}
}
