package replica

import (
	"maps"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// A messenger sends a replica's messages to other replicas, with the incarnations that they must know.
type messenger struct {
	w       *world.World
	group   cluster.GroupID
	members *cluster.Members      // only read
	known   *cluster.Incarnations // only read

	nodes         map[cluster.ReplicaID]cluster.NodeID // where each replica that has written to us lives
	introductions introductions
}

func newMessenger(v view) messenger {
	return messenger{
		w: v.w, group: v.group, members: &v.sm.Members, known: &v.state.Incarnations, nodes: map[cluster.ReplicaID]cluster.NodeID{},
		introductions: introductions{v.state.Incarnations.Digest(), map[cluster.NodeID]introduction{}},
	}
}

// locate notes where a replica lives, if the members do not say.
func (n *messenger) locate(id cluster.ReplicaID, node cluster.NodeID) {
	if _, known := n.members.ByID(id); !known {
		n.nodes[id] = node
	}
}

func (n *messenger) nodeOf(id cluster.ReplicaID) cluster.NodeID {
	if m, ok := n.members.ByID(id); ok {
		return m.Node
	}
	return n.nodes[id]
}

func (n *messenger) send(to cluster.NodeID, body message.Body) { n.transmit(to, body, false) }

func (n *messenger) transmit(to cluster.NodeID, body message.Body, bypass bool) {
	if to != 0 {
		m := message.Message{Group: n.group, From: n.w.Self, Route: message.Direct(to), Body: body, Bypass: bypass}
		n.introductions.label(&m, *n.known)
		n.w.Network.Send(m)
	}
}

// introduce sends node the whole list, and perhaps asks for its own.
func (n *messenger) introduce(node cluster.NodeID, ask bool) {
	n.w.Network.Send(message.Message{
		Group: n.group, From: n.w.Self, Route: message.Direct(node), Body: &message.Introduction{Ask: ask},
		Digest: n.introductions.digest, Incarnations: *n.known,
	})
}

// forgetFormerMembers drops what is only cached of them. A message from one would bring it back.
func (n *messenger) forgetFormerMembers(leader cluster.ReplicaID) {
	maps.DeleteFunc(n.introductions.heard, func(node cluster.NodeID, _ introduction) bool {
		_, member := n.members.On(node)
		return !member
	})
	maps.DeleteFunc(n.nodes, func(id cluster.ReplicaID, _ cluster.NodeID) bool {
		return n.members.Dropped(id) && id != leader
	})
}
