package main

import (
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestAFoundingTellsOfAZoneWithAMajority(t *testing.T) {
	for zones, warns := range map[string]bool{"aaabc": true, "aabbc": false, "aabc": true} {
		m := new(cluster.Map)
		var ids []cluster.NodeID
		for i, zone := range zones {
			ids = append(ids, cluster.NodeID(i+1))
			m.Nodes = append(m.Nodes, cluster.Node{ID: ids[i], Zone: string(zone)})
		}
		m.Groups = []cluster.Group{{Members: cluster.Founders(ids)}}
		var out strings.Builder
		printFounded(&out, m)
		if strings.Contains(out.String(), "Zone a holds a majority") != warns {
			t.Errorf("with zones %s:\n%s", zones, &out)
		}
	}
}
