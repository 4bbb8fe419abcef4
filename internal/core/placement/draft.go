package placement

import (
	"cmp"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A draft is a map whose intentions are being changed.
//
// Invariants:
//  1. load sums the weights of the data groups that are intended for each node. The
//     placement group is too light to count.
//  2. No group is intended for a node twice.
type draft struct {
	*cluster.Map
	weights []float64 // by data group
	load    map[cluster.NodeID]float64
	hosts   []cluster.NodeID // the nodes that may be given a replica; of equals, the first is chosen

	slowdowns slowdowns
}

// leastGain is how far below its giver's load a move must leave its receiver. A move copies a
// replica, so the gap must be more than the noise in the weights.
const leastGain = 0.5

func newDraft(m *cluster.Map, v View) *draft {
	d := newWeightedDraft(m, v.replicaWeights(len(m.Groups)), v.Fit)
	d.slowdowns = v.slowdowns()
	return d
}

func newWeightedDraft(m *cluster.Map, weights []float64, fit func(cluster.NodeID) bool) *draft {
	d := &draft{Map: m.Clone(), weights: weights, load: map[cluster.NodeID]float64{}}
	for _, n := range m.Nodes {
		if fit(n.ID) && !n.Draining {
			d.hosts = append(d.hosts, n.ID)
		}
	}
	for g, group := range m.Groups {
		for _, n := range group.Intended {
			d.load[n] += weights[g]
		}
	}
	return d
}

func (d *draft) intends(g cluster.GroupID, node cluster.NodeID) bool {
	return slices.Contains(d.Group(g).Intended, node)
}

// swap intends g for to in place of from. If from is zero, g grows, and if to is, it shrinks.
func (d *draft) swap(g cluster.GroupID, from, to cluster.NodeID) {
	nodes := slices.DeleteFunc(slices.Clone(d.Group(g).Intended), func(n cluster.NodeID) bool { return n == from })
	if to != 0 {
		nodes = append(nodes, to)
	}
	slices.Sort(nodes)
	d.Group(g).Intended = nodes
	if g != cluster.PlacementGroup {
		d.load[from] -= d.weights[g]
		d.load[to] += d.weights[g]
	}
}

// crowding counts g's replicas in node's zone, leaving out the one on except.
// A node without a label is a zone of its own.
func (d *draft) crowding(g cluster.GroupID, node, except cluster.NodeID) (n int) {
	here, _ := d.Node(node)
	if here.Zone == "" {
		return 0
	}
	for _, id := range d.Group(g).Intended {
		if other, _ := d.Node(id); id != except && other.Zone == here.Zone {
			n++
		}
	}
	return n
}

// zoneCost is negative if the swap spreads g over its zones more evenly, and positive if less.
func (d *draft) zoneCost(g cluster.GroupID, from, to cluster.NodeID) int {
	return d.crowding(g, to, from) - d.crowding(g, from, from)
}

// bestHost returns the best node to take g's replica on from: in the emptiest
// zone, with the data already if possible, and with the least load for what its host leaves it. It returns
// zero if there is none.
func (d *draft) bestHost(g cluster.GroupID, from cluster.NodeID) (best cluster.NodeID) {
	var lowest [3]float64
	for _, n := range d.hosts {
		if d.intends(g, n) {
			continue
		}
		cost := [3]float64{float64(d.crowding(g, n, from)), 1, d.load[n] * d.slowdowns.of(n)}
		if _, ok := d.Group(g).Members.On(n); ok {
			cost[1] = 0
		}
		if best == 0 || slices.Compare(cost[:], lowest[:]) < 0 {
			best, lowest = n, cost
		}
	}
	return best
}

// spreadZones makes every swap that spreads one of groups better.
func (d *draft) spreadZones(groups []cluster.GroupID) {
	for _, g := range groups {
		for again := true; again; {
			again = false
			for _, from := range d.busiestFirst(d.Group(g).Intended) {
				if to := d.bestHost(g, from); to != 0 && d.zoneCost(g, from, to) < 0 {
					d.swap(g, from, to)
					again = true
				}
			}
		}
	}
}

// even moves replicas of groups from busy nodes to idle ones, until no single
// swap would help. Each lowers the sum of the squared loads, so this ends.
func (d *draft) even(groups []cluster.GroupID) {
	groups = slices.DeleteFunc(slices.Clone(groups), func(g cluster.GroupID) bool { return g == cluster.PlacementGroup })
	for d.evenOnce(groups) {
	}
}

// evenOnce sends the group that it moves to the back, so that moves are spread
// over the groups and can run side by side.
func (d *draft) evenOnce(groups []cluster.GroupID) bool {
	hosts, lightest := d.busiestFirst(d.hosts), slices.Min(d.weights)
	for _, from := range hosts {
		closed := map[string]bool{} // the zones to which none of from's replicas may go
		for _, to := range slices.Backward(hosts) {
			heaviest := d.load[from] - d.load[to] - leastGain
			if heaviest < lightest {
				break
			}
			target, _ := d.Node(to)
			if closed[target.Zone] {
				continue
			}
			open := false
			for i, g := range groups {
				if !d.intends(g, from) || d.zoneCost(g, from, to) > 0 {
					continue
				}
				open = true
				if !d.intends(g, to) && d.weights[g] <= heaviest {
					d.swap(g, from, to)
					copy(groups[i:], groups[i+1:])
					groups[len(groups)-1] = g
					return true
				}
			}
			closed[target.Zone] = !open
		}
	}
	return false
}

func (d *draft) busiestFirst(nodes []cluster.NodeID) []cluster.NodeID {
	nodes = slices.Clone(nodes)
	slices.SortStableFunc(nodes, func(a, b cluster.NodeID) int { return cmp.Compare(d.load[b], d.load[a]) })
	return nodes
}
