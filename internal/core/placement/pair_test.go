package placement

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestAGroupOutlivesAZoneAtEachStepOfAChangeOfSize(t *testing.T) {
	for seed := range uint64(3000) {
		r := rand.New(rand.NewPCG(seed, 0))
		zones := strings.Split("abcabcabcabd", "")
		c := newModel(t, zones, 1, 3+r.IntN(7))
		c.take(Resize(c.m, c.view(), 3+r.IntN(7), true))
		g := c.m.Group(0)
		if seed%2 == 0 { // it moves too
			g.Intended = nil
			for _, i := range r.Perm(len(zones))[:c.m.Replicas] {
				g.Intended = append(g.Intended, c.m.Nodes[i].ID)
			}
		}
		dispensable := slices.DeleteFunc([]string{"a", "b", "c", "d"}, func(zone string) bool {
			return !c.outlives(0, zone) || 2*c.countIn(zone, g.Intended) >= c.m.Replicas
		})
		for c.round() > 0 {
			for _, zone := range dispensable {
				if !c.outlives(0, zone) {
					t.Fatalf("seed %d: the group has come to need zone %s: %+v", seed, zone, g)
				}
			}
		}
		c.settle()
	}
}

func TestAChangeOfSizeGivesNoZoneHalfOfTheVotesUnasked(t *testing.T) {
	c := newModel(t, strings.Split("aaabc", ""), 4, 3)
	for _, replicas := range []int{4, 5} {
		if _, err := Resize(c.m, c.view(), replicas, false); err == nil || !strings.Contains(err.Error(), "--crowd-zones") {
			t.Errorf("for %d replicas, got %v", replicas, err)
		}
	}
	c.take(Resize(c.m, c.view(), 5, true))
	c.settle()
}
