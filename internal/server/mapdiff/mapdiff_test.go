package mapdiff

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// versions returns a map of so many nodes and groups, and that map with a few changes of each kind.
func versions(size int) (old, m *cluster.Map) {
	old = &cluster.Map{Cluster: "c", Version: 1}
	for id := range cluster.NodeID(size) {
		old.Nodes = append(old.Nodes, cluster.Node{ID: id + 1, Name: fmt.Sprint("n", id)})
		old.Groups = append(old.Groups, cluster.Group{Members: cluster.Founders([]cluster.NodeID{id + 1})})
	}
	m = old.Clone()
	m.Version, m.Paused, m.Placement.Term = 7, true, 3
	m.Nodes[1].Draining = true
	m.Nodes = append(slices.Delete(m.Nodes, 3, 4), cluster.Node{ID: 2000, Name: "new"})
	m.Groups[2].Intended = []cluster.NodeID{2000}
	return old, m
}

func TestADifferenceGivesTheMapAndDoesNotGrowWithIt(t *testing.T) {
	for _, size := range []int{5, 1000} {
		old, m := versions(size)
		text, _ := json.Marshal(Between(old, m))
		var d Difference
		if err := json.Unmarshal(text, &d); err != nil || len(text) > 1000 {
			t.Fatalf("%d nodes: %d bytes, %v", size, len(text), err)
		}
		if got := d.Apply(old); !reflect.DeepEqual(got, m) {
			t.Errorf("got %+v, want %+v", got, m)
		}
		if untouched, _ := versions(size); !reflect.DeepEqual(old, untouched) {
			t.Error("the earlier map was modified")
		}
	}
}

func TestADifferenceDoesNotApplyToAnotherMap(t *testing.T) {
	old, m := versions(5)
	d := Between(old, m)
	old.Groups[0].Generation = 2
	if got := d.Apply(old); got != nil {
		t.Errorf("got %+v", got)
	}
}
