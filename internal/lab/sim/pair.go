package sim

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
)

// pair promotes or removes the replicas on two nodes at once.
func (s *sim) pair(g cluster.GroupID, op command.ChangeOp, first, second *node) *job {
	return &job{group: g, id: s.newID(0), write: command.NewPair(op, first.id, second.id), args: []string{op.String(), first.String(), second.String()}}
}

// changedByPair is changed for a change that begins a pair's joint consensus, or comes during it.
func (c *referenceLog) changedByPair(w command.Write) (_ cluster.Members, valid bool) {
	op, id := w.Change()
	first, hasFirst := c.members.On(id)
	second, hasSecond := c.members.On(w.Partner())
	next := cluster.Members{Epoch: c.last, List: slices.Clone(c.members.List)}
	leaves := op == command.Remove
	if pair := c.members.Pair; c.members.Joint() {
		if pair.Leaves {
			next.List = slices.DeleteFunc(next.List, func(m cluster.Member) bool { return pair.Has(m.Replica) })
		}
		single := op != command.AddLearner && w.Partner() == 0 && w.Replaces() == 0
		return next, single && hasFirst && first.Replica == pair.Second && leaves == pair.Leaves
	}
	next.Pair = cluster.Pair{First: first.Replica, Second: second.Replica, Leaves: leaves}
	for i, m := range next.List {
		next.List[i].Learner = m.Learner && !next.Pair.Has(m.Replica)
	}
	return next, hasFirst && hasSecond && first != second && first.Learner != leaves && second.Learner != leaves && next.Size() >= 5
}

// interruptedPair is a spell like interruptedSwap, in which a group grows or shrinks by two.
func (s *sim) interruptedPair() {
	g := pick(s.rand, s.groups...)
	if voters := s.shuffledVoters(g); len(voters) >= s.replicas+2 {
		s.note("spell.pair-leaves")
		s.interrupt(g, voters[0], voters[1], func() *job { return s.pair(g.id, command.Remove, voters[0], voters[1]) })
	} else if first, second := s.addLearner(g), s.addLearner(g); first != nil && second != nil {
		s.note("spell.pair-joins")
		s.interrupt(g, first, second, func() *job { return s.pair(g.id, command.Promote, first, second) })
	}
}
