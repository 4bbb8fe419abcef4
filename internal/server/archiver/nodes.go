package archiver

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/server"
	"github.com/tallyhoe/verdict/internal/server/backup"
)

// nodes has the cluster's addresses, so that the archiver outlives the nodes that the operator has named.
type nodes struct {
	direct backup.Ask

	mu     sync.Mutex
	addrs  map[cluster.NodeID]string
	others []string // which another archiver has found since; see [nodes.hear]
	chosen string   // for the verbs that any node can answer; empty for the operator's choice
	turn   int
}

func newNodes(ask backup.Ask, status server.Status) *nodes {
	n := &nodes{direct: ask, addrs: map[cluster.NodeID]string{}}
	for _, node := range status.Nodes {
		n.addrs[node.ID] = node.Addr
	}
	return n
}

// ask is a [backup.Ask].
func (n *nodes) ask(ctx context.Context, addr, verb string, arg, reply any) error {
	if addr == "" {
		n.mu.Lock()
		addr = n.chosen
		n.mu.Unlock()
	}
	return n.direct(ctx, addr, verb, arg, reply)
}

func (n *nodes) learn(addrs map[cluster.NodeID]string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.addrs, n.others = addrs, nil
}

// hear takes the addresses in a segment, which are tried too until a node gives the present ones. All may have changed during a standby.
func (n *nodes) hear(addrs []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.others = addrs
}

func (n *nodes) addrOf(id cluster.NodeID) string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.addrs[id]
}

func (n *nodes) all() []string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Sorted(maps.Values(n.addrs))
}

// chooseAnother takes the nodes in turn. The operator's choice comes after every few, since it may be the only one in reach.
func (n *nodes) chooseAnother() {
	addrs := n.all()
	n.mu.Lock()
	defer n.mu.Unlock()
	addrs = append(addrs, n.others...)
	const few = 3
	n.turn++
	if n.turn%(few+1) == 0 {
		n.chosen = ""
		return
	}
	n.chosen = addrs[(n.turn-n.turn/(few+1))%len(addrs)]
}
