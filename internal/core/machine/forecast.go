package machine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/lua"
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
//  1. The overlay is the result of the log up to through, if it is sure. If not it is an estimate, and writes go whole.
//  2. An unsure overlay is built again once the state has applied all that it held when that was found.
//  3. The unapplied entries make the state grow by at most maxSurplus more than their own size, and by one write.
//  4. Their scripts took about as many steps as one may, at most, and those of one write more.
type Forecast struct {
	overlay kv.Overlay
	built   bool
	through uint64
	retry   uint64 // the index of rule 2, or 0 while the overlay is sure

	surpluses []surplus // of unapplied entries, in order
	surplus   int       // their sum

	eval    eval.Evaluator
	effects effect.List
	room    int  // the least that the current entry's reads may yet yield
	inParts bool // of a sequence

	// Resting says that the node has lately run long scripts. Decide then stops before a script, unless the group's last was short.
	Resting      bool
	lastWasShort bool
	work         Work
	permit       permit
}

// A surplus is the bytes by which an entry's effects and replies exceed its commands. A step of a script counts as stepWeight.
type surplus struct {
	index uint64
	bytes int
}

// A command of 50 bytes can store a reply of a megabyte. A shortage of memory stops only the entries
// that are stamped after it is noticed, so the leader keeps those before it small.
const maxSurplus = 16 << 20

const stepWeight = maxSurplus / lua.MaxSteps

// A Log gives the entries that are not applied yet. Their data must not change.
type Log interface {
	Entry(index uint64) *raftpb.Entry
}

// maxGrowth is by how many bytes a write may be longer once it is decided. If it has more effects or a longer reply, it goes whole.
const maxGrowth = 128

// Decide returns the entry to propose at index in place of e, which is stamped and follows log, and how many of e's writes that deals with.
// If those are none, the log must be applied further first, or a rest must end. The entry is in buf's memory, which must not change
// until m has applied it. If it does not enter the log, call Retract.
func (f *Forecast) Decide(m *Machine, log Log, index uint64, e, buf Entry) (out Entry, writes int) {
	f.work = Work{}
	f.catchUp(m, log, index-1)
	if f.surplus > maxSurplus {
		return buf, 0
	}
	for _, w := range e.Writes() {
		if f.mustRest(w) {
			return buf, 0
		}
		break
	}
	f.begin(index, e)
	f.permit.needed = true
	defer f.permit.end()
	out = append(slices.Grow(buf[:0], len(e)+len(e)/8), e.header()...)
	for id, w := range m.prefetched(e) {
		if f.mustRest(w) {
			break
		}
		out = f.appendWrite(out, id, w)
		if f.permit.denied { // the script was cut short, so the entry and the overlay are wrong
			f.Retract()
			f.Resting, f.lastWasShort = true, false
			return buf, 0
		}
		writes++
		if f.surplus > maxSurplus {
			break
		}
	}
	f.noteDoubt(index)
	if len(e) >= largeEntry {
		f.eval.LetGo()
		f.effects = nil
	}
	return out, writes
}

// appendWrite appends w to an entry as the log is to hold it. It leaves out a write that surely would not be executed, such as a resend.
func (f *Forecast) appendWrite(e Entry, id outcome.ID, w command.Write) Entry {
	switch {
	case f.overlay.Admit(id):
		e = e.With(id, nil)
		start := len(e)
		e, _ = f.admitted(e, id, w)
		binary.LittleEndian.PutUint32(e[start-4:], uint32(len(e)-start))
	case !f.overlay.Sure():
		e = e.With(id, w)
	}
	return e
}

// Retract is told that the entry from Decide has not entered the log.
func (f *Forecast) Retract() { f.built = false }

// Applied lets go of the entries up to index.
func (f *Forecast) Applied(index uint64) {
	if f.built {
		f.overlay.Applied(index)
	}
	for len(f.surpluses) > 0 && f.surpluses[0].index <= index {
		f.surplus, f.surpluses = f.surplus-f.surpluses[0].bytes, f.surpluses[1:]
	}
}

// catchUp brings the overlay to the end of the log.
func (f *Forecast) catchUp(m *Machine, log Log, last uint64) {
	applied := m.Applied.Index
	if !f.built || f.through < applied || f.retry != 0 && f.retry <= applied {
		f.overlay.Reset(m.KV)
		f.built, f.through, f.retry, f.surpluses, f.surplus = true, applied, 0, nil, 0
	}
	f.Applied(applied)
	for index := f.through + 1; index <= last; index++ {
		if e := Contents(log.Entry(index)); len(e) > 0 {
			f.begin(index, e)
			for id, w := range e.Writes() {
				f.write(nil, id, w)
			}
		}
	}
	f.through = last
}

func (f *Forecast) begin(index uint64, e Entry) {
	f.overlay.Begin(index, e.Stamp())
	f.through, f.room = index, command.MaxItems
}

func (f *Forecast) noteDoubt(index uint64) {
	if f.retry == 0 && !f.overlay.Sure() {
		f.retry = index
	}
}

// noteSurplus adds to the current entry's.
func (f *Forecast) noteSurplus(bytes int) {
	if n := len(f.surpluses); n == 0 || f.surpluses[n-1].index != f.through {
		f.surpluses = append(f.surpluses, surplus{index: f.through})
	}
	f.surpluses[len(f.surpluses)-1].bytes += bytes
	f.surplus += bytes
}

// write takes in a write, and appends it as the log is to hold it. The overlay keeps parts of what it appends.
// It also returns the room that the write takes as a part of a sequence, if it is executed.
func (f *Forecast) write(dst []byte, id outcome.ID, w command.Write) (_ []byte, body int) {
	if !f.overlay.Admit(id) {
		return append(dst, w...), 0
	}
	return f.admitted(dst, id, w)
}

// admitted is write for an ID that the overlay has admitted.
func (f *Forecast) admitted(dst []byte, id outcome.ID, w command.Write) (_ []byte, body int) {
	switch w.Kind() {
	case command.Txn, command.General, command.Multi, command.Watch:
		return f.evaluate(dst, w)
	case command.Sequence, command.DecidedParts:
		return f.sequence(dst, id, w), 0
	case command.Decided:
		body = f.follow(w)
	case command.Void, command.Change:
	default:
		f.overlay.GiveUp()
	}
	return append(dst, w...), body
}

func (f *Forecast) evaluate(dst []byte, w command.Write) (_ []byte, body int) {
	effects, reply := f.eval.Run(&f.overlay, w)
	for i := range effects {
		if !effects[i].Encodable() {
			f.overlay.GiveUp()
		}
	}
	growth := decidedSize(effects, reply) - len(w)
	if growth > maxGrowth {
		f.noteSurplus(growth)
	}
	scripts := f.eval.Scripts()
	if scripts.Steps() > 0 {
		f.lastWasShort = !f.work.add(scripts)
		f.noteSurplus(stepWeight * scripts.Work())
	}
	mustBeCounted := f.inParts && scripts.Steps() > 0 // every replica ends a sequence by its scripts' steps
	if growth > maxGrowth || mustBeCounted || !f.overlay.Sure() {
		f.keep(effects)
		return append(dst, w...), len(reply.Body) + roomOf(scripts)
	}
	start := len(dst)
	dst = command.AppendDecided(dst, w.Hash(), effects, reply)
	if len(effects) > 0 {
		f.follow(dst[start:])
	}
	return dst, len(reply.Body)
}

// follow gives the overlay the effects of a decided write, whose memory lasts, and returns the size of its reply's body.
func (f *Forecast) follow(w command.Write) (body int) {
	encoded, reply := w.Decision()
	f.effects = encoded.AppendTo(f.effects[:0])
	for i := range f.effects {
		f.overlay.Do(&f.effects[i])
	}
	clear(f.effects)
	return len(reply.Body)
}

// keep gives the overlay copies of effects.
func (f *Forecast) keep(effects effect.List) {
	for _, e := range effects {
		e.Value = bytes.Clone(e.Value)
		f.overlay.Do(&e)
	}
}

// sequence is write for a sequence. It follows [Machine.perform], and gives up if a part may stop that.
func (f *Forecast) sequence(dst []byte, id outcome.ID, w command.Write) []byte {
	o, stopped := &f.overlay, false
	logged := make([]byte, 0, len(w)) // the writes, in memory that the overlay may keep
	dst = command.StartDecidedParts(dst, w)
	f.inParts = true
	defer func() { f.inParts = false }()
	for i, p := range w.Parts() {
		partID := cmp.Or(p.ID, command.PartID(id, i))
		switch {
		case stopped:
		case p.Query != nil:
			f.read(p.Query)
		case partID.AheadOf(o.Rules().Time) || p.Write.Kind() == command.General && f.room <= 0:
			o.GiveUp()
			stopped = true
		default:
			start, body := len(logged), 0
			logged, body = f.write(logged, partID, p.Write)
			p.Write, f.room = logged[start:], f.room-body
		}
		dst = p.Append(dst)
	}
	return dst
}

// read takes the most room that the answer to a sequence's read can, and gives up unless that is certain to fit.
func (f *Forecast) read(q command.Query) {
	keys, size := 0, 0
	for key := range q.Keys() {
		if q.WantsValue(keys) {
			size += len(f.overlay.Get(key).Value)
		}
		keys, size = keys+1, size+command.ItemOverhead
	}
	if keys == 0 || q.Kind() == command.Evaluated || size > min(q.Limit(), f.room) {
		f.overlay.GiveUp()
		return
	}
	f.room -= size
}

// decidedSize returns about how long a decided write is.
func decidedSize(effects effect.List, reply value.Value) int {
	size := len(reply.Body)
	for i := range effects {
		size += 8 + len(effects[i].Key) + len(effects[i].Value)
	}
	return size
}
