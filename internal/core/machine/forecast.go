package machine

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// A Forecast lets one term's leader evaluate writes as it proposes them, so that the log holds their effects and
// replies. It does to an overlay what [Machine.Write] will do to the state, for every entry that is not applied yet.
//
// An entry commits only together with all that preceded it in its leader's log. So if a decided write
// is ever applied, it is to the state on which it was evaluated. Nobody is told anything before that.
//
//  1. Unless it is blocked, the overlay is sure, and is the result of the log up to through.
//  2. If the overlay becomes unsure, writes go whole until the state has applied that entry. The overlay is then built again.
type Forecast struct {
	overlay kv.Overlay
	through uint64
	blocked uint64 // the index of the last entry in which the overlay was unsure
	valid   bool   // the overlay has been built since then

	eval    eval.Evaluator
	effects effect.List
	room    int // the least that the current entry's reads may yet yield
}

// A Log gives the entries that are not applied yet. Their data must not change.
type Log interface {
	Entry(index uint64) *raftpb.Entry
}

// maxGrowth is by how many bytes a write may be longer once it is decided. If it has more effects or a longer reply, it goes whole.
const maxGrowth = 128

// Decide returns the entry to propose at index in place of e, which is stamped and follows log; or nil, if e is to go whole. It
// is in buf's memory, which must not change until m has applied it. If it does not enter the log, call Retract.
func (f *Forecast) Decide(m *Machine, log Log, index uint64, e, buf Entry) Entry {
	if !f.catchUp(m, log, index-1) {
		return nil
	}
	for _, w := range e.Writes() {
		m.Expect(w)
	}
	m.KV.Prefetch()
	f.begin(index, e)
	out := append(buf[:0], e.header()...)
	for id, w := range e.Writes() {
		effects, reply, evaluated := f.write(id, w)
		if !evaluated {
			out = out.With(id, w)
			continue
		}
		if decidedSize(effects, reply) > len(w)+maxGrowth {
			out = out.With(id, w)
			f.keep(effects)
			continue
		}
		out = out.With(id, nil)
		start := len(out)
		out = command.AppendDecided(out, w.Hash(), effects, reply)
		binary.LittleEndian.PutUint32(out[start-4:], uint32(len(out)-start))
		if len(effects) > 0 {
			f.follow(command.Write(out[start:]))
		}
	}
	f.end(index)
	return out
}

// Retract is told that the entry from Decide has not entered the log.
func (f *Forecast) Retract() { f.valid = false }

// Applied lets go of the entries up to index.
func (f *Forecast) Applied(index uint64) {
	if f.valid {
		f.overlay.Applied(index)
	}
}

// catchUp brings the overlay to the end of the log, and reports whether it is sure.
func (f *Forecast) catchUp(m *Machine, log Log, last uint64) bool {
	if m.Applied.Index < f.blocked {
		return false
	}
	if !f.valid || f.through < m.Applied.Index {
		f.overlay.Reset(m.KV)
		f.through, f.valid = m.Applied.Index, true
	}
	f.overlay.Applied(m.Applied.Index)
	for f.valid && f.through < last {
		index := f.through + 1
		if e := Contents(log.Entry(index)); len(e) > 0 {
			f.begin(index, e)
			for id, w := range e.Writes() {
				f.pass(id, w)
			}
		}
		f.end(index)
	}
	return f.valid
}

func (f *Forecast) begin(index uint64, e Entry) {
	f.overlay.Begin(index, e.Stamp())
	f.room = command.MaxItems
}

func (f *Forecast) end(index uint64) {
	f.through = index
	if !f.overlay.Sure() {
		f.blocked, f.valid = index, false
	}
}

// pass takes in a write that stays as it is in the log.
func (f *Forecast) pass(id outcome.ID, w command.Write) {
	if effects, _, evaluated := f.write(id, w); evaluated {
		f.keep(effects)
	}
}

// write takes in a write. If it evaluates that, its caller must give the effects to the overlay.
func (f *Forecast) write(id outcome.ID, w command.Write) (effects effect.List, reply value.Value, evaluated bool) {
	o := &f.overlay
	if !o.Sure() || !o.Admit(id) {
		return nil, reply, false
	}
	switch w.Kind() {
	case command.Txn, command.General, command.Multi, command.Watch:
		effects, reply = f.eval.Run(o, w)
		for i := range effects {
			if !effects[i].Encodable() {
				o.GiveUp()
			}
		}
		return effects, reply, o.Sure()
	case command.Decided:
		f.follow(w)
	case command.Sequence:
		f.sequence(id, w)
	case command.Void, command.Change:
	default:
		o.GiveUp()
	}
	return nil, reply, false
}

// follow gives the overlay the effects of a decided write, whose memory lasts.
func (f *Forecast) follow(w command.Write) {
	encoded, _ := w.Decision()
	f.effects = encoded.AppendTo(f.effects[:0])
	for i := 0; i < len(f.effects) && f.overlay.Sure(); i++ {
		f.overlay.Do(&f.effects[i])
	}
	clear(f.effects)
}

// keep gives the overlay copies of effects.
func (f *Forecast) keep(effects effect.List) {
	for i := 0; i < len(effects) && f.overlay.Sure(); i++ {
		e := effects[i]
		e.Value = bytes.Clone(e.Value)
		f.overlay.Do(&e)
	}
}

// sequence follows [Machine.perform], as far as it is certain that no part stops that.
func (f *Forecast) sequence(id outcome.ID, w command.Write) {
	o := &f.overlay
	for i, p := range w.Parts() {
		partID := cmp.Or(p.ID, command.PartID(id, i))
		switch {
		case !o.Sure():
			return
		case p.Query != nil:
			size := f.mostItems(p.Query)
			if size > min(p.Query.Limit(), f.room) {
				o.GiveUp()
			}
			f.room -= size
		case partID.AheadOf(o.Rules().Time):
			o.GiveUp()
		default:
			f.pass(partID, p.Write)
		}
	}
}

// mostItems returns a size that the answer to q does not exceed. It is above every limit if there may be no answer.
func (f *Forecast) mostItems(q command.Query) (size int) {
	keys := 0
	for key := range q.Keys() {
		if q.WantsValue(keys) {
			size += len(f.overlay.Get(key).Value)
		}
		keys++
	}
	if keys == 0 || q.Kind() == command.Evaluated {
		return command.MaxReply + 1
	}
	return size + keys*command.ItemOverhead
}

// decidedSize returns about how long a decided write is.
func decidedSize(effects effect.List, reply value.Value) int {
	size := len(reply.Body)
	for i := range effects {
		size += 8 + len(effects[i].Key) + len(effects[i].Value)
	}
	return size
}
