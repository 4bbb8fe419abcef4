package sim

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/replica"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file checks how a node rejoins its groups. A mistake there does harm only
// with several more faults, so it is caught where it is made.

// noteWitness remembers the barrier in a reply from a replica in doubt, across restarts and lost disks.
func (n *node) noteWitness(g cluster.GroupID, m *message.Raft) {
	barrier := message.EntryID{Term: m.Msg.GetTerm(), Index: m.Barrier}
	if m.Barrier == 0 || m.Doubt.Trusted() || m.FromLeader() || !barrier.After(n.witnessed[g]) {
		return
	}
	if n.witnessed == nil {
		n.witnessed = map[cluster.GroupID]message.EntryID{}
	}
	n.witnessed[g] = barrier
}

func (p *process) checkDoubt(r *replica.Report) {
	n, last := p.n, message.EntryID{Term: r.LastTerm, Index: r.Last}
	hasWord := p.vouched || r.Doubt.StayedUp // package invariant checks that such a one was trusted
	if r.Doubt.Vouched && (!hasWord || r.Doubt.Blank) {
		n.s.fail("vouch", "%v counts as vouched for in group %d, with %+v", n, r.Group, r.Doubt)
	}
	if barrier := n.witnessed[r.Group]; r.Trusted && !p.trusted[r.Group] && barrier.After(last) {
		n.s.fail("witness", "%v is trusted in group %d with a log that ends at %+v, though it has witnessed %+v", n, r.Group, last, barrier)
	}
	n.checkProof(r)
	p.trusted[r.Group] = r.Trusted
}

// noteTrustBeforeVote keeps the state of a replica that has become trusted in this turn, if m asks for its vote.
// It may give up that trust as it votes, and the checks look only between turns.
func (p *process) noteTrustBeforeVote(m *message.Message) {
	raft, ok := m.Body.(*message.Raft)
	if !ok || raft.Msg.GetType() != raftpb.MsgVote {
		return
	}
	for _, r := range p.host.Replicas(nil) {
		if r.Group == m.Group && r.Trusted && !p.trusted[r.Group] {
			p.admitted = append(p.admitted, r)
		}
	}
}

// checkBriefTrust shows the checks that state, if the replica has since given up its trust.
func (p *process) checkBriefTrust(now *replica.Report) {
	for _, r := range slices.Backward(p.admitted) {
		if r.Group == now.Group && r.Replica == now.Replica && now.Doubt.StayedUp {
			p.n.s.groups[r.Group].invariants.Observe(p, &r)
			p.checkDoubt(&r)
			return
		}
	}
}

// noteReplicas remembers which replicas a disk had held, just before it is lost.
func (n *node) noteReplicas(lost image) {
	if n.highest == nil {
		n.highest = make([]cluster.ReplicaID, len(lost))
	}
	for g := range lost {
		n.highest[g] = max(n.highest[g], lost[g].state.Replica)
	}
}

// checkTombstones checks that the disk of a node that has rejoined bars all the replicas that its lost disks did.
func (n *node) checkTombstones() {
	for g, id := range n.highest {
		if sh := &n.image[g]; max(sh.state.Replica, sh.snapshot.Replica) < id {
			n.s.fail("tombstone", "%v has rejoined group %d with %+v on its disk, which once held or barred replica %d", n, g, sh.state, id)
		}
	}
}
