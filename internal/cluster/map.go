package cluster

import "slices"

// A Map lists a cluster's nodes and says where its groups are. The placement
// group keeps it, and every node holds a copy that may be out of date: the
// truth about a group's members is in that group's own log.
//
// A Map is immutable once shared.
type Map struct {
	Cluster  string `json:"cluster"` // a random name, made by init
	Version  uint64 `json:"version"`
	Replicas int    `json:"replicas"` // voters that each group should have

	Nodes     []Node  `json:"nodes"`  // in order of ID
	Groups    []Group `json:"groups"` // data groups, indexed by ID
	Placement Group   `json:"placement"`
}

// A Node is a Map's record of one node.
type Node struct {
	ID    NodeID `json:"id"`
	Name  string `json:"name"`
	Zone  string `json:"zone,omitempty"`
	Addr  string `json:"addr"`  // RESP
	Peer  string `json:"peer"`  // other nodes
	Admin string `json:"admin"` // HTTP
}

// A Group is a Map's record of one group, as last observed.
type Group struct {
	Members Members `json:"members"`
	Term    uint64  `json:"term"`
	Leader  NodeID  `json:"leader"`
}

// Node returns the node with the given ID.
func (m *Map) Node(id NodeID) (Node, bool) {
	i, ok := slices.BinarySearchFunc(m.Nodes, id, func(n Node, id NodeID) int { return int(n.ID) - int(id) })
	if !ok {
		return Node{}, false
	}
	return m.Nodes[i], true
}

// Group returns the record of g, which may be the placement group.
func (m *Map) Group(g GroupID) *Group {
	if g == PlacementGroup {
		return &m.Placement
	}
	return &m.Groups[g]
}

// GroupIDs lists the data groups and then the placement group.
func (m *Map) GroupIDs() []GroupID {
	ids := make([]GroupID, 0, len(m.Groups)+1)
	for g := range m.Groups {
		ids = append(ids, GroupID(g))
	}
	return append(ids, PlacementGroup)
}
