package health

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

const (
	ms    = time.Millisecond
	never = time.Hour
)

// A mesh is five monitors that share a group, and exchange data every millisecond unless idle.
type mesh struct {
	members  cluster.Members
	monitors map[cluster.NodeID]*Monitor
	now      time.Duration
	inFlight []delivery
	sent     int

	pings int // on the control lane

	idle    bool
	echoing bool // the data carries echoes, so that pings are not the only sign of life
	delay   func(from, to cluster.NodeID, lane message.Lane) time.Duration
	stalled func(cluster.NodeID) bool
	lossy   func(from, to cluster.NodeID) bool // one segment in twenty is sent again
}

type delivery struct {
	message.Message
	at time.Duration
}

var nodes = []cluster.NodeID{1, 2, 3, 4, 5}

func newMesh() *mesh {
	m := &mesh{members: cluster.Founders(nodes), monitors: map[cluster.NodeID]*Monitor{}}
	for _, id := range nodes {
		m.monitors[id] = New(id)
		m.monitors[id].Watch([]cluster.Group{{Members: m.members}})
	}
	m.heal()
	return m
}

func (m *mesh) heal() {
	m.delay = func(_, _ cluster.NodeID, _ message.Lane) time.Duration { return 0 }
	m.stalled = func(cluster.NodeID) bool { return false }
	m.lossy = func(_, _ cluster.NodeID) bool { return false }
}

// delayFrom delays all that node sends on the given lanes.
func (m *mesh) delayFrom(node cluster.NodeID, d time.Duration, lanes ...message.Lane) {
	m.delay = func(from, _ cluster.NodeID, lane message.Lane) time.Duration {
		if from == node && slices.Contains(lanes, lane) {
			return d
		}
		return 0
	}
}

func (m *mesh) stall(node cluster.NodeID, d time.Duration) {
	end := m.now + d
	m.stalled = func(id cluster.NodeID) bool { return id == node && m.now < end }
}

func (m *mesh) turn(id cluster.NodeID) {
	monitor := m.monitors[id]
	send := func(to cluster.NodeID, body message.Body) {
		msg := message.Message{From: id, Route: message.Direct(to), Body: body}
		if delay := m.delay(id, to, msg.Lane()); delay != never {
			m.inFlight = append(m.inFlight, delivery{msg, m.now + delay})
		}
		m.sent++
		if ping, ok := body.(*message.Ping); ok && ping.Lane == message.Control {
			m.pings++
		}
	}
	monitor.Advance(m.now)
	arrived := func(d delivery) bool { return d.To == id && d.at < m.now }
	waiting := slices.Clone(m.inFlight)
	m.inFlight = slices.DeleteFunc(m.inFlight, arrived)
	for _, d := range waiting {
		if arrived(d) {
			if reply := Reply(&d.Message, 0); reply != nil {
				send(reply.To, reply.Body)
			}
			monitor.Receive(&d.Message, 0)
		}
	}
	for _, other := range nodes {
		if !m.idle {
			monitor.NoteTraffic(other)
			resent := map[bool]int{true: 1}[m.lossy(id, other) && m.now%(10*ms) == 0]
			monitor.NoteSegments(other, 2, resent)
		}
		if m.echoing && other != id {
			send(other, monitor.Sending(other, message.Data))
		}
	}
	monitor.Judge()
	monitor.Flush(send)
}

// until runs for at most limit, and returns how long done took to hold, or never.
func (m *mesh) until(limit time.Duration, done func() bool) time.Duration {
	for began := m.now; m.now-began < limit; {
		m.now += ms
		for _, id := range nodes {
			if !m.stalled(id) {
				m.turn(id)
			}
		}
		if done() {
			return m.now - began
		}
	}
	return never
}

func (m *mesh) run(d time.Duration) { m.until(d, func() bool { return false }) }

// agreed reports whether node 2 knows that a majority suspects node 1.
func (m *mesh) agreed() bool { return m.monitors[2].MajoritySuspects(1, m.members) }

func (m *mesh) anyAgreed() bool {
	return slices.ContainsFunc(nodes, func(observer cluster.NodeID) bool {
		return slices.ContainsFunc(nodes, func(id cluster.NodeID) bool { return m.monitors[observer].MajoritySuspects(id, m.members) })
	})
}

func TestHowSoonAMajoritySuspectsABadNode(t *testing.T) {
	for _, c := range []struct {
		fault  string
		strike func(*mesh)
		within time.Duration
	}{
		{"frozen", func(m *mesh) { m.stall(1, never) }, 30 * ms},
		{"unable to send", func(m *mesh) { m.delayFrom(1, never, message.Control, message.Data) }, 30 * ms},
		{"80 ms late", func(m *mesh) { m.delayFrom(1, 80*ms, message.Control, message.Data) }, 30 * ms},
		{"losing 5% of what it sends", func(m *mesh) { m.lossy = func(from, _ cluster.NodeID) bool { return from == 1 } }, 150 * ms},
		{"losing 5% of what it is sent", func(m *mesh) { m.lossy = func(_, to cluster.NodeID) bool { return to == 1 } }, 150 * ms},
		{"stuck on the data lane alone", func(m *mesh) { m.delayFrom(1, never, message.Data) }, 150 * ms},
	} {
		m := newMesh()
		m.run(time.Second)
		c.strike(m)
		if took := m.until(time.Second, m.agreed); took > c.within {
			t.Errorf("%s: agreed after %v, not within %v", c.fault, took, c.within)
		}
	}
}

// They also make pings rarer, so the first may leave some time after the freeze.
func TestPastStallsLengthenTheWaitForAPingToHalfATimeoutAtMost(t *testing.T) {
	m := newMesh()
	m.run(time.Second)
	for range 3 {
		for _, node := range nodes {
			m.stall(node, 150*ms)
			m.run(400 * ms)
		}
	}
	m.stall(1, never)
	interval := m.monitors[2].peer(1).leastInterval
	if took := m.until(time.Second, m.agreed); took < 100*ms || took > 110*ms+interval {
		t.Errorf("agreed after %v, with a ping every %v", took, interval)
	}
}

func TestClientsAreToldToAvoidASlowNodeByItselfAndByOthers(t *testing.T) {
	m := newMesh()
	m.run(time.Second)
	m.delayFrom(1, 80*time.Millisecond, message.Control, message.Data)
	m.run(200 * time.Millisecond)
	for _, node := range []cluster.NodeID{1, 2} {
		if got := m.monitors[node].Avoided(nil); len(got) != 1 || got[0] != 1 {
			t.Errorf("n%d tells its clients to avoid %v", node, got)
		}
	}
}

func TestClientsAreNotToldToAvoidANodeThatIsOnlyOnProbation(t *testing.T) {
	m := newMesh()
	m.run(time.Second)
	m.stalled = func(id cluster.NodeID) bool { return id == 1 }
	m.run(100 * time.Millisecond)
	m.stalled = func(cluster.NodeID) bool { return false }
	m.run(500 * time.Millisecond)
	if got := m.monitors[2].Avoided(nil); len(got) > 0 || !m.monitors[2].Avoids(1) {
		t.Errorf("n2 tells its clients to avoid %v; n1 is on probation: %v", got, m.monitors[2].Avoids(1))
	}
}

func TestASlowNodeStaysSuspected(t *testing.T) {
	for fault, strike := range map[string]func(*mesh){
		"80 ms late": func(m *mesh) { m.delayFrom(1, 80*ms, message.Control, message.Data) },
		"running 30% of the time": func(m *mesh) {
			m.stalled = func(id cluster.NodeID) bool { return id == 1 && m.now%(100*ms) < 70*ms }
		},
	} {
		m := newMesh()
		m.run(time.Second)
		strike(m)
		m.run(time.Second)
		if took := m.until(10*time.Second, func() bool { return !m.agreed() }); took != never {
			t.Errorf("%s: no longer suspected after %v", fault, took)
		}
	}
}

func TestNobodyIsSuspectedWithoutCause(t *testing.T) {
	for condition, set := range map[string]func(*mesh){
		"every node stalls at once": func(m *mesh) {
			m.stalled = func(cluster.NodeID) bool { return m.now%time.Second < 150*ms }
		},
		"every link is slow": func(m *mesh) {
			m.delay = func(_, _ cluster.NodeID, _ message.Lane) time.Duration { return 40 * ms }
		},
		"three nodes are in one zone, and two in another": func(m *mesh) {
			m.delay = func(from, to cluster.NodeID, _ message.Lane) time.Duration {
				return map[bool]time.Duration{true: 10 * ms}[from%2 != to%2]
			}
		},
		"every link loses 5%": func(m *mesh) { m.lossy = func(_, _ cluster.NodeID) bool { return true } },
		"one link is cut": func(m *mesh) {
			m.delay = func(from, to cluster.NodeID, _ message.Lane) time.Duration {
				return map[bool]time.Duration{true: never}[from+to == 3]
			}
		},
	} {
		m := newMesh()
		m.run(time.Second)
		set(m)
		if took := m.until(10*time.Second, m.anyAgreed); took != never {
			t.Errorf("%s: a majority suspects a node after %v", condition, took)
		}
	}
}

func TestAStallThatEndsIsWaitedOutNextTime(t *testing.T) {
	m := newMesh()
	m.run(time.Second)
	for round, wantSuspected := range []bool{true, false, false} {
		m.stall(1, 40*ms)
		if suspected := m.until(5*time.Second, m.agreed) != never; suspected != wantSuspected {
			t.Fatalf("stall %d: suspected = %v", round, suspected)
		}
		m.run(time.Second)
	}
}

func TestAnOutageDoesNotDelayTheNextSuspicion(t *testing.T) {
	m := newMesh()
	m.run(time.Second)
	m.stall(1, time.Second)
	m.run(time.Second + 30*ms)
	if m.agreed() {
		t.Error("it is still suspected after it has woken")
	}
	m.stall(1, time.Second)
	if took := m.until(time.Second, m.agreed); took > 30*ms {
		t.Errorf("agreed after %v", took)
	}
}

func TestAFaultDoesNotDelayTheNextSuspicion(t *testing.T) {
	for fault, strike := range map[string]func(*mesh, cluster.NodeID){
		"frozen":     func(m *mesh, node cluster.NodeID) { m.stall(node, never) },
		"80 ms late": func(m *mesh, node cluster.NodeID) { m.delayFrom(node, 80*ms, message.Control, message.Data) },
		"running 30% of the time": func(m *mesh, node cluster.NodeID) {
			m.stalled = func(id cluster.NodeID) bool { return id == node && m.now%(100*ms) < 70*ms }
		},
	} {
		m := newMesh()
		m.run(time.Second)
		for _, node := range nodes {
			strike(m, node)
			m.run(4 * time.Second)
			m.heal()
			m.run(3 * time.Second)
		}
		if m.anyAgreed() {
			t.Errorf("%s: a node is still suspected", fault)
		}
		m.stall(1, never)
		if took := m.until(time.Second, m.agreed); took > 30*ms {
			t.Errorf("after each node was %s: agreed after %v", fault, took)
		}
	}
}

func TestProbationDoublesWithEachRelapseAndIsForgiven(t *testing.T) {
	m := newMesh()
	m.run(time.Second)
	probation := func() time.Duration {
		m.stall(1, 300*ms)
		m.run(300 * ms)
		return m.until(time.Minute, func() bool { return !m.monitors[2].Avoids(1) }).Round(time.Second)
	}
	got := []time.Duration{probation(), probation(), probation()}
	m.run(2 * forgiveAfter)
	got = append(got, probation())
	if want := []time.Duration{time.Second, 2 * time.Second, 4 * time.Second, 2 * time.Second}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAnIdleLinkIsSeldomPinged(t *testing.T) {
	m := newMesh()
	m.idle = true
	m.run(5 * time.Second)
	m.sent = 0
	m.run(10 * time.Second)
	const links, perLinkAndSecond = 5 * 4, 6 // a ping and a pong on each of two lanes, and some slack
	if m.sent > 10*links*perLinkAndSecond {
		t.Errorf("%d messages in ten seconds", m.sent)
	}
}
