package placement

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
)

// A Step is one thing to do to a group: the membership change Op on Node or, if
// Op is zero, the transfer of its leadership to Node.
type Step struct {
	Group cluster.GroupID
	Op    command.ChangeOp
	Node  cluster.NodeID
}

// NextStep returns what would bring g nearer to where it is intended, if
// anything can be done now. A voter leaves only once a healthy one has taken its
// place, so a move never lowers the number of healthy voters.
func NextStep(m *cluster.Map, v View, g cluster.GroupID) (Step, bool) {
	seen, intended := v.Group(g), m.Group(g).Intended
	if seen.Leader == 0 {
		return Step{}, false
	}
	for _, x := range seen.Members.List {
		if x.Learner && !slices.Contains(intended, x.Node) {
			return Step{g, command.Remove, x.Node}, true
		}
	}
	if leaver := seen.nextToLeave(intended); leaver == seen.Leader {
		if heir := seen.heir(v, intended); heir != 0 {
			return Step{Group: g, Node: heir}, true
		}
	} else if leaver != 0 {
		return Step{g, command.Remove, leaver}, true
	}
	for _, x := range seen.Members.List {
		if x.Learner && seen.Healthy(x.Node) {
			return Step{g, command.Promote, x.Node}, true
		}
	}
	for _, n := range intended {
		if _, ok := seen.Members.On(n); !ok && v.Fit(n) {
			return Step{g, command.AddLearner, n}, true
		}
	}
	return Step{}, false
}

// nextToLeave returns a voter that can be spared now, or zero: first one that
// is unhealthy, and the leader last.
func (g *GroupView) nextToLeave(intended []cluster.NodeID) (leaver cluster.NodeID) {
	if g.Members.Size() <= len(intended) {
		return 0
	}
	var newest cluster.NodeID
	for x := range g.Members.Voters() {
		switch {
		case slices.Contains(intended, x.Node):
			newest = x.Node
		case !g.Healthy(x.Node):
			return x.Node
		case leaver == 0 || leaver == g.Leader:
			leaver = x.Node
		}
	}
	if newest != 0 && !g.Healthy(newest) || g.healthyVoters()-1 <= (g.Members.Size()-1)/2 {
		return 0
	}
	return leaver
}

// heir returns an intended voter that could lead, or zero. Different groups
// prefer different ones.
func (g *GroupView) heir(v View, intended []cluster.NodeID) cluster.NodeID {
	heirs := slices.DeleteFunc(slices.Clone(intended), func(n cluster.NodeID) bool { return !g.couldLead(v, n) })
	if len(heirs) == 0 {
		return 0
	}
	return heirs[int(g.Lead.Group)%len(heirs)]
}

func (g *GroupView) couldLead(v View, node cluster.NodeID) bool {
	x, ok := g.Members.On(node)
	return ok && !x.Learner && g.Healthy(node) && v.Fit(node) && !v.Avoided(node) && !v.catchingUp(node)
}
