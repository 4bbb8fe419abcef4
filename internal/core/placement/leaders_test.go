package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/health"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

type balancing struct {
	*model
	Balancer
	now time.Duration
}

// run lets so many seconds pass, and returns the number of transfers.
func (b *balancing) run(seconds int, rate func(g int) float64) (transfers int) {
	for range seconds {
		b.now += time.Second
		for g := range b.m.Groups {
			b.work[cluster.GroupID(g)] += uint64(rate(g))
		}
		for _, s := range b.Transfers(b.m, b.view(), b.now) {
			b.apply(s)
			transfers++
		}
	}
	return transfers
}

func idle(int) float64 { return 0 }

func TestLeadersReturnAfterAFailure(t *testing.T) {
	for name, rate := range map[string]func(int) float64{"idle": idle, "busy": func(int) float64 { return 40_000 }} {
		b := &balancing{model: newModel(t, unzoned(5), 64, 5)}
		if n := b.run(20, rate); n != 0 {
			t.Errorf("%s: %d transfers in a new cluster", name, n)
		}
		b.down[2] = true
		b.run(1, rate)
		b.down[2] = false
		if n := b.run(1, rate); n != 0 {
			t.Errorf("%s: %d transfers to a node that has only just returned", name, n)
		}
		if b.run(20, rate); b.spread(ledBy) > 1 {
			t.Errorf("%s: nodes differ by %d leaders", name, b.spread(ledBy))
		}
	}
}

func TestANodeGetsNoLeadershipUntilAllItsVotersHaveCaughtUp(t *testing.T) {
	b := &balancing{model: newModel(t, unzoned(5), 64, 5)}
	b.down[2] = true
	b.run(1, idle)
	b.down[2], b.behind = false, 2
	b.run(20, idle)
	for g, group := range b.m.Groups {
		if group.Leader == 2 {
			t.Fatalf("it leads group %d", g)
		}
	}
	b.behind = 0
	if b.run(20, idle); b.spread(ledBy) > 1 {
		t.Errorf("afterwards nodes differ by %d leaders", b.spread(ledBy))
	}
}

func TestSteadyPeakCausesNoElections(t *testing.T) {
	for seed := range uint64(5) {
		r := rand.New(rand.NewPCG(seed, 0))
		rates := make([]float64, 64)
		for section := range 10_000 {
			rates[r.IntN(64)] += 300_000 / float64(section+1)
		}
		b := &balancing{model: newModel(t, unzoned(5), 64, 5)}
		if n := b.run(600, func(g int) float64 { return rates[g] * (0.7 + 0.6*r.Float64()) }); n != 0 {
			t.Errorf("seed %d: %d transfers", seed, n)
		}
	}
}

func TestHotGroupsAreParted(t *testing.T) {
	b := &balancing{model: newModel(t, unzoned(5), 64, 5)}
	b.elect()
	var hot []int
	for g, group := range b.m.Groups {
		if group.Leader == 1 && len(hot) < 2 {
			hot = append(hot, g)
		}
	}
	rate := func(g int) float64 {
		if g == hot[0] || g == hot[1] {
			return 200_000
		}
		return 1000
	}
	if b.run(30, rate); b.m.Groups[hot[0]].Leader == b.m.Groups[hot[1]].Leader {
		t.Error("one node leads both")
	}
	if n := b.run(300, rate); n != 0 {
		t.Errorf("%d transfers once they were parted", n)
	}
}

func TestNodeWithDiskTroubleGetsNoLeaders(t *testing.T) {
	b := &balancing{model: newModel(t, unzoned(3), 12, 3)}
	b.down[2] = true
	b.elect()
	b.down[2], b.sick = false, 2
	b.run(20, idle)
	for g, group := range b.m.Groups {
		if group.Leader == 2 {
			t.Errorf("it leads group %d", g)
		}
	}
}

func TestLeadersStayWhileDisksAreSlow(t *testing.T) {
	b := &balancing{model: newModel(t, unzoned(5), 64, 5)}
	b.down[2] = true
	b.run(1, idle)
	b.down[2], b.strained = false, true
	if n := b.run(20, idle); n != 0 {
		t.Errorf("%d transfers", n)
	}
	if b.strained = false; b.run(20, idle) == 0 {
		t.Error("no transfers afterwards")
	}
}

func TestAnOverloadedNodeIsGivenNoGroupForBalance(t *testing.T) {
	b := &balancing{model: newModel(t, unzoned(5), 64, 5)}
	b.run(5, idle)
	rate := func(g int) float64 { // most groups are idle, and must not hide the queues of the rest
		if g == 0 {
			return 100_000
		} else if g < 15 {
			return 5_000
		}
		return 0
	}
	b.queued = func(cluster.NodeID) bool { return true }
	if n := b.run(20, rate); n != 0 {
		t.Errorf("%d transfers while every node is overloaded", n)
	}
	hot := b.m.Groups[0].Leader
	b.queued = func(n cluster.NodeID) bool { return n == hot }
	if b.run(20, rate) == 0 {
		t.Error("the only overloaded node is not relieved")
	}
}

func TestAHealedNodeGetsItsShareFromOverloadedOnes(t *testing.T) {
	b := &balancing{model: newModel(t, unzoned(5), 64, 5)}
	busy := func(int) float64 { return 5_000 }
	b.queued, b.down[2] = func(cluster.NodeID) bool { return true }, true
	b.run(5, busy)
	b.down[2] = false
	b.run(2, busy)
	if b.spread(ledBy) > 2 {
		t.Errorf("the nodes lead %v", b.leaderships())
	}
}

func TestAHealedNodeHasItsShareBackAtTheSecondLook(t *testing.T) {
	b := &balancing{model: newModel(t, unzoned(5), 64, 5)}
	b.down[2] = true
	b.run(5, idle)
	b.down[2] = false
	if b.run(2, idle); b.spread(ledBy) > 1 {
		t.Errorf("nodes differ by %d leaders", b.spread(ledBy))
	}
}

func TestProbationKeepsANodeFromSucceedingOnlyIfAMajorityIsLeft(t *testing.T) {
	for onProbation, want := range map[cluster.NodeID]int{1: 3, 3: 4} {
		b := &balancing{model: newModel(t, unzoned(5), 64, 5)}
		b.elect()
		b.run(3, idle)
		successors := b.Successors(b.m, b.viewWith(func(r *Report) {
			for n := range onProbation {
				r.Neighbours = append(r.Neighbours, health.Report{Node: 2 + n, Avoided: true})
			}
		}))
		heirs := map[cluster.NodeID]bool{}
		for g, group := range b.m.Groups {
			if group.Leader == 1 {
				heirs[successors[g][0]] = true
			}
		}
		if len(heirs) != want {
			t.Errorf("with %d on probation, n1's groups go to %v", onProbation, heirs)
		}
	}
}

func TestSuccessorsShareALostNodesLoad(t *testing.T) {
	b := &balancing{model: newModel(t, unzoned(5), 64, 5)}
	b.elect()
	hot := slices.IndexFunc(b.m.Groups, func(g cluster.Group) bool { return g.Leader == 1 })
	b.run(3, func(g int) float64 { return map[bool]float64{true: 10_000, false: 1000}[g == hot] })

	successors := b.Successors(b.m, b.view())
	inherited := map[cluster.NodeID]int{}
	for g, group := range b.m.Groups {
		if group.Leader == 1 {
			inherited[successors[g][0]]++
		}
	}
	if len(inherited) != 4 || inherited[successors[hot][0]] != 1 {
		t.Errorf("the hot group goes to n%d, and the nodes inherit %v", successors[hot][0], inherited)
	}
}
