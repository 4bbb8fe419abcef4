package engine

import (
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestALayoutNamesTheNodesThatAreAloneInTheirZones(t *testing.T) {
	var top topology
	for i, zone := range []string{"a", "a", "b", "c", "c", "b"} {
		top.Nodes = append(top.Nodes, cluster.Node{ID: cluster.NodeID(i + 1), Zone: zone})
	}
	for _, voters := range [][]cluster.NodeID{{1, 2, 3, 4, 5}, {1, 2, 3, 4, 5}, {1, 2, 3, 4, 6}} {
		top.Groups = append(top.Groups, cluster.Group{Members: cluster.Founders(voters)})
	}
	if l := top.layout("a"); !slices.Equal(l.Alone, []cluster.NodeID{3}) || !slices.Equal(l.Near, []cluster.NodeID{1, 2}) {
		t.Errorf("the layout is %+v", l)
	}
}
