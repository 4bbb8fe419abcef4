package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/cluster"
	"github.com/tallyhoe/verdict/internal/message"
)

// This file ends a deadlock that frayed links can cause: the only voter that
// reaches a majority needs the vote of one with a longer log, which reaches none.
// The second gives the first the entries that it lacks.
//
// Raft's safety does not depend on who delivers an entry, given that:
//  1. The receiver's log only grows, so all that it has acknowledged stays.
//  2. It is then a prefix of the sender's, and so of some leader's.
//  3. It holds no entry of a term that the receiver has not entered.
//  4. Nobody is sent an acknowledgement.

const maxTail = 256 << 10 // bytes of entries in one message

// offerTail sends the rivals that mean to run what they lack, if this replica cannot win.
func (r *Replica) offerTail() {
	if r.ticks%heartbeatTicks != 0 || !r.doubt.Trusted() || !r.field.Stranded(r.standing(), r.members) {
		return
	}
	last := r.log.last()
	for _, rival := range r.field.Rivals() {
		end := rival.Last
		if rival.Aside || !rival.Hears || end.Index >= last.Index || r.log.id(end.Index) != end {
			continue
		}
		if entries, err := r.log.Entries(end.Index+1, last.Index+1, maxTail); err == nil {
			r.send(rival.Node, &message.Tail{Msg: &raftpb.Message{
				Type: raftpb.MsgApp.Enum(), From: new(uint64(r.id)), To: new(uint64(rival.From)), Term: &last.Term,
				LogTerm: &end.Term, Index: &end.Index, Entries: entries,
				Commit: new(r.state.Commit), // a log with two changes of members must know that the first committed
			}})
		}
	}
}

func (r *Replica) receiveTail(tail *message.Tail) {
	r.drain()
	m := tail.Msg
	wanted := r.field != nil && !r.running() && r.doubt.Trusted()
	ours := m.GetTo() == uint64(r.id) && r.members.IsVoter(cluster.ReplicaID(m.GetFrom()))
	extends := r.log.last() == message.EntryID{Term: m.GetLogTerm(), Index: m.GetIndex()}
	if wanted && ours && extends && m.GetTerm() <= r.state.Term {
		r.w.Mark("election.tail-taken")
		r.stepAsLeader(raftpb.MsgApp, m)
		r.drain()
	}
}
