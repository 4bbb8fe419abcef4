package placement

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A ZoneMajority is a zone without which some groups have no majority, even if all other nodes are up.
type ZoneMajority struct {
	Zone   string            `json:"zone"`
	Groups []cluster.GroupID `json:"groups"`
}

// ZoneMajorities returns those zones, in order of name.
func ZoneMajorities(m *cluster.Map, v View) (found []ZoneMajority) {
	zones := nodesByZone(m)
	for _, zone := range slices.Sorted(maps.Keys(zones)) {
		elsewhere := func(x cluster.Member) bool { return !slices.Contains(zones[zone], x.Node) }
		groups := slices.DeleteFunc(m.GroupIDs(), func(g cluster.GroupID) bool {
			members := v.Group(g).Members
			return members.Size() == 0 || members.Count(elsewhere) >= members.Majority()
		})
		if len(groups) > 0 {
			found = append(found, ZoneMajority{zone, groups})
		}
	}
	return found
}

// FindZone returns the nodes of a zone.
func FindZone(m *cluster.Map, zone string) ([]cluster.NodeID, error) {
	nodes := nodesByZone(m)[zone]
	if len(nodes) == 0 {
		return nil, fmt.Errorf("no node is in zone %q; 'verdict status' lists the zones", zone)
	}
	return nodes, nil
}

func nodesByZone(m *cluster.Map) map[string][]cluster.NodeID {
	zones := map[string][]cluster.NodeID{}
	for _, n := range m.Nodes {
		if n.Zone != "" {
			zones[n.Zone] = append(zones[n.Zone], n.ID)
		}
	}
	return zones
}
