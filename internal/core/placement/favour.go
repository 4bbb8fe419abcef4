package placement

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// These add up to a node's rank as the leader of a group. A lower rank counts for more than any difference in load.
const (
	outsideLeaderZone = 1
	weakestMember     = 2
)

// candidates are the nodes that could lead one group.
type candidates struct {
	m     *cluster.Map
	nodes []cluster.NodeID

	// weakest is the member that is spared, or zero. Only one is, and only if a
	// majority is left: where all hosts are noisy, a few must not lead everything.
	weakest cluster.NodeID
}

func (v View) candidates(m *cluster.Map, g cluster.GroupID) candidates {
	seen := v.Group(g)
	c := candidates{m: m}
	c.nodes = slices.DeleteFunc(slices.Clone(m.Group(g).Intended), func(n cluster.NodeID) bool { return !seen.couldLead(v, n) })
	weakest := v.weakest(m.Group(g).Intended)
	others := len(c.nodes)
	if slices.Contains(c.nodes, weakest) {
		others--
	}
	if others >= seen.Members.Majority() {
		c.weakest = weakest
	}
	return c
}

// weakMargin is the weakness that half a second of being slow gives. Less is not worth a handover.
const weakMargin = 5 * time.Second

// weakest returns the running node that has lately been slow for the longest, if that is clearly longer than is usual among them.
// One that leads nothing counts double, so that two weak nodes do not pass their groups to and fro.
func (v View) weakest(nodes []cluster.NodeID) (weakest cluster.NodeID) {
	var most time.Duration
	all := make([]time.Duration, 0, 8)
	for _, n := range nodes {
		if !v.Fit(n) {
			continue
		}
		weak := v.WeakFor(n)
		all = append(all, weak)
		if !v.leading[n] {
			weak *= 2
		}
		if weak > most {
			weakest, most = n, weak
		}
	}
	slices.Sort(all)
	if weakest == 0 || most <= 2*all[(len(all)-1)/2]+weakMargin {
		return 0
	}
	return weakest
}

func (g *GroupView) couldLead(v View, node cluster.NodeID) bool {
	return g.isSound(v, node) && !v.Avoided(node)
}

// isSound reports whether nothing but a probation speaks against node as the leader.
func (g *GroupView) isSound(v View, node cluster.NodeID) bool {
	x, ok := g.Members.On(node)
	return ok && !x.Learner && g.Healthy(node) && v.Fit(node) && !v.Suspected(node) && !v.catchingUp(node)
}

// heirs returns the nodes that could follow g's leader. Probation keeps none out unless a majority is left:
// where all hosts are noisy, the one node that has not lately stalled would inherit every group.
func (c candidates) heirs(v View, g cluster.GroupID, leader cluster.NodeID) []cluster.NodeID {
	seen := v.Group(g)
	nodes := slices.DeleteFunc(slices.Clone(c.nodes), func(n cluster.NodeID) bool { return n == leader })
	if len(nodes) >= seen.Members.Majority() {
		return nodes
	}
	return slices.DeleteFunc(slices.Clone(c.m.Group(g).Intended), func(n cluster.NodeID) bool { return n == leader || !seen.isSound(v, n) })
}

func (c candidates) rank(node cluster.NodeID) (rank int) {
	if node == c.weakest {
		rank = weakestMember
	}
	if c.m.LeaderZone == "" {
		return rank
	}
	if n, _ := c.m.Node(node); n.Zone != c.m.LeaderZone {
		rank += outsideLeaderZone
	}
	return rank
}

// favoured returns those of the lowest rank.
func (c candidates) favoured() (nodes []cluster.NodeID) {
	for _, n := range c.nodes {
		switch {
		case len(nodes) == 0 || c.rank(n) == c.rank(nodes[0]):
			nodes = append(nodes, n)
		case c.rank(n) < c.rank(nodes[0]):
			nodes = append(nodes[:0], n)
		}
	}
	return nodes
}

// PreferLeaders returns m with zone as the one whose nodes lead if they can. If zone is empty, none is preferred.
func PreferLeaders(m *cluster.Map, zone string) (*cluster.Map, error) {
	if zone != "" && !slices.ContainsFunc(m.Nodes, func(n cluster.Node) bool { return n.Zone == zone }) {
		return nil, fmt.Errorf("no node is in zone %q; 'verdict status' lists each node's zone", zone)
	}
	m = m.Clone()
	m.LeaderZone = zone
	return m, nil
}
