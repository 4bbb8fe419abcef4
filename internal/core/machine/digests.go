package machine

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// What an entry does must depend only on the entry and on the replicated state. This file notices when a bug has broken that rule.
//
//   - Each entry names the digest of its leader's state at an earlier index. A replica that had another there differs from that leader.
//   - A decided write that rests on a forecast of what the replicas will evaluate names the digest that it expects, as its
//     premise. At any other it is cancelled, so a wrong forecast costs its callers a retry.
//
// See journal/419-one-log-gives-one-state.md.

// A Checkpoint is the digest of a state that has applied the log up to Index.
type Checkpoint struct {
	Index  uint64
	Digest kv.Digest
}

// Checkpoint returns m's.
func (m *Machine) Checkpoint() Checkpoint { return Checkpoint{m.Applied.Index, m.KV.Digest()} }

// hashOfDecided stands for a decided write in the digest. The log says the rest, alike to every replica.
func hashOfDecided(id outcome.ID) uint64 {
	return binary.LittleEndian.Uint64(id[:]) ^ binary.LittleEndian.Uint64(id[8:])
}

// hashOfEvaluated stands for a write that each replica evaluates.
func hashOfEvaluated(id outcome.ID, effects effect.List, reply value.Value) uint64 {
	h := xxh3.HashSeed(reply.Body, hashOfDecided(id)+uint64(reply.Kind)<<56+uint64(reply.N))
	for i := range effects {
		e := &effects[i]
		h = xxh3.HashSeed(e.Key, h+uint64(e.Kind)<<56+uint64(e.Type)<<48+uint64(e.Offset))
		h = xxh3.HashSeed(e.Value, h+uint64(e.Deadline))
	}
	return h
}

// recentDigests are those that a state has had since the last index that an entry has named.
type recentDigests struct {
	of      *kv.State
	through uint64       // the list has every change up to this index
	list    []Checkpoint // by index
	agreed  uint64       // the last index at which the state is known to have been its leader's
}

// note must be given m before each entry.
func (r *recentDigests) note(m *Machine) {
	now := m.Checkpoint()
	if r.of != m.KV || now.Index-r.through > 1 { // a snapshot has replaced the state
		*r = recentDigests{of: m.KV, list: r.list[:0], agreed: now.Index}
	}
	if n := len(r.list); n == 0 || r.list[n-1].Digest != now.Digest {
		r.list = append(r.list, now)
	}
	r.through = now.Index
}

// contradict reports whether the state had another digest than the leader's that e names. It forgets those from before that.
func (r *recentDigests) contradict(e Entry) bool {
	leaders, named := e.Checkpoint()
	if !named {
		r.list = slices.Delete(r.list, 0, len(r.list)-1)
		return false
	}
	at := countUpTo(r.list, leaders.Index) - 1
	if at < 0 {
		return false
	}
	r.list = slices.Delete(r.list, 0, at)
	if r.list[0].Digest != leaders.Digest {
		return true
	}
	r.agreed = leaders.Index
	return false
}

// DiffersFrom reports whether e, which is a later entry, shows that m differs from its leader.
func (m *Machine) DiffersFrom(e *raftpb.Entry) bool {
	entry := Contents(e)
	if len(entry) == 0 {
		return false
	}
	m.digests.note(m)
	leaders, named := entry.Checkpoint()
	return named && leaders.Index <= m.Applied.Index && m.digests.contradict(entry)
}

// Agreed returns the last index at which m's state is known to have been its leader's, or else that of its snapshot.
func (m *Machine) Agreed() uint64 { return m.digests.agreed }

// countUpTo returns how many of a sorted list have an index up to the given one.
func countUpTo(list []Checkpoint, index uint64) (n int) {
	for n < len(list) && list[n].Index <= index {
		n++
	}
	return n
}

// unconfirmed is what a forecast has said of writes and reads that the replicas evaluate for themselves, until the leader's state has borne it out.
type unconfirmed struct {
	until    uint64       // the index of the last entry with any of those, or 0
	foreseen []Checkpoint // for each entry since the first
}

// any reports whether a write that is decided now needs a premise.
func (u *unconfirmed) any() bool { return u.until != 0 }

// add is told that the entry at index has something that replicas evaluate.
func (u *unconfirmed) add(index uint64, o *kv.Overlay) {
	if o.Rules().Level >= cluster.DigestLevel {
		u.until = index
	}
}

// record is called at the end of each entry that the overlay takes in.
func (u *unconfirmed) record(index uint64, o *kv.Overlay) {
	if u.any() && o.Sure() {
		u.foreseen = append(u.foreseen, Checkpoint{index, o.Digest()})
	} else { // an unsure overlay decides nothing before it is built again
		u.reset()
	}
}

// wrong reports whether the applied entries have left another digest than was foreseen.
func (u *unconfirmed) wrong(applied Checkpoint) bool {
	n := countUpTo(u.foreseen, applied.Index)
	wrong := n > 0 && u.foreseen[n-1].Digest != applied.Digest
	u.foreseen = slices.Delete(u.foreseen, 0, n)
	if u.until <= applied.Index {
		u.reset()
	}
	return wrong
}

func (u *unconfirmed) reset() { u.until, u.foreseen = 0, u.foreseen[:0] }
