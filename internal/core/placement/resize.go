package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// leastResizable is the fewest replicas that a cluster may have before or after [Resize]. A smaller group
// trusts its own disks after a restart, so an old copy of one would serve beside the grown group.
const leastResizable = 3

// Resize intends every group for the given number of nodes, spread over the zones.
// Unless mayCrowd is set, it refuses to make a group depend on a zone, if it depends on none.
func Resize(m *cluster.Map, v View, replicas int, mayCrowd bool) (*cluster.Map, error) {
	switch {
	case replicas == m.Replicas:
		return m, nil
	case m.Replicas < leastResizable:
		return nil, fmt.Errorf("a cluster that was founded with fewer than %d replicas keeps that number; take a backup, and restore it with --replicas", leastResizable)
	case replicas < leastResizable || replicas > cluster.MaxReplicas:
		return nil, fmt.Errorf("replicas can be set from %d to %d, not to %d", leastResizable, cluster.MaxReplicas, replicas)
	}
	d, stuck := newDraft(m, v), stuckGroups(m, v)
	d.Replicas = replicas
	for _, g := range d.GroupIDs() {
		if err := stuck.check(g); err != nil {
			return nil, err
		}
		for len(d.Group(g).Intended) < replicas {
			to := d.bestHost(g, 0)
			if to == 0 {
				return nil, errNoHost(d, g)
			}
			d.swap(g, 0, to)
		}
		for len(d.Group(g).Intended) > replicas {
			d.swap(g, d.leastNeeded(g, v), 0)
		}
		if zones := neededZones(m, d.Group(g).Intended); !mayCrowd && len(zones) > 0 && len(neededZones(m, m.Group(g).Intended)) == 0 {
			return nil, fmt.Errorf("with %d replicas, %s would no longer survive the loss of zone %q; start a node in another zone first, or allow it with --crowd-zones", replicas, GroupName(g), zones[0])
		}
	}
	return d.Map, nil
}

// leastNeeded returns the node that g should leave first: of its fullest zone, not healthy, and with the most load.
func (d *draft) leastNeeded(g cluster.GroupID, v View) cluster.NodeID {
	seen := v.Group(g)
	rank := func(n cluster.NodeID) []float64 {
		if seen.Healthy(n) || seen.Leader == 0 && v.Fit(n) {
			return []float64{float64(d.crowding(g, n, n)), 0, d.load[n]}
		}
		return []float64{float64(d.crowding(g, n, n)), 1, d.load[n]}
	}
	return slices.MaxFunc(d.Group(g).Intended, func(a, b cluster.NodeID) int {
		return cmp.Or(slices.Compare(rank(a), rank(b)), cmp.Compare(a, b))
	})
}
