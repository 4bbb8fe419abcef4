package placement

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// stepsPerNode is how many of a node's groups take a step in one round under load, for each 64 groups.
const stepsPerNode = 8

// Pace returns those of the steps of moves that are due in the given round of the controller.
//
// Each step stalls its group or starts a copy, so under load only a few go to each node in a round.
// Groups that share no node still move at once. So does a group that lacks a healthy voter, and so do all in an idle cluster.
// Each round begins with another step, so one that keeps failing holds up no other.
func Pace(m *cluster.Map, v View, steps []Step, round int) (due []Step) {
	if len(steps) == 0 || !v.loaded() {
		return steps
	}
	first, taken := round%len(steps), map[cluster.NodeID]int{}
	most := stepsPerNode * max(1, len(m.Groups)/64)
	for _, step := range slices.Concat(steps[first:], steps[:first]) {
		g := v.Group(step.Group)
		busy := slices.ContainsFunc(g.Members.List, func(x cluster.Member) bool { return taken[x.Node] >= most })
		if busy && g.healthyVoters() >= len(m.Group(step.Group).Intended) {
			continue
		}
		for _, x := range g.Members.List {
			taken[x.Node]++
		}
		due = append(due, step)
	}
	return due
}

func (v View) loaded() bool {
	total := 0.0
	for _, g := range v.groups {
		total += g.rate
	}
	return total >= idleRate
}
