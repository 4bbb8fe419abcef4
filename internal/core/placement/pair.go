package placement

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
)

// This file changes a group's size without making it depend on a zone on the way.

// growth returns the step that makes a healthy learner a voter, in a group that is short of them. It is zero while that must wait for another.
func (mv mover) growth(learner cluster.NodeID) Step {
	step, voters := Step{Op: command.Promote, Node: learner}, append(mv.seen.Members.VoterNodes(), learner)
	if mv.sparesZones(voters) {
		return step
	}
	if leavers := mv.inZoneOf(learner, mv.leavers()); len(leavers) > 0 {
		step.Replaces = leavers[0]
		return step
	}
	for _, x := range mv.seen.Members.List {
		ready := x.Learner && x.Node != learner && mv.seen.Healthy(x.Node)
		if ready && len(voters) < len(mv.intended) && mv.sparesZones(append(voters, x.Node)) {
			step.Partner = x.Node
			return step
		}
	}
	return Step{}
}

// shrinkage returns the step that removes an extra voter. It is zero while that must wait.
func (mv mover) shrinkage(extra cluster.NodeID) Step {
	step, voters := Step{Op: command.Remove, Node: extra}, allBut(mv.seen.Members.VoterNodes(), extra)
	if mv.sparesZones(voters) {
		return step
	}
	for _, partner := range allBut(mv.leavers(), extra) {
		rest := allBut(voters, partner)
		unhealthy := slices.DeleteFunc(slices.Clone(rest), mv.seen.Healthy)
		if len(rest) >= len(mv.intended) && 2*len(unhealthy) < len(rest) && mv.sparesZones(rest) {
			step.Partner = partner
			return step
		}
	}
	return Step{}
}

// sparesZones reports whether voters need no zone but those that the group needs now, or will in the end.
// Without pairs, there may be no such way. And a group that needs a zone already does not wait for missing nodes to find one.
func (mv mover) sparesZones(voters []cluster.NodeID) bool {
	now := neededZones(mv.m, mv.seen.Members.VoterNodes())
	mayPair := min(mv.seen.Members.Size(), len(mv.intended)) >= cluster.BesidesPair
	if !mayPair || len(now) > 0 && mv.incomplete {
		return true
	}
	allowed := slices.Concat(now, neededZones(mv.m, mv.intended))
	return !slices.ContainsFunc(neededZones(mv.m, voters), func(zone string) bool { return !slices.Contains(allowed, zone) })
}

// neededZones returns the zones that have half of voters or more.
func neededZones(m *cluster.Map, voters []cluster.NodeID) (zones []string) {
	votes := map[string]int{}
	for _, id := range voters {
		n, _ := m.Node(id)
		if votes[n.Zone]++; n.Zone != "" && votes[n.Zone] == (len(voters)+1)/2 {
			zones = append(zones, n.Zone)
		}
	}
	return zones
}

func allBut(nodes []cluster.NodeID, node cluster.NodeID) []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(n cluster.NodeID) bool { return n == node })
}
