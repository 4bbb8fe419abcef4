package health

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A coreUse is how many cores a node runs on, and for how many more it waits.
type coreUse struct{ runs, denied float64 }

// work has each node report its use every 100 ms, and returns how long done took to hold, or never.
func (m *mesh) work(limit time.Duration, use func(cluster.NodeID) coreUse, done func() bool) time.Duration {
	const lap = 100 * ms
	return m.until(limit, func() bool {
		for _, id := range nodes {
			if u := use(id); m.now%lap == 0 {
				m.monitors[id].NoteProcessorTime(time.Duration(u.runs*float64(lap)), time.Duration(u.denied*float64(lap)), time.Duration(u.denied*float64(lap)))
			}
		}
		return done()
	})
}

func firstAndRest(first, rest coreUse) func(cluster.NodeID) coreUse {
	return func(id cluster.NodeID) coreUse {
		if id == 1 {
			return first
		}
		return rest
	}
}

func TestANodeThatGetsHalfOfItsProcessorTimeIsDemotedForAsLongAsThatLasts(t *testing.T) {
	m, healthy := newMesh(), coreUse{1, 0.05}
	m.echoing = true
	m.work(time.Second, firstAndRest(healthy, healthy), m.anyAgreed)
	if m.work(2*time.Second, firstAndRest(coreUse{1, 1}, healthy), m.agreed) == never {
		t.Fatal("it is not demoted")
	}
	cleared := func() bool { return !m.agreed() }
	if took := m.work(5*time.Second, firstAndRest(coreUse{0.5, 0.5}, healthy), cleared); took != never {
		t.Fatalf("without its load, it is no longer suspected after %v", took)
	}
	if m.work(3*time.Second, firstAndRest(healthy, healthy), cleared) == never {
		t.Error("it is still suspected once it has its cores back")
	}
}

func TestWaitsForACoreThatNoOtherLeaderWouldBeSparedDeposeNobody(t *testing.T) {
	for condition, use := range map[string]func(cluster.NodeID) coreUse{
		"every node is denied half": firstAndRest(coreUse{1, 1.2}, coreUse{1, 1}),
		"one node has a hot group":  firstAndRest(coreUse{1.9, 0.1}, coreUse{0.3, 0}),
		"an idle node waits":        firstAndRest(coreUse{0.01, 0.05}, coreUse{0.01, 0}),
	} {
		m := newMesh()
		m.echoing = true
		if took := m.work(4*time.Second, use, m.anyAgreed); took != never {
			t.Errorf("%s: a majority suspects a node after %v", condition, took)
		}
	}
}

func TestEachSpellOfStarvationDemotesANodeAndItIsWeakBetweenThem(t *testing.T) {
	m, healthy := newMesh(), coreUse{1, 0.05}
	m.echoing = true
	well, starved := firstAndRest(healthy, healthy), firstAndRest(coreUse{1, 1}, healthy)
	weakFor := func() time.Duration { return m.monitors[2].Reports(nil)[0].WeakFor }
	forever := func() bool { return false }
	m.work(time.Second, well, m.anyAgreed)
	var added time.Duration
	for spell := range 3 {
		before := weakFor()
		m.work(time.Second, starved, forever)
		if !m.agreed() {
			t.Fatalf("it is not demoted in spell %d", spell)
		}
		m.work(3*time.Second, well, func() bool { return !m.agreed() })
		after := weakFor()
		if after-before < max(10*time.Second, 3*added/2) {
			t.Fatalf("spell %d makes it weak for %v more, and the last did for %v", spell, after-before, added)
		}
		added = after - before
		m.work(5*time.Second, well, forever)
		if fallen := after - weakFor(); fallen < 4*time.Second || fallen > 6*time.Second {
			t.Fatalf("after 5 s in good health it is weak for %v less", fallen)
		}
	}
}

func TestANodeThatIsMostlyStoppedStaysDemotedThoughTheOthersWaitForCoresToo(t *testing.T) {
	m := newMesh()
	m.echoing = true
	crowded := firstAndRest(coreUse{1, 0.15}, coreUse{1, 0.15})
	m.work(2*time.Second, crowded, m.anyAgreed)
	m.stalled = func(id cluster.NodeID) bool { return id == 1 && m.now%(100*ms) < 70*ms }
	m.work(2*time.Second, crowded, func() bool { return false })
	if took := m.work(2*time.Second, crowded, func() bool { return !m.agreed() }); took != never {
		t.Errorf("it is not suspected after %v", took)
	}
}

func TestAStarvedNodeStaysSuspectedOverAnIdleLink(t *testing.T) {
	m, starved := inZones(4*ms), firstAndRest(coreUse{1, 1}, coreUse{1, 0.05})
	m.idle = true
	m.stalled = func(id cluster.NodeID) bool { return id == 1 && m.now%(10*ms) > 5*ms }
	m.work(5*time.Second, starved, func() bool { return false })
	if took := m.work(5*time.Second, starved, func() bool { return !m.monitors[2].Suspects(1) }); took != never {
		t.Errorf("it is cleared after %v", took)
	}
}

// A sharedHost keeps each of its nodes waiting for the same share of the time that it runs.
// The first node leads. Like real ones, the nodes measure after 60 ms of work, or when their monitor asks.
type sharedHost struct {
	*mesh
	unnoted map[cluster.NodeID]coreUse // in seconds
	scaling float64                    // the share of their waits that would grow with their load
}

func newSharedHost() sharedHost {
	h := sharedHost{newMesh(), map[cluster.NodeID]coreUse{}, 1}
	h.echoing = true
	return h
}

func (h sharedHost) work(limit time.Duration, use func(cluster.NodeID) coreUse, done func() bool) time.Duration {
	const lap = 100 * ms
	return h.until(limit, func() bool {
		for _, id := range nodes {
			if h.now%lap != 0 {
				break
			}
			u := h.unnoted[id]
			u = coreUse{u.runs + use(id).runs*lap.Seconds(), u.denied + use(id).denied*lap.Seconds()}
			if m := h.monitors[id]; u.runs >= 0.06 || m.WantsProcessorTime() {
				m.NoteProcessorTime(time.Duration(u.runs*1e9), time.Duration(u.denied*1e9), time.Duration(h.scaling*u.denied*1e9))
				u = coreUse{}
			}
			h.unnoted[id] = u
		}
		return done()
	})
}

func TestABusyLeaderIsNotBlamedForAHostThatKeepsItsIdleFollowersWaitingToo(t *testing.T) {
	for _, leader := range []float64{0.5, 1, 3} {
		for _, follower := range []float64{0.02, 0.1} {
			for calm := time.Duration(0); calm < 4*time.Second; calm += 700 * ms {
				waiting := func(share float64) func(cluster.NodeID) coreUse {
					return firstAndRest(coreUse{leader, leader * share}, coreUse{follower, follower * share})
				}
				h := newSharedHost()
				h.work(calm, waiting(0.02), h.anyAgreed)
				if took := h.work(3*time.Second, waiting(0.8), h.anyAgreed); took != never {
					t.Fatalf("a leader on %v cores, with followers on %v, is suspected %v into a spell that began at %v", leader, follower, took, calm)
				}
			}
		}
	}
}

func TestIdleFollowersDemoteALeaderThatAloneIsKeptWaiting(t *testing.T) {
	h, follower := newSharedHost(), coreUse{0.02, 0.001}
	h.work(4*time.Second, firstAndRest(coreUse{1, 0.05}, follower), h.anyAgreed)
	if h.work(time.Second, firstAndRest(coreUse{1, 1}, follower), h.agreed) == never {
		t.Fatal("it is not demoted")
	}
	if took := h.work(5*time.Second, firstAndRest(coreUse{0.5, 0.5}, follower), func() bool { return !h.agreed() }); took != never {
		t.Errorf("it is cleared after %v", took)
	}
}

func TestIdleFollowersThatWaitAtEachWakeUpDemoteALeaderAtHalfSpeed(t *testing.T) {
	h, follower := newSharedHost(), coreUse{0.07, 0.05}
	h.scaling = 0.05
	h.work(2*time.Second, firstAndRest(coreUse{1, 0.05}, follower), h.anyAgreed)
	if h.work(2*time.Second, firstAndRest(coreUse{0.5, 0.5}, follower), h.agreed) == never {
		t.Error("it is not demoted")
	}
}
