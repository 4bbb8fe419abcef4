package replica

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// This file notices a replica whose history is not its leader's, and stops it.
//
// With more old disks than the fault model allows, a term can be led twice, or a leader can lack a committed
// entry. Raft notices neither: it takes two entries of one name to be equal, and never compares what is committed.
// So wherever logs are matched, an entry's fingerprint goes with its name. Appends and acknowledgements
// have it in RejectHint, which Raft reads only in a rejection.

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
func (r *Replica) addFingerprint(m *raftpb.Message) *raftpb.Message {
	if r.w.Level >= cluster.FingerprintLevel {
		m.RejectHint = new(r.log.fingerprint(m.GetIndex()))
	}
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

// checkAppend stops the replica if m would join its log to another history.
func (r *Replica) checkAppend(m *raftpb.Message) {
	if prev := namedIn(m); r.log.hasNamesake(prev) {
		panic(otherHistory(prev.EntryID))
	}
	for _, e := range m.Entries {
		id := message.EntryID{Term: e.GetTerm(), Index: e.GetIndex()}
		if id.Index > r.log.base.Index && r.log.id(id.Index) == id && !bytes.Equal(r.log.Entry(id.Index).Data, e.Data) {
			panic(otherHistory(id))
		}
	}
}

// turnsAway reports whether a member's history differs from this replica's, and tells it so. e is an
// entry that it has acknowledged, or knows to be committed. Raft acknowledges only those, and what the leader has sent.
func (r *Replica) turnsAway(member cluster.ReplicaID, e message.Fingerprinted) bool {
	own, commit := r.log.id(e.Index), r.log.id(r.state.Commit)
	var differs bool
	switch {
	case r.w.Level < cluster.FingerprintLevel || member == r.id || e.Term == 0 || e.Index < r.log.base.Index:
	case own == e.EntryID:
		differs = r.log.hasNamesake(e)
	default:
		differs = e.Index <= commit.Index || e.Term < commit.Term || r.lead != nil && e.Term == r.state.Term
	}
	if differs {
		r.w.Mark("history.differs")
		r.net.send(r.net.nodeOf(member), &message.Differs{To: member, At: e})
	}
	return differs
}

// receiveDiffers stops the replica, unless d is about a log that this one has since replaced.
func (r *Replica) receiveDiffers(d *message.Differs) {
	if d.To == r.id && r.log.id(d.At.Index) == d.At.EntryID && r.log.fingerprint(d.At.Index) == d.At.Fingerprint {
		panic(otherHistory(d.At.EntryID))
	}
}

// sendForReceiver is net.send, but says in a fetch what that is to follow.
func (r *Replica) sendForReceiver(to cluster.NodeID, body message.Body) {
	if f, ok := body.(*message.Fetch); ok && r.w.Level >= cluster.FingerprintLevel {
		f.Follows = message.Fingerprinted{EntryID: r.log.id(f.After), Fingerprint: r.log.fingerprint(f.After)}
	}
	r.net.send(to, body)
}

// receiveFetch compares histories only if this replica's is known to be that of the fetcher's leader.
func (r *Replica) receiveFetch(from cluster.NodeID, f *message.Fetch) {
	if r.log.last().Term != f.Term || !r.turnsAway(f.From, f.Follows) {
		r.sender.Fetch(r.source(), from, f)
	}
}

func otherHistory(at message.EntryID) machine.Misfit {
	return machine.Misfit(fmt.Sprintf("its history differs from its group's, at term %d, index %d or before", at.Term, at.Index))
}
