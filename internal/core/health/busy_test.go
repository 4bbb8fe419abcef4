package health

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// accused returns the nodes that node 5 knows a majority to suspect.
func (m *mesh) accused() (accused []cluster.NodeID) {
	for _, id := range nodes {
		if m.monitors[5].MajoritySuspects(id, m.members) {
			accused = append(accused, id)
		}
	}
	return accused
}

// queueAt delays what each of the nodes sends, by a time that rises to most as a queue does.
func (m *mesh) queueAt(most time.Duration, nodes ...cluster.NodeID) {
	began := m.now
	m.delay = func(from, _ cluster.NodeID, _ message.Lane) time.Duration {
		for _, id := range nodes {
			if from == id {
				return min((m.now-began)/4, most)
			}
		}
		return 0
	}
}

func TestAQueueThatEmptiesNowAndThenIsNotSuspected(t *testing.T) {
	m := newMesh()
	m.echoing = true
	m.run(time.Second)
	began := m.now
	m.delay = func(from, _ cluster.NodeID, lane message.Lane) time.Duration {
		switch {
		case from != 1:
			return 0
		case lane == message.Data:
			return 70 * ms
		}
		return (m.now - began) % (120 * ms) / 2
	}
	if took := m.until(10*time.Second, m.anyAgreed); took != never {
		t.Errorf("a majority suspects it after %v", took)
	}
}

func TestADemotionThatDidNotHelpIsNotRepeated(t *testing.T) {
	m := newMesh()
	m.echoing = true
	m.run(time.Second)
	m.queueAt(35*ms, 1)
	if m.until(time.Second, m.agreed) == never {
		t.Fatal("the first slow node is not demoted")
	}
	m.queueAt(35*ms, 2) // its load has moved
	m.run(300 * ms)
	if took := m.until(5*time.Second, m.anyAgreed); took != never {
		t.Fatalf("%v is demoted after %v", m.accused(), took)
	}

	m.queueAt(80*ms, 1)
	if m.until(time.Second, m.agreed) == never {
		t.Error("a far slower node is not demoted either")
	}
}

func TestOneMemberOfAGroupIsDemotedAtATime(t *testing.T) {
	m := newMesh()
	m.echoing = true
	m.run(time.Second)
	m.queueAt(35*ms, 1)
	m.run(time.Second)
	slowFirst := m.delay
	m.queueAt(35*ms, 2)
	slowSecond := m.delay
	m.delay = func(from, to cluster.NodeID, lane message.Lane) time.Duration {
		return max(slowFirst(from, to, lane), slowSecond(from, to, lane))
	}
	m.run(3 * time.Second)
	if got := m.accused(); len(got) != 1 || got[0] != 1 || !m.monitors[5].Suspects(2) {
		t.Errorf("%v are demoted; the second is found slow: %v", got, m.monitors[5].Suspects(2))
	}
}

func TestEchoesSparePings(t *testing.T) {
	m := newMesh()
	m.echoing = true
	m.run(time.Second)
	m.pings = 0
	m.run(time.Second)
	if m.pings > 0 {
		t.Errorf("%d pings on the control lanes", m.pings)
	}
	m.stall(1, never)
	if took := m.until(time.Second, m.agreed); took > 30*ms {
		t.Errorf("a frozen node is agreed on after %v", took)
	}
}
