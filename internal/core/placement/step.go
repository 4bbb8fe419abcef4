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
// place, so a move never lowers the number of healthy voters. No step of a move gives
// a majority to a zone that is intended to have a minority.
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
	halves := zonesAtHalf(m, seen.Members, intended)
	mayLeave := func(n cluster.NodeID) bool {
		return len(halves) == 0 || len(halves) == 1 && halves[0] == zoneOf(m, n)
	}
	if leaver := seen.nextToLeave(intended, mayLeave); leaver == seen.Leader {
		if heir := seen.heir(v, intended); heir != 0 {
			return Step{Group: g, Node: heir}, true
		}
	} else if leaver != 0 {
		return Step{g, command.Remove, leaver}, true
	}
	for _, x := range seen.Members.List {
		if x.Learner && seen.Healthy(x.Node) && !slices.Contains(halves, zoneOf(m, x.Node)) {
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

// zonesAtHalf returns the zones that have exactly half of the voters, and are intended to have less.
// Such a zone gets a majority if it gains a voter, or if another zone loses one.
//
// Some other step is always left. One such zone has a voter that is to leave. If there are two,
// a voter is intended in a third. A group that is short of voters has none: it takes any that it can get.
func zonesAtHalf(m *cluster.Map, members cluster.Members, intended []cluster.NodeID) (zones []string) {
	if members.Size() < len(intended) {
		return nil
	}
	has, wants := map[string]int{}, map[string]int{}
	for _, n := range intended {
		wants[zoneOf(m, n)]++
	}
	for x := range members.Voters() {
		has[zoneOf(m, x.Node)]++
	}
	for x := range members.Voters() {
		zone := zoneOf(m, x.Node)
		atHalf := 2*has[zone] == members.Size() && 2*wants[zone] < len(intended)
		if zone != "" && atHalf && !slices.Contains(zones, zone) {
			zones = append(zones, zone)
		}
	}
	return zones
}

func zoneOf(m *cluster.Map, id cluster.NodeID) string {
	n, _ := m.Node(id)
	return n.Zone
}

// nextToLeave returns a voter that can be spared now, or zero: first one that
// is unhealthy, and the leader last.
func (g *GroupView) nextToLeave(intended []cluster.NodeID, mayLeave func(cluster.NodeID) bool) (leaver cluster.NodeID) {
	if g.Members.Size() <= len(intended) {
		return 0
	}
	var newest cluster.NodeID
	for x := range g.Members.Voters() {
		switch {
		case slices.Contains(intended, x.Node):
			newest = x.Node
		case !mayLeave(x.Node):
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
