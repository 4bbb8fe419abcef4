package placement

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/health"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// viewWith is view, after edit has changed each node's report.
func (c *model) viewWith(edit func(*Report)) View {
	reports := c.reports()
	for i := range reports {
		edit(&reports[i])
	}
	return See(c.m, reports)
}

// runWeak is run without load, while all find each of the given nodes weak for so long.
func (b *balancing) runWeak(weak map[cluster.NodeID]time.Duration) (last View) {
	for range 10 {
		b.now += time.Second
		last = b.viewWith(func(r *Report) {
			for node, left := range weak {
				r.Neighbours = append(r.Neighbours, health.Report{Node: node, WeakFor: left})
			}
		})
		for _, s := range b.Transfers(b.m, last, b.now) {
			b.apply(s)
		}
	}
	return last
}

// shares returns each node's sum of the amounts of the groups that it has.
func (c *model) shares(has func(cluster.Group, cluster.NodeID) bool, amount func(g int) float64) map[cluster.NodeID]float64 {
	sums := map[cluster.NodeID]float64{}
	for _, n := range c.m.Nodes {
		for g, group := range c.m.Groups {
			if has(group, n.ID) {
				sums[n.ID] += amount(g)
			}
		}
	}
	return sums
}

func (c *model) leaderships() map[cluster.NodeID]float64 {
	return c.shares(ledBy, func(int) float64 { return 1 })
}

// overMean returns the greatest share, as a multiple of the mean.
func overMean(shares map[cluster.NodeID]float64) float64 {
	total := 0.0
	for _, share := range shares {
		total += share
	}
	return slices.Max(slices.Collect(maps.Values(shares))) * float64(len(shares)) / total
}

func TestAWeakNodeLeadsNothingAndSucceedsLast(t *testing.T) {
	b := &balancing{model: newModel(t, unzoned(5), 64, 5)}
	v := b.runWeak(map[cluster.NodeID]time.Duration{2: time.Minute})
	if led := b.leaderships(); led[2] != 0 || overMean(led) > 1 {
		t.Errorf("the nodes lead %v", led)
	}
	for g, nodes := range b.Successors(b.m, v) {
		if len(nodes) != 4 || nodes[3] != 2 {
			t.Fatalf("group %d has the successors %v", g, nodes)
		}
	}
	b.runWeak(nil)
	if b.spread(ledBy) > 1 {
		t.Errorf("afterwards the nodes lead %v", b.leaderships())
	}
}

func TestWhereMostNodesAreWeakOnlyTheWeakestIsSpared(t *testing.T) {
	b := &balancing{model: newModel(t, unzoned(5), 64, 5)}
	b.runWeak(map[cluster.NodeID]time.Duration{1: time.Second, 2: time.Minute, 3: 2 * time.Minute, 4: time.Second})
	if led := b.leaderships(); len(led) != 4 || led[3] != 0 || overMean(led) > 1 {
		t.Errorf("the nodes lead %v", led)
	}
}

func TestAWeakNodeLeadsIfItIsNeededForAMajority(t *testing.T) {
	b := &balancing{model: newModel(t, unzoned(3), 12, 3)}
	b.down[3] = true
	b.runWeak(map[cluster.NodeID]time.Duration{2: time.Minute})
	if led := b.leaderships(); led[1] != 6 || led[2] != 6 {
		t.Errorf("the nodes lead %v", led)
	}
}

func TestLeadersStayInThePreferredZoneWhileItHasAHealthyNode(t *testing.T) {
	b := &balancing{model: newModel(t, []string{"a", "a", "b", "b", "c"}, 60, 5)}
	b.take(PreferLeaders(b.m, "a"))
	expect := func(when string, want map[cluster.NodeID]float64) {
		t.Helper()
		if led := b.leaderships(); !maps.Equal(led, want) {
			t.Fatalf("%s, the nodes lead %v", when, led)
		}
	}
	b.run(10, idle)
	expect("at first", map[cluster.NodeID]float64{1: 30, 2: 30})
	b.down[1] = true
	b.run(10, idle)
	expect("with one down", map[cluster.NodeID]float64{2: 60})
	b.runWeak(map[cluster.NodeID]time.Duration{2: time.Minute})
	expect("with the other weak", map[cluster.NodeID]float64{3: 20, 4: 20, 5: 20})
	b.down[1] = false
	b.run(10, idle)
	expect("once both are well", map[cluster.NodeID]float64{1: 30, 2: 30})
}

func TestAZoneIsPreferredOnlyIfItExists(t *testing.T) {
	c := newModel(t, []string{"a", "b", "c"}, 4, 3)
	if _, err := PreferLeaders(c.m, "d"); err == nil {
		t.Error("a zone without nodes is accepted")
	}
}

func TestAfterGrowthAndADrainNoNodeHasMuchMoreThanItsShareOfSkewedWork(t *testing.T) {
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 0))
		rates := make([]float64, 64)
		for section := range 10_000 {
			rates[r.IntN(64)] += 300_000 / float64(section+1)
		}
		rate := func(g int) float64 { return rates[g] }
		withRates := func(report *Report) {
			for i, replica := range report.Replicas {
				if replica.Group != cluster.PlacementGroup {
					report.Replicas[i].Rate = uint64(rates[replica.Group])
				}
			}
		}
		b := &balancing{model: newModel(t, unzoned(5), 64, 5)}
		check := func(when string) {
			b.settle()
			b.run(10, rate)
			weights, _ := weigh(64, measure{amounts: rates})
			load := b.shares(replicaOn, func(g int) float64 { return weights[g] })
			for g, group := range b.m.Groups {
				load[group.Leader] += 2 * weights[g] // a leader has about three times the work of a follower
			}
			if most := overMean(load); most > 1.25 {
				t.Errorf("seed %d, after %s: a node has %.2f times the mean load", seed, when, most)
			}
			if again := Rebalance(b.m, b.viewWith(withRates)); when == "growth" && !slices.EqualFunc(again.Groups, b.m.Groups, sameIntent) {
				t.Errorf("seed %d: a second rebalance moves more", seed)
			}
		}
		b.run(10, rate)
		for range 10 {
			b.add("")
		}
		b.m = Rebalance(b.m, b.viewWith(withRates))
		check("growth")
		b.take(Drain(b.m, b.viewWith(withRates), "n7"))
		check("a drain")
	}
}

func sameIntent(a, b cluster.Group) bool { return slices.Equal(a.Intended, b.Intended) }

func TestTheNodesOfAGroupWithMostBytesGetFewOthers(t *testing.T) {
	c := newModel(t, unzoned(3), 24, 3)
	for range 3 {
		c.add("")
	}
	c.m = Rebalance(c.m, c.viewWith(func(report *Report) {
		for i, r := range report.Replicas {
			if r.Group == 5 {
				report.Replicas[i].Bytes = 1 << 30
			}
		}
	}))
	held := c.shares(replicaOn, func(int) float64 { return 1 })
	if slices.ContainsFunc(c.m.Groups[5].Intended, func(n cluster.NodeID) bool { return held[n] > 2 }) {
		t.Errorf("the large group is on %v, and the nodes have so many replicas: %v", c.m.Groups[5].Intended, held)
	}
}

func TestAReplicasRateFollowsItsWorkAndNotItsPast(t *testing.T) {
	var meters Meters
	replicas := []Replica{{Group: 3, Work: 1 << 40}}
	for range 30 {
		replicas[0].Work += 1000
		meters.SetRates(replicas, time.Second)
	}
	if rate := replicas[0].Rate; rate < 990 || rate > 1000 {
		t.Errorf("the rate is %d", rate)
	}
}

func TestNodesThatAreWeakAlikeKeepTheirGroups(t *testing.T) {
	b := &balancing{model: newModel(t, unzoned(5), 64, 5)}
	b.runWeak(map[cluster.NodeID]time.Duration{1: time.Minute, 2: 90 * time.Second, 3: 70 * time.Second, 4: 50 * time.Second})
	if b.spread(ledBy) > 1 {
		t.Errorf("the nodes lead %v", b.leaderships())
	}
}

func TestTwoWeakNodesDoNotPassTheirGroupsToAndFro(t *testing.T) {
	b := &balancing{model: newModel(t, unzoned(5), 64, 5)}
	b.runWeak(map[cluster.NodeID]time.Duration{1: 5 * time.Minute, 2: 4 * time.Minute})
	b.runWeak(map[cluster.NodeID]time.Duration{1: 4 * time.Minute, 2: 5 * time.Minute})
	if led := b.leaderships(); led[1] != 0 || led[2] != 16 {
		t.Errorf("the nodes lead %v", led)
	}
}

func TestWhileANodeIsWeakTransfersForBalanceAreRationed(t *testing.T) {
	b := &balancing{model: newModel(t, unzoned(5), 64, 5)}
	weak := map[cluster.NodeID]time.Duration{1: time.Second}
	var returned []float64
	for range 6 {
		b.down[2] = true
		b.run(1, idle)
		b.down[2] = false
		b.runWeak(weak)
		returned = append(returned, b.leaderships()[2])
	}
	if returned[0] < 12 || returned[5] == 0 || returned[5] > 10 {
		t.Errorf("a node that keeps losing its groups got %v back", returned)
	}
}
