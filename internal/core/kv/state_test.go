package kv

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// TestAgainstModel gives one log to the model and to several replicas. These
// differ in their seeds, in how much they tidy, and in having been loaded from
// snapshots that were copied out between the writes, whole or as differences from an earlier state.
func TestAgainstModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := &world{mem: strictMemory{}, model: newModel(), at: outcome.Position{Group: group}}
		w.replicas = []*State{New(group, w.mem, 1), New(group, w.mem, 2)}
		w.begin(1, 1, Stamp{Time: epoch})
		for range 3 {
			t.Repeat(rapid.StateMachineActions(w))
		}
		for len(w.copies) > 0 {
			w.advance(t, 0, 1000)
		}
		for _, s := range w.replicas {
			compare(t, s, w.model)
			s.Snapshot()
			s.Close()
		}
		equal(t, "blocks never freed", len(w.mem), 0)
	})
}

type world struct {
	mem      strictMemory
	model    *model
	replicas []*State
	copies   []*copying
	laggards []laggard
	at       outcome.Position
	ids      []outcome.ID
	writes   []command.Write
	log      []func(*State) // for a loaded replica to catch up with
}

// A copying is a snapshot on its way to a loader.
type copying struct {
	snapshot *Snapshot
	loader   *Loader
	model    *model // when it began
	logged   int

	// If the chunks go as differences:
	differ *Differ
	base   *State
}

// A laggard is a state that is given no more entries.
type laggard struct {
	*State
	at Base
}

func pick[T any](t *rapid.T, label string, from ...T) T {
	return rapid.SampledFrom(from).Draw(t, label)
}

var (
	someKey   = rapid.Map(rapid.IntRange(0, 11), keyNumbered)
	someValue = rapid.Custom(func(t *rapid.T) []byte {
		if rapid.Bool().Draw(t, "number") {
			return []byte(pick(t, "text", "0", "7", "-1", "99", "", "-0", "+1", "01", " 1", "1.0", "9223372036854775807", "-9223372036854775808", "9223372036854775808"))
		}
		return bytes.Repeat([]byte{rapid.Byte().Draw(t, "byte")}, pick(t, "size", 1, 9, 30, 400, 5000))
	})
)

func keyNumbered(i int) []byte {
	switch i {
	case 10:
		return nil
	case 11:
		return make([]byte, command.MaxKey)
	}
	return seat(i)
}

func (w *world) everywhere(f func(*State)) {
	w.log = append(w.log, f)
	for _, s := range w.replicas {
		f(s)
	}
}

func (w *world) begin(term, index uint64, at Stamp) {
	w.at.Term, w.at.Index = term, index
	w.model.begin(at)
	w.everywhere(func(s *State) { s.Begin(term, index, at) })
}

func (w *world) Entry(t *rapid.T) {
	term := w.at.Term + pick[uint64](t, "terms", 0, 0, 1, 1<<45)
	index := w.at.Index + pick[uint64](t, "indexes", 1, 1, 65535, 65536, 1<<47)
	now := w.model.time + pick[int64](t, "wait", 0, 1, 2, 10, 1024, -5, 70_000)
	w.begin(term, index, Stamp{Time: now, Floor: now - pick[int64](t, "retention", 3000, 1, now), Full: pick(t, "full", false, false, false, true)})
}

func (w *world) Reopen(t *rapid.T) {
	if pick(t, "really", false, false, false, true) {
		now := w.model.time + pick[int64](t, "clock", -5000, 5)
		w.laggards = nil // no member of the old group takes part in the new
		w.model.reopen(now)
		w.everywhere(func(s *State) { s.Reopen(now, uint64(now)) })
		w.submit(t, w.someID(t), command.NewVoid(outcome.Cancelled), 0)
		w.begin(w.at.Term+1, 1, Stamp{Time: w.model.fence})
	}
}

func (w *world) someID(t *rapid.T) outcome.ID {
	if len(w.ids) > 0 && pick(t, "old ID", false, false, false, false, true) {
		return pick(t, "ID", w.ids...)
	}
	ms := w.model.time + pick[int64](t, "skew", 0, 0, 0, -1, -2, -1500, 60_000, 60_001)
	return outcome.NewID(ms, pick[uint64](t, "bits", 0, 0xfff), uint64(len(w.ids))<<2)
}

func (w *world) submit(t *rapid.T, id outcome.ID, write command.Write, why outcome.Reason) {
	equal(t, "valid", write.Valid(), true)
	w.ids, w.writes = append(w.ids, id), append(w.writes, write)
	at := w.at
	at.Offset = rapid.Uint16().Draw(t, "offset")
	want, wantFresh := w.model.apply(id, write, at, why)
	w.everywhere(func(s *State) {
		if why != 0 {
			equal(t, "Reject", s.Reject(id, write, why), want)
			return
		}
		s.ExpectWrite(write)
		got, fresh := s.Apply(id, write, at.Offset)
		equal(t, "Apply", got, want)
		equal(t, "fresh", fresh, wantFresh)
	})
}

func (w *world) someStep(t *rapid.T, ops ...command.Op) command.Step {
	step := command.Step{Op: pick(t, "op", ops...), Key: someKey.Draw(t, "key")}
	now := w.model.keys[string(step.Key)]
	switch step.Op {
	case command.IfEqual:
		step.Value = pick(t, "expected", []byte(now.value), nil, []byte("7"))
	case command.IfVersion:
		step.N = int64(now.version) + pick[int64](t, "off by", 0, 1)
	case command.Set, command.Expire:
		longest := math.MaxInt64 - w.model.time
		step.Value, step.N = someValue.Draw(t, "value"), pick(t, "ttl", 0, 1, 2, -1, 12, 2000, 0, longest, longest+1)
	case command.Add:
		step.N = pick[int64](t, "n", 1, -1, 0, math.MaxInt64, math.MinInt64)
	case command.Append:
		step.Value = someValue.Draw(t, "value")
	}
	return step
}

func (w *world) txn(t *rapid.T, effects int, ops ...command.Op) {
	write := command.NewTxn(nil, pick(t, "reply", command.ReplySum, command.ReplyOK, command.ReplyFlag))
	for range pick(t, "conditions", 0, 0, 1, 2) {
		write = write.With(w.someStep(t, command.IfAbsent, command.IfPresent, command.IfEqual, command.IfVersion))
	}
	for range effects {
		write = write.With(w.someStep(t, ops...))
	}
	w.submit(t, w.someID(t), write, 0)
}

func (w *world) Single(t *rapid.T) { w.txn(t, 1, command.Add, command.Append, command.Set) }

func (w *world) Several(t *rapid.T) {
	w.txn(t, rapid.IntRange(0, 6).Draw(t, "effects"), command.Set, command.Delete, command.Set, command.Expire, command.Persist)
}

// Bulk writes enough keys to fill pages, and to give snapshots work to do.
func (w *world) Bulk(t *rapid.T) {
	step, stride := w.someStep(t, command.Set, command.Set, command.Delete, command.Expire), rapid.IntRange(1, 5).Draw(t, "stride")
	write := command.NewTxn(nil, command.ReplySum)
	for i := range pick(t, "keys", 5, 40, 300) {
		step.Key = seat(i * stride)
		write = write.With(step)
		if 0 < step.N && step.N < 5000 {
			step.N = 1 + step.N*31%1999
		}
	}
	w.submit(t, w.someID(t), write, 0)
}

func (w *world) Other(t *rapid.T) {
	write := pick(t, "write", command.NewVoid(outcome.Cancelled), command.NewChange(command.Promote, 3))
	w.submit(t, w.someID(t), write, pick(t, "rejected", 0, outcome.ChangeUnsafe))
}

func (w *world) Resend(t *rapid.T) {
	if len(w.ids) > 0 {
		i := rapid.IntRange(0, len(w.ids)-1).Draw(t, "request")
		w.submit(t, w.ids[i], w.writes[i], 0)
	}
}

func (w *world) Tidy(t *rapid.T) { w.replicas[0].Tidy() }

func (w *world) StartCopy(t *rapid.T) {
	if len(w.copies) == 3 {
		w.copies[2].snapshot.Close()
		w.copies[2].loader.Close()
		w.copies = w.copies[:2]
	}
	source := w.replicas[rapid.IntRange(0, len(w.replicas)-1).Draw(t, "source")]
	loader := NewLoader(group, w.mem, rapid.Uint64().Draw(t, "seed"))
	c := &copying{snapshot: source.Snapshot(), loader: loader, model: w.model.clone(), logged: len(w.log)}
	if i := rapid.IntRange(-1, len(w.laggards)-1).Draw(t, "base"); i >= 0 {
		c.differ, c.base = NewDiffer(w.laggards[i].at), w.laggards[i].State
	}
	w.copies = append(w.copies, c)
	w.endEntry()
}

func (w *world) endEntry() { w.begin(w.at.Term, w.at.Index+1, Stamp{Full: w.model.full}) }

// Lag leaves behind a state that has applied the log so far.
func (w *world) Lag(t *rapid.T) {
	s := New(group, Heap, rapid.Uint64().Draw(t, "seed"))
	for _, replay := range w.log {
		replay(s)
	}
	if rapid.Bool().Draw(t, "tidied") {
		s.Tidy()
	}
	w.laggards = append(w.laggards, laggard{s, Base{w.at.Index, s.Version()}})
	w.endEntry()
}

func (w *world) Copy(t *rapid.T) {
	for i := range slices.Backward(w.copies) {
		w.advance(t, i, pick(t, "chunk size", 1, 200, 3000, 20_000))
	}
}

func (w *world) advance(t *rapid.T, i, chunkSize int) {
	c := w.copies[i]
	chunk, last := c.snapshot.Next(make([]byte, chunkSize))
	if c.differ != nil {
		patched, err := c.base.Patch(nil, c.differ.Diff(nil, chunk))
		must(t, err)
		equal(t, "the patched chunk is the source's", bytes.Equal(patched, chunk), true)
		chunk = patched
	}
	must(t, c.loader.Load(chunk))
	if !last {
		return
	}
	w.copies = slices.Delete(w.copies, i, i+1)
	s, err := c.loader.Finish()
	must(t, err)
	compare(t, s, c.model)
	if len(w.replicas) == 4 {
		s.Close()
		return
	}
	for _, replay := range w.log[c.logged:] {
		replay(s)
	}
	w.replicas = append(w.replicas, s)
}

func (w *world) Check(t *rapid.T) {
	q := command.NewQuery(nil, pick(t, "query", command.Values, command.Facts))
	for i := range 12 {
		q = q.With(keyNumbered(i))
	}
	asOf := w.model.time + pick[int64](t, "as of", 0, -9, 5)
	want := w.model.read(q, asOf)
	scan := command.NewScan(nil, rapid.Uint64Range(0, 1<<hashBits).Draw(t, "cursor"), 3)
	w.replicas[1].ExpectRead(q)
	w.replicas[1].ExpectRead(scan)
	for _, s := range w.replicas {
		equal(t, "Read agrees", bytes.Equal(s.Read(nil, q, asOf), want), true)
		equal(t, "Scan", string(s.Read(nil, scan, 0)), string(w.replicas[0].Read(nil, scan, 0)))
		equal(t, "Size", size(s), len(w.model.keys))
		if next := s.NextExpiry(); next != s.Time()+1 || s.Stats().Keys < 256 {
			equal(t, "NextExpiry", next, w.model.nextExpiry())
		}
	}
}

// compare checks everything that s holds.
func compare(t failer, s *State, m *model) {
	equal(t, "Time", s.Time(), m.time)
	equal(t, "Floor", s.Floor(), max(m.floor, m.fence))
	scanned := slices.Sorted(slices.Values(scanAll(s, 100)))
	equal(t, "Scan finds the keys", slices.Equal(scanned, slices.Sorted(maps.Keys(m.keys))), true)
	for _, key := range scanned {
		q := command.NewQuery(nil, command.Values).With([]byte(key))
		equal(t, "Read agrees on "+key, bytes.Equal(s.Read(nil, q, 0), m.read(q, 0)), true)
	}
	for id, known := range m.outcomes {
		for _, h := range []command.Hash{known.hash, 0, 1} {
			got, _ := s.Lookup(id, h)
			want, _ := m.lookup(id, h)
			equal(t, "Lookup", got, want)
		}
	}
}

// A replica that replays an old entry must record what one that applied it under the old release did.
func TestASumOfZeroIsMarkedOnlyIfItsEntrySaysSo(t *testing.T) {
	for marks, want := range map[bool]value.Head{false: value.Int(0).Head, true: value.Sum(0).Head} {
		d := newDriver(Heap)
		d.begin(Stamp{Time: epoch, MarksSums: marks})
		add := command.Step{Op: command.Add, Key: []byte("n")}
		equal(t, "adding nothing", d.do(add), want)
		equal(t, "appending nothing", d.do(command.Step{Op: command.Append, Key: []byte("text")}), want)
		equal(t, "deleting nothing", d.do(del([]byte("absent"))), value.Head{Kind: value.Integer})
		equal(t, "losing", d.do(command.Step{Op: command.IfAbsent, Key: add.Key}, add), value.Head{Kind: value.Integer})

		loaded, err := load(Heap, chunksOf(d.State, ChunkSize))
		must(t, err)
		o, _ := loaded.Lookup(outcome.NewID(epoch, 0, 1<<2), 0)
		equal(t, "after a snapshot", o.Result, want)
	}
}
