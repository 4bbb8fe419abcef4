package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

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

	// weakest is the one that has lately been slow for the longest, or zero. Only one is
	// spared, and only if a majority is left: where all hosts are noisy, a few must not lead everything.
	weakest cluster.NodeID
}

func (v View) candidates(m *cluster.Map, g cluster.GroupID) candidates {
	seen := v.Group(g)
	c := candidates{m: m}
	c.nodes = slices.DeleteFunc(slices.Clone(m.Group(g).Intended), func(n cluster.NodeID) bool { return !seen.couldLead(v, n) })
	if len(c.nodes) <= seen.Members.Majority() {
		return c
	}
	weakest := slices.MaxFunc(c.nodes, func(a, b cluster.NodeID) int { return cmp.Compare(v.WeakFor(a), v.WeakFor(b)) })
	if v.WeakFor(weakest) > 0 {
		c.weakest = weakest
	}
	return c
}

func (g *GroupView) couldLead(v View, node cluster.NodeID) bool {
	x, ok := g.Members.On(node)
	return ok && !x.Learner && g.Healthy(node) && v.Fit(node) && !v.Avoided(node) && !v.catchingUp(node)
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
	if m.CurrentLevel() < cluster.LeaderZoneLevel {
		return nil, errors.New("the cluster is still at the level of a release that cannot prefer a zone; run 'verdict upgrade finalize' first")
	}
	if zone != "" && !slices.ContainsFunc(m.Nodes, func(n cluster.Node) bool { return n.Zone == zone }) {
		return nil, fmt.Errorf("no node is in zone %q; 'verdict status' lists each node's zone", zone)
	}
	m = m.Clone()
	m.LeaderZone = zone
	return m, nil
}
