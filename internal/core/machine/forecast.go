package machine

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/room"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// A Forecast lets one term's leader evaluate a write as it proposes it, so that the log holds its effects and reply.
// It does so only if no unapplied entry may change the keys that the write reads. So nothing is speculated.
type Forecast struct {
	through uint64 // the last entry that it has seen
	opaque  uint64 // the last that may change any key, or raise a bar
	view    settledView
	eval    eval.Evaluator
}

// A settledView is the applied state under a later stamp. It notes whether it was asked what an unapplied entry may change.
type settledView struct {
	*kv.State
	rules   kv.Rules
	applied uint64
	unsure  bool
	changes [1 << 13]uint64 // the last entry that may change a key; keys share cells
}

func (v *settledView) cell(key []byte) *uint64 {
	return &v.changes[xxh3.Hash(key)%uint64(len(v.changes))]
}

func (v *settledView) Rules() kv.Rules { return v.rules }

func (v *settledView) Get(key []byte) kv.Key {
	v.unsure = v.unsure || *v.cell(key) > v.applied
	if k := v.State.Get(key); k.Deadline == 0 || k.Deadline > v.rules.Stopwatch {
		return k
	}
	return kv.Key{}
}

func (v *settledView) Version() uint64 {
	v.unsure = true
	return 0
}

func (v *settledView) LastCreation([]byte) (bucket int, version uint64) { return 0, v.Version() }

func (v *settledView) advance(s kv.Stamp) {
	now := v.State.Rules()
	v.rules = kv.Rules{
		Time: max(v.rules.Time, now.Time, s.Time), Stopwatch: max(v.rules.Stopwatch, now.Stopwatch, s.Reading()),
		Level: s.Level, Short: s.Short, Full: s.Full, MarksSums: s.MarksSums, KnowsCreations: true,
	}
}

// A Log gives the entries that are not applied yet. Their data must not change.
type Log interface {
	Entry(index uint64) *raftpb.Entry
}

// maxGrowth is by how many bytes a write may be longer once it is decided. If it has more effects or a longer reply, it goes whole.
const maxGrowth = 128

// Decide returns the entry to propose at index in place of e, which is stamped and follows log. It is in buf's memory.
func (f *Forecast) Decide(m *Machine, log Log, index uint64, e, buf Entry) Entry {
	v := &f.view
	v.State, v.applied = m.KV, m.Applied.Index
	for i := max(f.through, v.applied) + 1; i < index; i++ {
		if earlier := Contents(log.Entry(i)); len(earlier) > 0 {
			v.advance(earlier.Stamp())
			for range earlier.Writes() {
				f.opaque = i
			}
		}
	}
	f.through = index
	v.advance(e.Stamp())
	if v.rules.Short.Has(room.Outcomes | room.Reserve | room.Brief) {
		f.opaque = index
	}
	for _, w := range e.Writes() {
		m.Expect(w)
	}
	m.KV.Prefetch()
	out := append(buf[:0], e.header()...)
	for id, w := range e.Writes() {
		v.unsure = f.opaque > v.applied || w.Kind() != command.Txn || m.KV.MayBar(id)
		var effects effect.List
		var reply value.Value
		if !v.unsure {
			effects, reply = f.eval.Run(v, w)
		}
		if v.unsure || decidedSize(effects, reply) > len(w)+maxGrowth {
			f.touch(w, index)
			out = out.With(id, w)
			continue
		}
		for i := range effects {
			*v.cell(effects[i].Key) = index
		}
		out = out.With(id, nil)
		start := len(out)
		out = command.AppendDecided(out, w.Hash(), effects, reply)
		binary.LittleEndian.PutUint32(out[start-4:], uint32(len(out)-start))
	}
	return out
}

// touch notes what a write that goes whole may change.
func (f *Forecast) touch(w command.Write, index uint64) {
	switch w.Kind() {
	case command.Txn:
		for key := range w.Keys() {
			*f.view.cell(key) = index
		}
	case command.Void:
	default:
		f.opaque = index
	}
}

// Retract is told that the entry from Decide has not entered the log.
func (f *Forecast) Retract() {
	f.through, f.opaque = f.through-1, f.through
	f.view.rules = kv.Rules{}
}

// Applied is told of each entry that is applied. There is nothing to let go of.
func (f *Forecast) Applied(uint64) {}

// decidedSize returns about how long a decided write is.
func decidedSize(effects effect.List, reply value.Value) int {
	size := len(reply.Body)
	for i := range effects {
		size += 8 + len(effects[i].Key) + len(effects[i].Value)
	}
	return size
}
