package e2e

import (
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/local"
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
