package machine

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/disk"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/message"
)

// EntryOverhead is about what an entry costs in memory besides its data.
const EntryOverhead = 160

// replayTranscripts is how long a replica holds transcripts at the default election timeout. A start does not know the real one yet.
const replayTranscripts = time.Second

// A Replay applies a saved log to its snapshot's state, one entry at a time.
//
// Like a running replica, it keeps the latest entries that some member may lack, so that a power cut is not followed by a
// transfer of every snapshot. It always keeps the last entry with a stamp, which a saved stopwatch names.
type Replay struct {
	machine Machine
	base    message.EntryID // of the entry before kept
	kept    []*raftpb.Entry
	room    int    // bytes that kept may still grow by
	misfit  Misfit // no entry is applied after it

	differs bool // some entry's [Result] has said so
}

// NewReplay starts at a snapshot. It keeps about tail bytes of entries at most.
func NewReplay(meta disk.SnapshotMeta, state *kv.State, tail int) *Replay {
	at := message.EntryID{Term: meta.Term, Index: meta.Index}
	state.HoldTranscripts(replayTranscripts)
	return &Replay{machine: Machine{KV: state, Members: meta.Members, Applied: at, Lenient: true}, base: at, room: tail}
}

// Apply executes the next entry, which must be committed, and frees what has expired. Every member's log reaches settled.
func (r *Replay) Apply(e *raftpb.Entry, settled uint64) {
	if r.misfit != "" {
		return
	}
	before := r.machine.Applied
	defer func() {
		if cause := recover(); cause != nil {
			r.misfit, r.machine.Applied = misfitOf(cause), before
		}
	}()
	res := r.machine.Apply(e)
	stamped := res.Bytes > 0
	r.differs = r.differs || res.Differs
	for r.machine.KV.Tidy() {
	}
	r.room -= EntryOverhead + len(e.Data)
	for stamped && len(r.kept) > 0 && (r.room < 0 || r.base.Index < settled) {
		old := r.kept[0]
		r.base = message.EntryID{Term: old.GetTerm(), Index: old.GetIndex()}
		r.room += EntryOverhead + len(old.Data)
		r.kept[0], r.kept = nil, r.kept[1:]
	}
	r.kept = append(r.kept, e)
}

// Ambiguous reports whether some entry so far was; see [Result].
func (r *Replay) Ambiguous() bool { return r.machine.MetAmbiguous }

// Result returns how far the state has come, and the entries that were kept.
func (r *Replay) Result() (*disk.Replayed, []*raftpb.Entry) {
	m := &r.machine
	return &disk.Replayed{Term: m.Applied.Term, Index: m.Applied.Index, Members: m.Members, BaseTerm: r.base.Term, BaseIndex: r.base.Index,
		Misfit: string(r.misfit), Differs: r.differs, Ambiguous: m.MetAmbiguous}, r.kept
}
