package node

import (
	"sync"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// removalGrace is far longer than a removed node takes to learn of it and stop.
const removalGrace = time.Minute

// A peerSet is the nodes that may be sent to. One that has left the map stays on
// it for at least removalGrace: it is the last to know, and until it stops its
// clients' requests must be answered, or it would take itself for cut off.
type peerSet struct {
	mu    sync.Mutex
	peers map[cluster.NodeID]listing
}

type listing struct {
	addr string
	left time.Time // zero while it is in the map
}

// update takes a newer map, and returns the address of each node in the peer set.
func (r *peerSet) update(m *cluster.Map, now time.Time) map[cluster.NodeID]string {
	r.mu.Lock()
	defer r.mu.Unlock()
	peers := make(map[cluster.NodeID]listing, len(m.Nodes))
	for id, l := range r.peers {
		if l.left.IsZero() {
			l.left = now
		}
		if now.Sub(l.left) < removalGrace {
			peers[id] = l
		}
	}
	for _, node := range m.Nodes {
		peers[node.ID] = listing{addr: node.Peer}
	}
	r.peers = peers

	addrs := make(map[cluster.NodeID]string, len(peers))
	for id, l := range peers {
		addrs[id] = l.addr
	}
	return addrs
}

// setPeers tells the transport where m's nodes are, and which of their processes have been replaced.
func (n *Node) setPeers(m *cluster.Map) {
	n.peers.SetLevel(m.CurrentLevel())
	n.peers.SetPeers(n.peerSet.update(m, time.Now()))
	for _, node := range m.Nodes {
		n.peers.NoteIncarnation(node.ID, node.Incarnation)
	}
}
