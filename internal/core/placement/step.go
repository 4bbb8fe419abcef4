package placement

import (
	"cmp"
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

	Replaces cluster.NodeID // makes a promotion a swap; see [cluster.Swap]
	Partner  cluster.NodeID // is promoted or removed together with Node; see [cluster.Pair]
}

// NextStep returns what would bring g nearer to where it is intended, if anything can be done now.
//
// A replica moves by joining as a learner and, once it is healthy, being swapped for a voter. That
// keeps the number of votes, and gives no zone more of them than it has or is intended to have.
// So a group that outlives the loss of a zone before and after its move does so at every step.
// Only a group with too few or too many voters gains or loses any: one alone or, if it would then need a zone, two together.
func NextStep(m *cluster.Map, v View, g cluster.GroupID) (Step, bool) {
	seen, intended := v.Group(g), m.Group(g).Intended
	if seen.Leader == 0 || seen.Members.Joint() { // a leader ends a swap by itself
		return Step{}, false
	}
	incomplete := slices.ContainsFunc(intended, func(n cluster.NodeID) bool { return !v.Fit(n) })
	step := mover{m, seen, intended, incomplete}.nextChange(v, g)
	step.Group = g
	removesLeader := step.Op == command.Remove && (step.Node == seen.Leader || step.Partner == seen.Leader)
	if removesLeader || step.Replaces == seen.Leader {
		if successor := v.successor(m, g); successor != 0 {
			return Step{Group: g, Node: successor}, true
		}
	}
	if step.Op == 0 || removesLeader { // but a leader without a successor can be swapped out, at the cost of an election
		return Step{}, false
	}
	return step, true
}

// A mover compares one group's members with the nodes that it is intended for.
type mover struct {
	m        *cluster.Map
	seen     *GroupView
	intended []cluster.NodeID

	incomplete bool // some of those cannot take a replica now
}

// nextChange returns the change that is due, or the zero Step.
func (mv mover) nextChange(v View, g cluster.GroupID) Step {
	members := mv.seen.Members
	for _, x := range members.List {
		if x.Learner && !slices.Contains(mv.intended, x.Node) {
			return Step{Op: command.Remove, Node: x.Node}
		}
	}
	if extra := mv.extraVoter(); extra != 0 {
		if step := mv.shrinkage(extra); step.Op != 0 {
			return step
		}
	}
	for _, x := range members.List {
		if !x.Learner || !mv.seen.Healthy(x.Node) {
			continue
		}
		if members.Size() >= len(mv.intended) {
			return Step{Op: command.Promote, Node: x.Node, Replaces: mv.replacedBy(x.Node)}
		}
		if step := mv.growth(x.Node); step.Op != 0 {
			return step
		}
	}
	for _, n := range mv.intended {
		if _, ok := members.On(n); !ok && v.Fit(n) && hasRoom(mv.m, v, n, g) {
			return Step{Op: command.AddLearner, Node: n}
		}
	}
	return Step{}
}

// replacedBy returns the voter whose place an intended learner takes.
// A zone that has all the voters that it is intended to have must give one up, and has one that is to leave.
func (mv mover) replacedBy(learner cluster.NodeID) cluster.NodeID {
	leavers := mv.leavers()
	if mv.votesInZoneOf(learner) >= len(mv.inZoneOf(learner, mv.intended)) {
		leavers = mv.inZoneOf(learner, leavers)
	}
	return leavers[0]
}

// extraVoter returns a voter that a group with too many can spare now, or zero.
// It is of the fullest zone, which could get a majority if any other lost a voter.
func (mv mover) extraVoter() cluster.NodeID {
	g := mv.seen
	if g.Members.Size() <= len(mv.intended) {
		return 0
	}
	extra := slices.MaxFunc(mv.leavers(), func(a, b cluster.NodeID) int { return cmp.Compare(mv.votesInZoneOf(a), mv.votesInZoneOf(b)) })
	var newest cluster.NodeID
	for x := range g.Members.Voters() {
		if slices.Contains(mv.intended, x.Node) {
			newest = x.Node
		}
	}
	needed := newest != 0 && !g.Healthy(newest) || g.healthyVoters()-1 <= (g.Members.Size()-1)/2
	if needed && g.Healthy(extra) {
		return 0
	}
	return extra
}

// leavers returns the voters that are not intended: first those that are unhealthy, and the leader last.
func (mv mover) leavers() []cluster.NodeID {
	var unhealthy, followers, leader []cluster.NodeID
	for x := range mv.seen.Members.Voters() {
		switch {
		case slices.Contains(mv.intended, x.Node):
		case x.Node == mv.seen.Leader:
			leader = append(leader, x.Node)
		case mv.seen.Healthy(x.Node):
			followers = append(followers, x.Node)
		default:
			unhealthy = append(unhealthy, x.Node)
		}
	}
	return slices.Concat(unhealthy, followers, leader)
}

func (mv mover) votesInZoneOf(node cluster.NodeID) int {
	return mv.seen.Members.Count(func(x cluster.Member) bool { return mv.sameZone(node, x.Node) })
}

func (mv mover) inZoneOf(node cluster.NodeID, nodes []cluster.NodeID) []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(other cluster.NodeID) bool { return !mv.sameZone(node, other) })
}

// sameZone takes a node without a label for a zone of its own.
func (mv mover) sameZone(a, b cluster.NodeID) bool {
	x, _ := mv.m.Node(a)
	y, _ := mv.m.Node(b)
	return a == b || x.Zone != "" && x.Zone == y.Zone
}

// successor returns a node that should lead g, or zero. Different groups prefer different ones.
func (v View) successor(m *cluster.Map, g cluster.GroupID) cluster.NodeID {
	successors := v.candidates(m, g).favoured()
	if len(successors) == 0 {
		return 0
	}
	return successors[int(g)%len(successors)]
}
