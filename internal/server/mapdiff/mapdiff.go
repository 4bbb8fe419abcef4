// Package mapdiff says how two versions of a map differ.
package mapdiff

import (
	"cmp"
	"encoding/json"
	"reflect"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A Difference turns one version of a cluster's map into a later one. Its size follows what has changed.
type Difference struct {
	Head    cluster.Map                       `json:"head"`              // the later map without Groups, and with only the Nodes that are new or changed
	Removed []cluster.NodeID                  `json:"removed,omitempty"` // nodes
	Groups  map[cluster.GroupID]cluster.Group `json:"groups,omitempty"`  // the data groups that have changed

	// Digest is that of the later map. Two copies of one version may differ, since an older release drops the fields that it does not know.
	Digest uint64 `json:"digest"`
}

// Between returns how m differs from an earlier map of its cluster.
func Between(old, m *cluster.Map) *Difference {
	d := &Difference{Head: *m, Groups: map[cluster.GroupID]cluster.Group{}, Digest: digest(m)}
	d.Head.Nodes, d.Head.Groups = nil, nil
	for _, n := range m.Nodes {
		if was, _ := old.Node(n.ID); was != n {
			d.Head.Nodes = append(d.Head.Nodes, n)
		}
	}
	for _, n := range old.Nodes {
		if _, stays := m.Node(n.ID); !stays {
			d.Removed = append(d.Removed, n.ID)
		}
	}
	for id, g := range m.Groups {
		if !reflect.DeepEqual(g, old.Groups[id]) {
			d.Groups[cluster.GroupID(id)] = g
		}
	}
	return d
}

// Apply returns the later map, or nil if d was not made from a map like old.
func (d *Difference) Apply(old *cluster.Map) *cluster.Map {
	m := d.Head
	m.Nodes, m.Groups = old.Nodes, slices.Clone(old.Groups)
	if len(d.Head.Nodes)+len(d.Removed) > 0 {
		kept := slices.DeleteFunc(slices.Clone(old.Nodes), func(n cluster.Node) bool {
			_, changed := d.Head.Node(n.ID)
			return changed || slices.Contains(d.Removed, n.ID)
		})
		m.Nodes = append(kept, d.Head.Nodes...)
		slices.SortFunc(m.Nodes, func(a, b cluster.Node) int { return cmp.Compare(a.ID, b.ID) })
	}
	for id := range m.Groups {
		if g, changed := d.Groups[cluster.GroupID(id)]; changed {
			m.Groups[id] = g
		}
	}
	if digest(&m) != d.Digest {
		return nil
	}
	return &m
}

func digest(m *cluster.Map) uint64 {
	hash := xxh3.New()
	json.NewEncoder(hash).Encode(m) // a Map has only plain fields
	return hash.Sum64()
}
