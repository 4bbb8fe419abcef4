package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
	"github.com/tallyhoe/verdict/internal/server"
)

// The moves of group 0 stand in for a long rebalance, during which the map changes every second.
func TestANodeCanChangeItsAddressWhileReplicasMove(t *testing.T) {
	o := operate(t, local.Config{Nodes: 5, Groups: 1, Replicas: 3})
	moved := o.add()
	o.awaitSettled()
	moved.Kill()
	o.run("move", "--group", "0")

	elsewhere := newLoneNode(t)
	elsewhere.data = moved.Data
	elsewhere.start(t, "--name", moved.Name)
	for began := time.Now(); o.status().Nodes[5].Peer != elsewhere.peer; {
		if time.Since(began) > 20*time.Second {
			t.Fatalf("after 20 s the node is still listed at its old address, and a write there gets %v", dial(t, elsewhere.addr).do("SET", "seat", "ann"))
		}
		o.run("move", "--group", "0", "--no-wait")
		time.Sleep(500 * time.Millisecond)
	}
}

// With one replica, the placement group has a leader as soon as its node is up.
func TestThePlacementGroupsOnlyNodeCanChangeItsAddress(t *testing.T) {
	o := operate(t, local.Config{Replicas: 1})
	moved := o.Node(o.awaitSettled().Placement.Leader)
	must(t, moved.Stop(bounded(t)))
	elsewhere := newLoneNode(t)
	elsewhere.data = moved.Data
	elsewhere.start(t, "--name", moved.Name)

	listed := func(n server.NodeStatus) bool { return n.Name == moved.Name && n.Up }
	for began := time.Now(); !slices.ContainsFunc(o.status().Nodes, listed); time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 30*time.Second {
			t.Fatalf("the others still look for %s at its old address: %+v", moved.Name, o.status().Outages)
		}
	}
}
