package machine

import (
	"cmp"
	"fmt"
	"iter"

	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// A Watcher is told of every change to a key, and every message, as it is applied: once each, in the log's order, and alike on every replica.
// An entry's expiries come before its writes, at its offset 0. k is the key after the effect; after
// a Delete or an Expire it has only the version, type and deadline that the key had. Nothing may be kept without a copy.
type Watcher func(at outcome.Position, kind effect.Kind, key []byte, k kv.Key)

// Of returns a Machine for a state, with no members.
func Of(state *kv.State) *Machine { return &Machine{KV: state} }

// Write carries out the valid write w, at offset in the entry that the state has begun, and records its outcome. If
// [kv.State.Lookup] already has an answer, Write returns that instead, does nothing, and reports that the outcome is
// not fresh. Nor is a refusal for lack of room. A [Forecast] must follow any change to these rules.
func (m *Machine) Write(id outcome.ID, w command.Write, offset uint16) (o outcome.Outcome, fresh bool) {
	m.KV.Prefetch()
	fresh = m.write(&o, id, w, offset)
	return o, fresh
}

// write fills in the zero Outcome o. It is too large to be returned cheaply; see journal 158.
func (m *Machine) write(o *outcome.Outcome, id outcome.ID, w command.Write, offset uint16) (fresh bool) {
	s, h := m.KV, w.Hash()
	if known, ok := s.Lookup(id, h); ok {
		*o = known
		return false
	}
	m.eval.SetID(id)
	if why := s.Refuse(id, voidReason(w), func(version uint64) kv.Priority { return m.priority(w, version) }); why != 0 {
		*o = outcome.Refusal(why)
		return false
	}
	if s.Sealed() && !passesSeal(w) {
		*o = m.Reject(id, w, outcome.Sealed)
		return true
	}
	var decided effect.Encoded
	reply := value.Of(value.OK)
	if w.Kind() == command.Decided {
		var premise command.Premise
		premise, decided, reply = w.Decision()
		if premise.FailsAt(uint64(s.Digest())) {
			*o = m.Reject(id, w, outcome.Cancelled)
			return true
		}
	}
	s.Salt(id)
	o.Status, o.Position = outcome.Committed, s.Entry()
	o.Position.Offset = offset
	switch w.Kind() {
	case command.Txn, command.General, command.Multi, command.Watch:
		var effects effect.List
		effects, reply = m.eval.Run(s, w)
		m.noteRun()
		if s.Rules().Level >= cluster.DigestLevel {
			s.NoteWrite(hashOfEvaluated(id, effects, reply))
		}
		if m.eval.Abridged() && len(effects) > 0 && m.Watcher != nil {
			m.Overrun()
		}
		m.do(effects, &o.Position)
	case command.Decided:
		s.NoteWrite(hashOfDecided(id))
		m.decided = decided.AppendTo(m.decided[:0])
		if s.Rules().Level.Old() && !m.eval.Fits(s, m.decided) {
			reply = errMisjudged
			m.decided = onlyVersions(m.decided)
		}
		if m.Lenient && (m.MetAmbiguous || m.oldRoom.ambiguous) && overcharges(s.Rules().Level) {
			m.doFitting(m.decided, &o.Position)
		} else {
			m.do(m.decided, &o.Position)
		}
		clear(m.decided)
	case command.Sequence, command.DecidedParts:
		reply = value.Int(m.perform(id, w, o.Position))
	case command.Change:
		s.NoteChange(kv.Change{ID: id, Hash: h, Position: o.Position})
	case command.Seal:
		s.Seal()
	case command.Void:
		*o, reply = outcome.Refusal(w.Reason()), value.Value{}
	default: // a replica that guessed at a later release's write would differ from the others
		panic(fmt.Sprintf("the entry at %v has the unknown kind of write %d; run a newer release", s.Entry(), w.Kind()))
	}
	o.Result = reply.Head
	if w.HasPartWith(id) && m.has(id) {
		s.RecordUnseen(id, h, o)
	} else {
		s.Record(id, h, o, reply.Body)
	}
	return true
}

func (m *Machine) has(id outcome.ID) bool {
	_, known := m.KV.Lookup(id, 0)
	return known
}

// priority may have to run w's scripts, which count even if w is then refused.
func (m *Machine) priority(w command.Write, version uint64) kv.Priority {
	p := m.eval.Priority(m.KV, w, version)
	m.noteRun()
	m.takeRoomForScripts()
	return p
}

// noteRun counts the evaluator's last write.
func (m *Machine) noteRun() {
	m.work.add(&m.eval)
	m.oldRoom.ambiguous = m.oldRoom.ambiguous || m.eval.Ambiguous()
}

func (m *Machine) takeRoomForScripts() {
	m.KV.TakeRoomForItems(roomOf(m.eval.Scripts()))
	m.oldRoom.taken.Add(m.eval.OldSteps().Times(stepRoom))
}

// do is the one place where keys change.
func (m *Machine) do(effects effect.List, at *outcome.Position) {
	for i := range effects {
		e := &effects[i]
		switch {
		case m.Watcher != nil && e.Kind.IsMessage():
			m.Watcher(*at, e.Kind, e.Key, kv.Key{Value: e.Value})
		case m.Watcher == nil || !e.Kind.ChangesKey() || effect.Reserved(e.Key):
			m.KV.Do(e)
		case e.Kind == effect.Put:
			m.KV.Do(e)
			m.Watcher(*at, e.Kind, e.Key, kv.Key{}.After(*e, m.KV.Version()))
		case e.Kind == effect.Delete:
			was := m.KV.Get(e.Key)
			was.Value = nil
			m.KV.Do(e)
			m.Watcher(*at, e.Kind, e.Key, was)
		default:
			m.KV.Do(e)
			k := m.KV.Get(e.Key)
			m.work.Steps += len(k.Value) / stepWork
			m.Watcher(*at, e.Kind, e.Key, k)
		}
	}
}

// begin starts an entry, whose stamp may make keys expire.
func (m *Machine) begin(stamp kv.Stamp) {
	before := m.KV.Stopwatch()
	m.KV.Begin(m.Applied.Term, m.Applied.Index, stamp)
	if m.Watcher == nil {
		return
	}
	reported := m.KV.ReportExpired(before, func(key []byte, was kv.Key) { m.Watcher(m.KV.Entry(), effect.Expire, key, was) })
	if !reported {
		m.Overrun()
	}
}

// Reject voids id for the given reason, unless [kv.State.Lookup] has an answer.
func (m *Machine) Reject(id outcome.ID, w command.Write, why outcome.Reason) outcome.Outcome {
	h := w.Hash()
	o, ok := m.KV.Lookup(id, h)
	if !ok {
		o = outcome.Refusal(why)
		m.KV.Record(id, h, &o, nil)
	}
	return o
}

// AlreadyRefused returns the refusal of w, whose id has no outcome, if a lack of room has settled that already.
func AlreadyRefused(s *kv.State, id outcome.ID, w command.Write) (outcome.Outcome, bool) {
	return s.AlreadyRefused(id, voidReason(w), func(version uint64) kv.Priority { return new(eval.Evaluator).Priority(s, w, version) })
}

func voidReason(w command.Write) outcome.Reason {
	if w.Kind() == command.Void {
		return w.Reason()
	}
	return 0
}

// passesSeal reports whether a sealed state still carries out w. These kinds neither read nor write a key.
func passesSeal(w command.Write) bool {
	return w.Kind() == command.Seal || w.Kind() == command.Void || w.Kind() == command.Change
}

// prefetched yields e's writes, and announces them a stride at a time. A large entry touches more than the cache holds.
func (m *Machine) prefetched(e Entry) iter.Seq2[outcome.ID, command.Write] {
	const stride = 48
	return func(yield func(outcome.ID, command.Write) bool) {
		for at := len(e.header()); at < len(e); {
			part := e[at:e.skip(at, stride)]
			for id, w := range writesIn(part) {
				m.Expect(id, w)
			}
			m.KV.Prefetch()
			for id, w := range writesIn(part) {
				if !yield(id, w) {
					return
				}
			}
			at += len(part)
		}
	}
}

// Expect says that w is about to be written under id. Announcing a whole entry first makes it faster, and changes no answer.
func (m *Machine) Expect(id outcome.ID, w command.Write) {
	m.KV.ExpectID(id)
	switch w.Kind() {
	case command.Txn:
		for step := range w.Steps() {
			m.KV.Expect(step.Key)
		}
	case command.Decided:
		_, effects, _ := w.Decision()
		m.decided = effects.AppendTo(m.decided[:0])
		for i := range m.decided {
			m.KV.ExpectPut(m.decided[i].Key)
		}
	case command.General:
		for key := range w.Call().Keys() {
			m.KV.Expect(key)
		}
	case command.Sequence, command.DecidedParts:
		for i, p := range w.Parts() {
			if p.Query != nil {
				m.KV.ExpectRead(p.Query)
			} else {
				m.Expect(cmp.Or(p.ID, command.PartID(id, i)), p.Write)
			}
		}
	}
}

// lacksRoom reports whether a sequence ends at the write w, if its entry has so much room left.
func lacksRoom(w command.Write, room int) bool { return w.Kind() == command.General && room <= 0 }

// perform carries out the sequence w, whose outcome will be at the given position,
// and returns how many parts it performed. It stops at a read, or a write that may have a long reply or be a script, that has no room. It
// also stops at an ID that is too far ahead, since that leaves no outcome: were the
// transcript lost, the write might be tried again, and take effect after later parts.
// And it stops at its own ID, which can have only one outcome.
func (m *Machine) perform(id outcome.ID, w command.Write, at outcome.Position) (performed int64) {
	var items command.Items
	var responses [][]byte
	transcript, room := make(command.Transcript, 0, len(w)), 0
	m.oldRoom.beginSequence(w, m.KV)
	for i, p := range w.Parts() {
		left := m.KV.RoomForItems()
		if p.Query == nil {
			if lacksRoom(p.Write, left) || p.ID == id && !m.KV.Rules().Level.Old() {
				break
			}
			if p.Write.Kind() == command.General && !m.oldRoom.fits(i, 1, left) {
				break
			}
			o, fresh := m.Write(cmp.Or(p.ID, command.PartID(id, i)), p.Write, at.Offset+1+uint16(i))
			if o.Status == outcome.Ahead {
				break
			}
			if fresh {
				m.KV.TakeRoomForItems(int(o.Result.BodySize()))
			}
			if fresh && o.Status == outcome.Committed && p.Write.Kind() == command.General {
				m.takeRoomForScripts()
			}
			if o.Result.BodySize() > 0 {
				responses = append(responses, m.KV.Response(o))
			}
			transcript = transcript.WithOutcome(o)
		} else {
			// Times to live count from the entry's stamp, so the size is the same on every replica.
			m.eval.SetID(command.PartID(id, i))
			items = m.eval.ReadInEntry(m.KV, items[:0], p.Query, min(p.Query.Limit(), left))
			fits := len(items) > 0 && m.oldRoom.fits(i, len(items), left)
			if p.Query.Kind() == command.Evaluated { // even if it has not fitted
				m.KV.TakeRoomForItems(m.eval.ReadEffort())
				m.oldRoom.taken.Add(m.eval.OldEffort())
			}
			if !fits {
				break
			}
			m.KV.TakeRoomForItems(len(items))
			transcript = transcript.WithItems(items)
			room += len(items)
		}
		performed++
		room += command.PartOverhead
	}
	m.KV.KeepTranscript(at, transcript.WithResponses(responses, room))
	return performed
}
