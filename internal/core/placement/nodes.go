package placement

import (
	"fmt"
	"slices"

	"github.com/tallyhoe/verdict/internal/core/election"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// Limits that keep a map within the size of one value.
const (
	MaxGroups = 1024
	MaxNodes  = 1024
)

// Found lays out a new cluster on nodes, which it numbers in the order given.
// Replicas are numbered so that the first elections spread the leaders evenly.
func Found(name string, nodes []cluster.Node, groups, replicas int) (*cluster.Map, error) {
	switch {
	case groups < 1 || groups > MaxGroups:
		return nil, fmt.Errorf("a cluster has 1 to %d groups, not %d", MaxGroups, groups)
	case replicas < 1 || replicas > cluster.MaxReplicas:
		return nil, fmt.Errorf("a group has 1 to %d replicas, not %d", cluster.MaxReplicas, replicas)
	case replicas > len(nodes):
		return nil, fmt.Errorf("%d replicas a group need as many nodes, not %d", replicas, len(nodes))
	}
	m := &cluster.Map{Cluster: name, Version: 1, Level: cluster.NewestLevel, Replicas: replicas, Groups: make([]cluster.Group, groups)}
	for _, n := range nodes {
		if twin, ok := m.Named(n.Name); ok {
			return nil, fmt.Errorf("the nodes at %s and %s are both named %q; give each a --name of its own", twin.Peer, n.Peer, n.Name)
		}
		var err error
		m, err = Enrol(m, n)
		if err != nil {
			return nil, err
		}
	}

	equal, _ := weigh(groups)
	d := newWeightedDraft(m, equal, func(cluster.NodeID) bool { return true })
	if len(nodes)%replicas == 0 {
		d.alternateZones()
	}
	for _, g := range d.GroupIDs() {
		for range replicas {
			d.swap(g, 0, d.bestHost(g, 0))
		}
	}
	d.even(d.GroupIDs())

	leaders := d.firstLeaders()
	for i, g := range d.GroupIDs() {
		nodes := slices.Clone(d.Group(g).Intended)
		favourite, leader := election.Favourite(g, cluster.Founders(nodes))-1, slices.Index(nodes, leaders[i])
		nodes[favourite], nodes[leader] = nodes[leader], nodes[favourite]
		d.Group(g).Members = cluster.Founders(nodes)
	}
	return d.Map, nil
}

// alternateZones puts the hosts in an order in which the zones take turns. Groups then fill them in runs of the
// same nodes, so each node has few peers, and a client needs one home in each run. See journal 318.
func (d *draft) alternateZones() {
	place, inZone := map[cluster.NodeID]int{}, map[string]int{}
	for _, n := range d.Nodes {
		place[n.ID] = inZone[n.Zone]
		inZone[n.Zone]++
	}
	slices.SortStableFunc(d.hosts, func(a, b cluster.NodeID) int { return place[a] - place[b] })
}

// firstLeaders chooses a leader for each group, so that a [Balancer] has nothing to do.
func (d *draft) firstLeaders() []cluster.NodeID {
	leaders, leads := make([]cluster.NodeID, len(d.Groups)), map[cluster.NodeID]int{}
	idlest := func(g cluster.Group) cluster.NodeID {
		return slices.MinFunc(g.Intended, func(a, b cluster.NodeID) int { return leads[a] - leads[b] })
	}
	for again := true; again; {
		again = false
		for g, was := range leaders {
			if n := idlest(d.Groups[g]); was == 0 || leads[was]-leads[n] > 1 {
				leads[was]--
				leads[n]++
				leaders[g], again = n, true
			}
		}
	}
	return append(leaders, idlest(d.Placement))
}

// Enrol adds n under a new ID. If the map has a node of that name, it takes
// n's zone, addresses and incarnation instead, unless its own incarnation is higher.
func Enrol(m *cluster.Map, n cluster.Node) (*cluster.Map, error) {
	m = m.Clone()
	if i := slices.IndexFunc(m.Nodes, func(old cluster.Node) bool { return old.Name == n.Name }); i >= 0 {
		n.ID, n.Draining = m.Nodes[i].ID, m.Nodes[i].Draining
		if n.Incarnation >= m.Nodes[i].Incarnation {
			m.Nodes[i] = n
		}
		return m, nil
	}
	if len(m.Nodes) == MaxNodes {
		return nil, fmt.Errorf("a cluster has at most %d nodes", MaxNodes)
	}
	m.LastNode++
	n.ID, n.Draining = m.LastNode, false
	m.Nodes = append(m.Nodes, n)
	return m, nil
}

// Remove drops a node that has been drained.
func Remove(m *cluster.Map, name string) (*cluster.Map, error) {
	n, err := Find(m, name)
	if err != nil {
		return nil, err
	}
	for _, g := range m.GroupIDs() {
		if _, ok := m.Group(g).Members.On(n.ID); ok || slices.Contains(m.Group(g).Intended, n.ID) {
			return nil, fmt.Errorf("%s still has a replica of %s; run 'verdict drain %[1]s' first, and let it finish", name, GroupName(g))
		}
	}
	m = m.Clone()
	m.Nodes = slices.DeleteFunc(m.Nodes, func(other cluster.Node) bool { return other.ID == n.ID })
	return m, nil
}

// Undrain lets a node be given replicas again.
func Undrain(m *cluster.Map, name string) (*cluster.Map, error) {
	if _, err := Find(m, name); err != nil {
		return nil, err
	}
	return setDraining(m, name, false), nil
}

func setDraining(m *cluster.Map, name string, draining bool) *cluster.Map {
	m = m.Clone()
	m.Nodes[slices.IndexFunc(m.Nodes, func(n cluster.Node) bool { return n.Name == name })].Draining = draining
	return m
}

// Find returns the node with the given name, or an error for an operator.
func Find(m *cluster.Map, name string) (cluster.Node, error) {
	n, ok := m.Named(name)
	if !ok {
		return n, fmt.Errorf("no node is named %q; 'verdict status' lists them", name)
	}
	return n, nil
}

// CheckGroup returns an error for an operator if there is no group g.
func CheckGroup(m *cluster.Map, g cluster.GroupID) error {
	if !m.Has(g) {
		return fmt.Errorf("there is no group %d; the groups are 0 to %d", g, len(m.Groups)-1)
	}
	return nil
}
