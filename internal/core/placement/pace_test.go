package placement

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestOnlyTheMovesOfHealthyGroupsUnderLoadTakeTurns(t *testing.T) {
	const groups = 64
	var steps []Step
	for g := range cluster.GroupID(groups) {
		steps = append(steps, Step{Group: g})
	}
	loaded := func(healthy int) func(*Report) {
		return func(r *Report) {
			for i := range r.Replicas {
				x := &r.Replicas[i]
				x.Rate, x.Healthy = idleRate, x.Healthy[:min(len(x.Healthy), healthy)]
			}
		}
	}
	small, large := newModel(t, unzoned(5), groups, 5), newModel(t, unzoned(320), groups, 5)
	for name, due := range map[string][]Step{
		"idle":           Pace(small.m, small.view(), steps, 0),
		"short of votes": Pace(small.m, small.viewWith(loaded(4)), steps, 0),
		"no shared node": Pace(large.m, large.viewWith(loaded(5)), steps, 0),
	} {
		if len(due) != groups {
			t.Errorf("%s: %d steps are due", name, len(due))
		}
	}
	served := map[cluster.GroupID]bool{}
	for round := range groups {
		due := Pace(small.m, small.viewWith(loaded(5)), steps, round)
		if len(due) != stepsPerNode {
			t.Fatalf("%d steps are due in round %d", len(due), round)
		}
		served[due[0].Group] = true
	}
	if len(served) != groups {
		t.Errorf("if no step succeeds, only %d groups get a turn", len(served))
	}
}
