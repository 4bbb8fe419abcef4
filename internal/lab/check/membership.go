package check

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tallyhoe/verdict/internal/lab/history"
)

// A role is what a node is to a group.
type role string

const (
	outsider role = ""
	learner  role = "learner"
	voter    role = "voter"
)

// A change is the attempts under one ID, and the one that tells its outcome.
type change struct {
	history.Change
	open bool
}

// membership checks that the committed changes, in the order of their
// positions, lead from each recorded membership of a group to the next.
func (j *judge) membership() {
	changes := map[uint32][]change{}
	for _, c := range j.changes() {
		changes[c.Group] = append(changes[c.Group], c)
	}
	last := map[uint32]history.Members{}
	for _, now := range sortedMembers(j.facts) {
		if then, ok := last[now.Group]; ok {
			j.follow(then, now, slices.DeleteFunc(slices.Clone(changes[now.Group]), func(c change) bool {
				return c.Call > now.At || c.Call < then.At && !c.open
			}))
		}
		last[now.Group] = now
	}
}

func sortedMembers(facts history.Facts) []history.Members {
	return slices.SortedStableFunc(slices.Values(facts.Members), func(a, b history.Members) int { return cmp.Compare(a.At, b.At) })
}

// changes reduces the attempts to one change an ID, sorted by position.
func (j *judge) changes() (all []change) {
	index := map[history.ID]int{}
	for _, c := range slices.SortedStableFunc(slices.Values(j.facts.Changes), func(a, b history.Change) int { return cmp.Compare(a.Call, b.Call) }) {
		i, ok := index[c.ID]
		if !ok {
			i, index[c.ID], all = len(all), len(all), append(all, change{Change: c})
		} else if first := all[i]; first.Answer == history.Committed {
			if c.Answer == history.NotApplied || c.Answer == history.Committed && c.Position != first.Position {
				j.fail(Membership, "the answers for one change differ:\n%v\n%v", first, c)
			}
			continue
		} else if first.open {
			c.Call = first.Call
		}
		all[i] = change{c, c.Answer != history.Committed && c.Answer != history.NotApplied}
	}
	for _, c := range all {
		if e := int64(j.facts.ClockError); c.Answer == history.Committed {
			j.marks[c.Group] = append(j.marks[c.Group], mark{Position: c.Position, span: span{c.Call - e, c.Return + e}})
		}
	}
	slices.SortStableFunc(all, func(a, b change) int { return comparePositions(a.Position, b.Position) })
	return all
}

// follow judges the changes between two records of a group's members. It leaves
// out a node that has an open change, or that someone else may have changed.
func (j *judge) follow(then, now history.Members, changes []change) {
	unsure := slices.Clone(now.Unrecorded)
	for _, c := range changes {
		if c.open {
			unsure = append(unsure, c.Node)
		}
	}
	got, want := roles(then), roles(now)
	story := then.String()
	for _, c := range changes {
		story += "\n" + c.String()
		if slices.Contains(unsure, c.Node) {
			continue
		}
		j.saw(Membership, 1)
		if c.Answer != history.Committed {
			continue
		}
		next, ok := got[c.Node].after(c.Step)
		got[c.Node] = next
		if !ok {
			j.fail(Membership, "a change was committed that could not be made:\n%s", story)
		}
	}
	for _, r := range []map[string]role{got, want} {
		maps.DeleteFunc(r, func(node string, r role) bool { return r == outsider || slices.Contains(unsure, node) })
	}
	if !maps.Equal(got, want) {
		j.fail(Membership, "the answers lead to %v, which is not what the group has:\n%s\n%v", got, story, now)
	}
}

func (r role) after(step history.Step) (_ role, possible bool) {
	switch step {
	case history.AddLearner:
		return learner, r == outsider
	case history.Promote:
		return voter, r == learner
	}
	return outsider, step == history.Remove && r != outsider
}

func roles(m history.Members) map[string]role {
	all := map[string]role{}
	for _, node := range m.Voters {
		all[node] = voter
	}
	for _, node := range m.Learners {
		all[node] = learner
	}
	return all
}
