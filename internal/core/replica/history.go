package replica

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file notices a replica whose history is not its leader's, and stops it.
//
// With more old disks than the fault model allows, a term can be led twice, or a leader can lack a committed
// entry. Raft notices neither: it takes two entries of one name to be equal, and never compares what is committed.
// So wherever logs are matched, an entry's fingerprint goes with its name. Appends and acknowledgements
// have it in RejectHint, which Raft reads only in a rejection. Where the entries may be gone, as in elections
// and fetches, the sender's latest reign is compared with the receiver's lineage.

// fingerprint stands for the stamp of the entry at index, or of the last one before it that has a stamp. A term
// that is led again is led at another time. It is zero if that entry is known only from a snapshot.
func (l *log) fingerprint(index uint64) uint64 {
	if index < l.base.Index || index > l.last().Index {
		return 0
	}
	const stampSize, bits = 64, 28
	for _, e := range slices.Backward(l.entries[:index-l.base.Index]) {
		if len(e.Data) > 0 {
			return xxh3.Hash(e.Data[:min(len(e.Data), stampSize)])>>(64-bits) | 1
		}
	}
	return l.basePrint
}

// addFingerprint gives an append or an acknowledgement the fingerprint of the entry that it names.
func (l *log) addFingerprint(m *raftpb.Message) *raftpb.Message {
	m.RejectHint = new(l.fingerprint(m.GetIndex()))
	return m
}

func namedIn(m *raftpb.Message) message.Fingerprinted {
	return message.Fingerprinted{EntryID: message.EntryID{Term: m.GetLogTerm(), Index: m.GetIndex()}, Fingerprint: m.GetRejectHint()}
}

// hasNamesake reports whether the log has another entry of e's name.
func (l *log) hasNamesake(e message.Fingerprinted) bool {
	own := l.fingerprint(e.Index)
	return l.id(e.Index) == e.EntryID && own != 0 && e.Fingerprint != 0 && own != e.Fingerprint
}

// refusesAppend reports whether m would join the log to another history, and if so tells its sender.
func (r *Replica) refusesAppend(m *raftpb.Message) bool {
	index, differs := m.GetIndex(), r.log.hasNamesake(namedIn(m))
	for _, e := range m.Entries {
		id := message.EntryID{Term: e.GetTerm(), Index: e.GetIndex()}
		if id.Index > r.log.base.Index && r.log.id(id.Index) == id && !bytes.Equal(r.log.Entry(id.Index).Data, e.Data) {
			index, differs = id.Index, true
		}
	}
	if differs {
		r.net.send(r.net.nodeOf(cluster.ReplicaID(m.GetFrom())), &message.Differs{Replica: r.id, At: r.log.fingerprinted(index)})
	}
	return differs
}

func (l *log) fingerprinted(index uint64) message.Fingerprinted {
	return message.Fingerprinted{EntryID: l.id(index), Fingerprint: l.fingerprint(index)}
}

func (r *Replica) reign() cluster.Reign { return r.sm.KV.Lineage().Latest() }

// shuns reports whether a member that has applied reign is of another history, so that its message must be dropped.
func (r *Replica) shuns(member cluster.ReplicaID, reign cluster.Reign) bool {
	differs := r.sm.KV.Lineage().Contradicts(reign) || r.lead != nil && reign.Term == r.state.Term && reign.Last > r.log.last().Index
	if differs {
		r.dispute(message.Differs{Replica: member, Reign: reign})
	}
	return differs
}

// turnsAway reports whether a member's history differs from this replica's. e is an
// entry that it has acknowledged, or knows to be committed. Raft acknowledges only those, and what the leader has sent.
func (r *Replica) turnsAway(member cluster.ReplicaID, e message.Fingerprinted) bool {
	own, commit := r.log.id(e.Index), r.log.id(r.state.Commit)
	var differs bool
	switch {
	case member == r.id || e.Term == 0 || e.Index < r.log.base.Index:
	case own == e.EntryID:
		differs = r.log.hasNamesake(e)
	default:
		differs = e.Index <= commit.Index || e.Term < commit.Term || r.lead != nil && e.Term == r.state.Term
	}
	if differs {
		r.dispute(message.Differs{Replica: member, At: e})
	}
	return differs
}

// A dispute is a leader's finding that a member differs. Either of them may be the odd one, as when the leader has been
// paused. So the member is not heard, and is told to stop only once a later entry has committed without it.
type dispute struct {
	message.Differs
	entry uint64
}

func (l *leadership) disputes(member cluster.ReplicaID) bool {
	return slices.ContainsFunc(l.disputed, func(d dispute) bool { return d.Replica == member })
}

func (r *Replica) dispute(d message.Differs) {
	r.w.Mark("history.differs")
	r.w.Log.Warn("a member's history differs from this replica's", "group", r.group, "node", r.net.nodeOf(d.Replica))
	r.drain()
	_, member := r.sm.Members.ByID(d.Replica)
	if l := r.lead; l != nil && member && !l.disputes(d.Replica) {
		l.disputed = append(l.disputed, dispute{d, l.proposer.requestEntry()})
		l.peers.of(d.Replica).heard = world.Never
	}
}

// settleDisputes stops the members that the group has gone on without. If that order is lost, they are found out again.
func (l *leadership) settleDisputes() {
	l.disputed = slices.DeleteFunc(l.disputed, func(d dispute) bool {
		if l.state.Commit >= d.entry {
			l.net.send(l.net.nodeOf(d.Replica), &d.Differs)
		}
		return l.state.Commit >= d.entry
	})
}

// receiveDiffers ignores an order that is about a log which this replica has since replaced.
func (r *Replica) receiveDiffers(d *message.Differs) {
	switch {
	case d.Replica != r.id:
		if r.log.hasNamesake(d.At) || d.At.Index < r.log.base.Index {
			r.dispute(*d)
		}
	case d.Reign.Term != 0 && d.Reign.Same(r.reign()), d.At.Term != 0 && d.At == r.log.fingerprinted(d.At.Index):
		r.differs = true
	}
}

// Differs reports whether the replica has been told to stop for its history, or has found that its state is not its leader's. Its host must then freeze it.
func (r *Replica) Differs() bool { return r.differs }

// SaveFrozen moves a frozen replica's entries from the node's log to its snapshot, once the disk asks for that.
// The disk itself carries on those that are not committed. It reports whether to call it again at once, and whether it is done.
func (r *Replica) SaveFrozen() (more, done bool) {
	if r.incarnationsDurable() && r.otherState && !r.savedOtherState { // at once, since a replay might not give this state again
		r.savedOtherState = r.saver.Begin(&r.sm, r.id)
	} else if r.incarnationsDurable() {
		r.saver.BeginIfWanted(&r.sm, r.id)
	}
	return r.saver.Flush(), r.saver.Covers(r.sm.Applied.Index)
}

// sendForReceiver is net.send, but says in a fetch what that is to follow.
func (r *Replica) sendForReceiver(to cluster.NodeID, body message.Body) {
	if f, ok := body.(*message.Fetch); ok {
		f.Follows, f.Reign = r.log.fingerprinted(f.After), r.reign()
	}
	r.net.send(to, body)
}

// receiveFetch compares entries only if this replica's log is known to be that of the fetcher's leader.
// A fetcher that a follower has refused asks the leader next.
func (r *Replica) receiveFetch(from cluster.NodeID, f *message.Fetch) {
	if r.shuns(f.From, f.Reign) || r.log.last().Term == f.Term && r.turnsAway(f.From, f.Follows) {
		r.net.send(from, &message.Chunk{Request: f.Request, Form: message.Refusal, Meta: r.sm.SnapshotMeta(f.From)})
		return
	}
	r.sender.Fetch(r.source(), from, f)
}
