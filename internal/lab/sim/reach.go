package sim

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A reach says who can get to a group's majority, while the faults hold still.
//
// If the members changed as the fault struck, some replicas go by the old ones
// and some by the new. A node is then in the majority, or cut off, only if it
// is so by both. Nothing is promised about the rest.
type reach struct {
	*referenceLog
	before cluster.Members
}

// linked reports whether two running nodes hear each other.
func (r reach) linked(a, b *node) bool {
	return a.running() && b.running() && r.s.net.open(a, b) && r.s.net.open(b, a)
}

// majorities returns for how many of the two memberships a majority satisfies match.
func (r reach) majorities(match func(*node) bool) (n int) {
	for _, members := range []cluster.Members{r.before, r.members} {
		if members.Count(func(m cluster.Member) bool { return match(r.s.node(m.Node)) }) >= members.Majority() {
			n++
		}
	}
	return n
}

// commands reports whether n can write, and is linked to a majority that can.
func (r reach) commands(n *node) bool {
	return !n.diskStalled && r.majorities(func(peer *node) bool { return r.linked(n, peer) && !peer.diskStalled }) == 2
}

// voters returns the nodes that vote in both memberships.
func (r reach) voters() (nodes []*node) {
	for m := range r.members.Voters() {
		if r.before.IsVoter(m.Replica) {
			nodes = append(nodes, r.s.node(m.Node))
		}
	}
	return nodes
}

func (r reach) electable() bool { return slices.ContainsFunc(r.voters(), r.commands) }

func (r reach) working() bool { return r.leader() != nil && r.commands(r.leader()) }

// inMajority reports whether n has a way to a working leader or to a majority, directly or through another node.
func (r reach) inMajority(n *node) bool {
	return r.working() && (r.near(n, r.leader()) || r.majorities(func(peer *node) bool { return r.near(n, peer) }) == 2)
}

func (r reach) near(a, b *node) bool {
	return slices.ContainsFunc(r.s.nodes, func(via *node) bool { return r.linked(a, via) && r.linked(via, b) })
}

// cutOff reports whether n has no way to a replica that hears a majority or a
// leader, nor through a peer to one that leads or can be elected.
func (r reach) cutOff(n *node) bool {
	return !slices.ContainsFunc(slices.Concat(r.before.List, r.members.List), func(m cluster.Member) bool {
		via := r.s.node(m.Node)
		led := r.leader() != nil && r.linked(via, r.leader())
		quorate := r.majorities(func(peer *node) bool { return r.linked(via, peer) }) > 0
		return r.linked(n, via) && (led || quorate) || r.near(n, via) && r.canLead(m)
	})
}

// canLead reports whether m is the leader or, if that does not work, a voter. Either
// way it must be linked to a majority of some membership. A stalled disk cuts nobody off.
func (r reach) canLead(m cluster.Member) bool {
	n := r.s.node(m.Node)
	linked := r.majorities(func(peer *node) bool { return r.linked(n, peer) })
	return linked > 0 && (n == r.leader() || !r.working() && !m.Learner)
}
