package health

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A crowdedHost stops its node, starves it and delays what it sends, by amounts that change from spell to spell.
type crowdedHost struct {
	stolen            float64
	lag               time.Duration
	spellEnds, wakeAt time.Duration
}

// depositions runs the mesh on such hosts. It counts how often a majority comes to suspect a node that may have been leading.
func (m *mesh) depositions(d time.Duration, seed uint64) (count int) {
	random := rand.New(rand.NewPCG(seed, 0))
	var hosts [6]crowdedHost
	var accusedAt [6]time.Duration
	m.stalled = func(id cluster.NodeID) bool { return m.now < hosts[id].wakeAt }
	m.delay = func(from, _ cluster.NodeID, _ message.Lane) time.Duration { return hosts[from].lag }
	use := func(id cluster.NodeID) coreUse { return coreUse{2 - 2*hosts[id].stolen, 2 * hosts[id].stolen} }
	m.work(d, use, func() bool {
		for _, id := range nodes {
			h := &hosts[id]
			if m.now >= h.spellEnds {
				h.spellEnds = m.now + time.Duration(2*float64(time.Second)*random.ExpFloat64())
				h.stolen, h.lag = 0.6*math.Pow(random.Float64(), 4), time.Duration(float64(90*ms)*math.Pow(random.Float64(), 8))
			}
			if m.now > h.wakeAt+5*ms && random.Float64() < h.stolen/40 {
				h.wakeAt = m.now + min(time.Duration(float64(8*ms)*math.Exp(random.ExpFloat64()/1.3)), 120*ms)
			}
			if m.monitors[id%5+1].MajoritySuspects(id, m.members) {
				if m.now-accusedAt[id] > minProbation {
					count++
				}
				accusedAt[id] = m.now
			}
		}
		return false
	})
	m.heal()
	return count
}

func TestNodesOnCrowdedHostsSoonStopDeposingEachOther(t *testing.T) {
	for seed := range uint64(3) {
		m := newMesh()
		m.run(2 * time.Second)
		first, later := m.depositions(10*time.Second, seed), m.depositions(time.Minute, seed+100)
		t.Logf("%d in the first 10 s, and %d in the next minute", first, later)
		if first > 5 || later > 5 {
			t.Error("that is too many")
		}
	}
}

func TestAMomentOfLagDeposesNobody(t *testing.T) {
	m := newMesh()
	m.echoing = true
	m.run(time.Second)
	m.queueAt(45*ms, 1)
	during := m.until(500*ms, m.anyAgreed)
	m.heal()
	if during != never || m.until(time.Second, m.anyAgreed) != never {
		t.Error("a majority suspects it")
	}
}

func TestOneLongPauseDelaysLaterFailoversLittle(t *testing.T) {
	m := newMesh()
	m.run(time.Second)
	m.stall(2, 150*ms)
	m.run(3 * time.Second)
	m.stall(1, never)
	if took := m.until(time.Second, m.agreed); took > 100*ms {
		t.Errorf("agreed after %v", took)
	}
}

func TestANodeThatKeepsPausingBecomesWeak(t *testing.T) {
	m := newMesh()
	m.run(time.Second)
	m.stalled = func(id cluster.NodeID) bool { return id == 1 && m.now%(3*time.Second) < 200*ms }
	m.run(16 * time.Second)
	if reports := m.monitors[2].Reports(nil); reports[0].WeakFor < 15*time.Second || reports[1].WeakFor != 0 {
		t.Errorf("it is weak for %v, and the next node for %v", reports[0].WeakFor, reports[1].WeakFor)
	}
}
