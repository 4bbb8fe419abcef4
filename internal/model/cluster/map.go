package cluster

import "slices"

// A Map lists a cluster's nodes and says where its groups are. The placement
// group keeps it, and every node holds a copy that may be out of date: the
// truth about a group's members is in that group's own log.
//
// A Map is immutable once shared.
type Map struct {
	Cluster  string `json:"cluster"`        // random, and made by init: it alone tells two clusters apart
	Name     string `json:"name,omitempty"` // chosen for init, if at all; see [Map.AnswersTo]
	Version  uint64 `json:"version"`
	Replicas int    `json:"replicas"` // voters that each group should have

	Level    Level    `json:"level,omitempty"` // 0 if founded before there were levels; see [Map.CurrentLevel]
	Settings Settings `json:"settings,omitzero"`

	// Succeeds names the clusters that were salvaged to found this one. Their nodes stop if they meet it.
	Succeeds []string `json:"succeeds,omitempty"`

	LastNode NodeID `json:"last_node"`        // the highest ever given out; none is given twice
	Paused   bool   `json:"paused,omitempty"` // no replica or leader is moved

	LeaderZone string `json:"leader_zone,omitempty"` // whose nodes lead if they can
	BackedUp   int64  `json:"backed_up,omitempty"`   // when the last whole backup began, in Unix seconds

	Nodes     []Node  `json:"nodes"`  // in order of ID
	Groups    []Group `json:"groups"` // data groups, indexed by ID
	Placement Group   `json:"placement"`

	// Avoided is one node's advice to its clients: the nodes that are slow, cut off or behind. It is never stored.
	Avoided []NodeID `json:"-"`
}

// A Node is a Map's record of one node.
type Node struct {
	ID    NodeID `json:"id"`
	Name  string `json:"name"`
	Zone  string `json:"zone,omitempty"`
	Addr  string `json:"addr"`  // RESP
	Peer  string `json:"peer"`  // other nodes
	Admin string `json:"admin"` // HTTP

	Draining    bool   `json:"draining,omitempty"`    // is to hold no replica
	Incarnation uint64 `json:"incarnation,omitempty"` // of its data folder; see [Incarnation]
	Folder      string `json:"folder,omitempty"`      // that folder's random mark, if it joined after the founding
}

// A Group is a Map's record of one group, as last observed.
type Group struct {
	Members Members `json:"members"`
	Term    uint64  `json:"term"`
	Leader  NodeID  `json:"leader"`

	// Intended lists the nodes that its voters are to be on, in order of ID.
	Intended []NodeID `json:"intended,omitempty"`

	// These are not observed: the placement group decides them.
	Generation Generation `json:"generation,omitempty"`
	Recovery   Recovery   `json:"recovery,omitzero"`
}

// AnswersTo reports whether name, as given to --cluster, names this cluster.
func (m *Map) AnswersTo(name string) bool { return name != "" && (name == m.Cluster || name == m.Name) }

// Node returns the node with the given ID.
func (m *Map) Node(id NodeID) (Node, bool) {
	i, ok := slices.BinarySearchFunc(m.Nodes, id, func(n Node, id NodeID) int { return int(n.ID) - int(id) })
	if !ok {
		return Node{}, false
	}
	return m.Nodes[i], true
}

// Named returns the node with the given name.
func (m *Map) Named(name string) (Node, bool) {
	if i := slices.IndexFunc(m.Nodes, func(n Node) bool { return n.Name == name }); i >= 0 {
		return m.Nodes[i], true
	}
	return Node{}, false
}

// Clone returns a copy whose nodes and groups may be changed. The lists inside
// a group are shared: replace them rather than modify them.
func (m *Map) Clone() *Map {
	c := *m
	c.Nodes, c.Groups = slices.Clone(m.Nodes), slices.Clone(m.Groups)
	return &c
}

// Has reports whether g is one of the cluster's groups.
func (m *Map) Has(g GroupID) bool { return g == PlacementGroup || int(g) < len(m.Groups) }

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
