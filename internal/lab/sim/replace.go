package sim

import (
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// replace starts an empty machine under old's name. The old one is left as it is,
// and stale nodes go on sending to it. That counts as a lost disk.
func (s *sim) replace(old *node) *node {
	s.note("fault.replaced", old)
	n := &node{s: s, id: old.id, skew: old.skew, predecessor: old, forgetful: true}
	n.contents = contents{make(image, len(old.image)), s.anyCurrentNode().clusterMap, old.incarnation + 1, logEnd{}}
	n.noteReplicas(old.image)
	n.copyDisk()
	s.nodes[n.id-1] = n
	n.start()
	return n
}

// addressee returns the machine that gets what n sends to the node with the given ID.
func (n *node) addressee(id cluster.NodeID) *node {
	to := n.s.node(id)
	if n.stale && to.predecessor != nil {
		return to.predecessor
	}
	return to
}

// watchIncarnations checks that a replica knows of each replacement that the leader
// knew of when it made the replica's last entry, and stores them before it witnesses a barrier.
func (s *sim) watchIncarnations(p *process, m *message.Message, raft *message.Raft) {
	g, r := s.groups[m.Group], p.n.replica(m.Group)
	barrier := message.EntryID{Term: raft.Msg.GetTerm(), Index: raft.Barrier}
	if raft.FromLeader() {
		g.noteIncarnations(barrier, g.lists[m.Digest])
	} else if raft.Barrier != 0 && !raft.Doubt.Trusted() {
		g.requireIncarnations(p.n, barrier, p.n.image[g.id].state.Incarnations)
	}
	if uint64(r.Replica) == raft.Msg.GetFrom() {
		g.requireIncarnations(p.n, message.EntryID{Term: r.LastTerm, Index: r.Last}, g.lists[m.Digest])
	}
}

// noteIncarnations records what a leader knew when it first named an entry.
func (c *referenceLog) noteIncarnations(id message.EntryID, known cluster.Incarnations) {
	if _, named := c.incarnations[id]; !named {
		c.incarnations[id] = known
	}
}

// requireIncarnations checks that known covers what the leader of entry id knew.
func (c *referenceLog) requireIncarnations(n *node, id message.EntryID, known cluster.Incarnations) {
	for _, x := range c.incarnations[id] {
		if x.Node != n.id && known.Of(x.Node) < x.Number {
			c.s.fail("incarnation", "%v answers for %+v of group %d, and could forget %+v", n, id, c.id, x)
		}
	}
}
