package sim

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// watchWire holds a message against its sender's disk, as it would be after a
// power cut at this instant. Rejoining can hide a message that left too early
// from every client, so only here is it sure to show.
func (s *sim) watchWire(p *process, g cluster.GroupID, m *raftpb.Message) {
	durable, written := &p.n.image[g], &p.drive.written[g]
	from, term, state := cluster.ReplicaID(m.GetFrom()), m.GetTerm(), durable.state
	if m.GetReject() {
		return
	}
	if snap := durable.snapshot; snap.Replica == state.Replica && snap.Term > state.Term {
		state.Term, state.Vote = snap.Term, 0 // as a start would have it
	}
	// A later term on the disk ends every promise that was made in this one.
	later := state.Replica > from || state.Replica == from && state.Term > term
	current := state.Replica == from && state.Term == term

	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		s.groups[g].leads(p, term)
		if !later && !(current && state.Vote == from) {
			s.fail("durable-vote", "%v leads term %d of group %d, with %+v on its disk", p.n, term, g, state)
		}
	case raftpb.MsgVoteResp:
		if !later && !(current && uint64(state.Vote) == m.GetTo()) {
			s.fail("durable-vote", "%v votes in term %d of group %d, with %+v on its disk", p.n, term, g, state)
		}
	case raftpb.MsgAppResp:
		index := m.GetIndex()
		e := durable.entry(index)
		holds := index <= durable.snapshot.Index || e != nil && (written.state.Term > term || e.GetTerm() == written.entry(index).GetTerm())
		if !later && !(current && holds) {
			s.fail("durable-ack", "%v acknowledges index %d in term %d of group %d before it is on its disk (%+v)", p.n, index, term, g, state)
		}
	}
}
