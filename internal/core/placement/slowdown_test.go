package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func skewed(g int) float64 { return 400_000 / float64(g+1) }

// ledBy returns the share of the skewed sale that the nodes lead.
func (b *balancing) ledBy(nodes ...cluster.NodeID) float64 {
	var led, all float64
	for g, group := range b.m.Groups {
		if all += skewed(g); slices.Contains(nodes, group.Leader) {
			led += skewed(g)
		}
	}
	return led / all
}

func TestLeadersLeaveHostsThatWithholdTimeAndReturn(t *testing.T) {
	for seed := range uint64(50) {
		r := rand.New(rand.NewPCG(seed, 0))
		b := &balancing{model: newModel(t, unzoned(5), 21, 5)}
		b.run(60, skewed)
		weak := []cluster.NodeID{b.m.Groups[0].Leader, b.m.Groups[1].Leader}
		b.queued = func(cluster.NodeID) bool { return true }
		b.stolen = func(n cluster.NodeID) float64 {
			if slices.Contains(weak, n) {
				return 0.6 + 0.1*r.Float64()
			}
			return 0.05 + 0.1*r.Float64()
		}
		if b.run(5, skewed); b.ledBy(weak...) > 0.1 {
			t.Fatalf("seed %d: after 5 s, two weak nodes lead %.2f of the sale", seed, b.ledBy(weak...))
		}
		if successors := b.Successors(b.m, b.view())[0]; slices.Contains(weak, successors[0]) {
			t.Fatalf("seed %d: the hot group's successors are %v, and %v are weak", seed, successors, weak)
		}
		b.queued = nil
		b.run(30, skewed) // the others are levelled
		if n := b.run(120, skewed); n > 4 {
			t.Fatalf("seed %d: %d further transfers", seed, n)
		}
		b.stolen = nil
		if b.run(60, skewed); b.ledBy(weak...) < 0.2 {
			t.Fatalf("seed %d: they have recovered, and lead %.2f of the sale", seed, b.ledBy(weak...))
		}
	}
}

func TestHostsThatAreAboutAlikeMoveNoLeader(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	for _, least := range []float64{0, 0.5} {
		b := &balancing{model: newModel(t, unzoned(5), 64, 5)}
		b.run(60, skewed)
		b.stolen = func(cluster.NodeID) float64 { return least + (1-least)*0.18*r.Float64() }
		if n := b.run(300, skewed); n != 0 {
			t.Errorf("from a share of %v on: %d transfers", least, n)
		}
	}
}

func TestADrainSparesAHostThatWithholdsTime(t *testing.T) {
	c := newModel(t, unzoned(15), 64, 5)
	const weak = 9
	c.stolen = func(n cluster.NodeID) float64 { return map[cluster.NodeID]float64{weak: 0.6}[n] }
	drained, err := Drain(c.m, c.view(), "n1")
	if err != nil {
		t.Fatal(err)
	}
	for g, group := range drained.Groups {
		if slices.Contains(group.Intended, weak) && !slices.Contains(c.m.Groups[g].Intended, weak) {
			t.Errorf("it was given group %d", g)
		}
	}
}
