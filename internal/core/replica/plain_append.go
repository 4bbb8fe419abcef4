package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file is a follower's short path for the usual append, which only lengthens its log.
//
// The library would take it, store it and acknowledge it in three steps, at a cost that does not depend on its size.
// So the replica stores and acknowledges such appends itself, and later hands several to the library as one. It applies
// them together too, since it is the library that hands over what is committed. See journal 270.
//
// The library takes them before any other input (see [raftNode.use]), and so decides what it would have decided anyway.

// maxUntold is the size of the entries at which the library is told of them. It keeps the applying of them short.
const maxUntold = 8 << 10

// takePlainAppend reports whether m is a plain append, which it has then dealt with.
func (r *Replica) takePlainAppend(m *raftpb.Message) bool {
	if !r.followsSteadily() || !r.isPlainAppend(m) {
		return false
	}
	entries, last := m.Entries, m.Entries[len(m.Entries)-1]
	r.state.Commit = max(r.state.Commit, min(m.GetCommit(), last.GetIndex()))
	r.log.untold.add(m, r.state.Commit)
	r.appendToLog(entries)
	r.persist(entries)

	m.Type, m.From, m.To = &appendResponse, m.To, m.From
	m.Index, m.LogTerm, m.Commit, m.Entries = last.Index, last.Term, nil, nil
	r.writes.afterwards(r.log.addFingerprint(m))
	return true
}

var appendResponse = raftpb.MsgAppResp

// followsSteadily reports whether r.state and r.log are exact, and the replica has applied an entry of its leader's.
func (r *Replica) followsSteadily() bool {
	following := !r.raft.mayBeReady && r.lead == nil && r.election == nil && r.sm.Applied.Term == r.state.Term
	return following && r.self.Trusted() && !r.receiver.Behind() && !r.writes.stalled()
}

// isPlainAppend reports whether m is from the leader, begins where the log ends, and changes no members.
func (r *Replica) isPlainAppend(m *raftpb.Message) bool {
	if m.GetType() != raftpb.MsgApp || len(m.Entries) == 0 || r.log.untold.bytes+size(m.Entries) > maxUntold {
		return false
	}
	fromLeader := m.GetTerm() == r.state.Term && cluster.ReplicaID(m.GetFrom()) == r.leader.id
	follows := r.log.last() == message.EntryID{Term: m.GetLogTerm(), Index: m.GetIndex()}
	changesMembers := slices.ContainsFunc(m.Entries, func(e *raftpb.Entry) bool { return e.GetType() != raftpb.EntryNormal })
	return fromLeader && follows && !changesMembers
}

// untold is the plain appends that the library has yet to take, as one. Their entries end the log.
type untold struct {
	leader       cluster.ReplicaID
	term, commit uint64
	after        message.EntryID // where the log ends as the library knows it
	bytes        int             // 0 if there are none
}

func (u *untold) add(m *raftpb.Message, commit uint64) {
	if u.bytes == 0 {
		u.leader, u.term = cluster.ReplicaID(m.GetFrom()), m.GetTerm()
		u.after = message.EntryID{Term: m.GetLogTerm(), Index: m.GetIndex()}
	}
	u.commit, u.bytes = commit, u.bytes+size(m.Entries)
}

// tell hands the library the appends that were put off, if there are any.
func (n *raftNode) tell() {
	if n.log.untold.bytes == 0 {
		return
	}
	u := n.log.untold
	_ = n.node.Step(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(u.leader)), To: new(uint64(n.id)), Term: &u.term,
		LogTerm: &u.after.Term, Index: &u.after.Index, Commit: &u.commit, Entries: n.log.after(u.after.Index),
	})
	n.log.untold, n.mayBeReady, n.acked = untold{}, true, true
}

// LastIndex leaves out the entries that the library has yet to take, or it would think that it has them.
func (s storage) LastIndex() (uint64, error) {
	if s.untold.bytes != 0 {
		return s.untold.after.Index, nil
	}
	return s.log.LastIndex()
}
