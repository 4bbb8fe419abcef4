package kv

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

func queuedWrite(step command.Step) command.Queued {
	return command.Queued{Write: command.NewTxn(nil, command.ReplySum).With(step)}
}

func queuedRead(key []byte) command.Queued {
	return command.Queued{Query: command.NewQuery(nil, command.Values).With(key), Format: 1}
}

func guards(token uint64, key []byte) command.Guards { return command.Guards(nil).With(key, token) }

func (d *driver) watch(keys ...[]byte) (token uint64) {
	return uint64(d.apply(command.NewWatch(nil, keys...)).Result.N)
}

// exec applies a transaction in an entry of its own.
func (d *driver) exec(g command.Guards, commands ...command.Queued) outcome.Outcome {
	var queue command.Queue
	for _, q := range commands {
		queue = queue.With(q)
	}
	d.begin(Stamp{Full: d.full, Level: d.rules})
	return d.apply(command.NewMulti(nil, g, queue))
}

func (d *driver) holds(token uint64, key []byte) bool {
	return d.exec(guards(token, key)).Result.Kind == value.Array
}

// reload replaces the State with one that is loaded from its snapshot.
func (d *driver) reload(t failer) {
	s, err := load(Heap, chunksOf(d.State, 1000))
	must(t, err)
	d.State = s
}

// TestWatchFailsExactlyIfTheKeyChanged holds watches to a model that marks them at each change.
func TestWatchFailsExactlyIfTheKeyChanged(t *testing.T) {
	type watch struct {
		key     int
		token   uint64
		changed bool
	}
	rapid.Check(t, func(t *rapid.T) {
		d, keys := newDriver(Heap), rapid.IntRange(0, 2)
		var watches []watch
		var versions [3]uint64
		t.Repeat(map[string]func(*rapid.T){
			"set":    func(t *rapid.T) { d.do(set(seat(keys.Draw(t, "key")), nil, rapid.Int64Range(0, 2).Draw(t, "ttl"))) },
			"delete": func(t *rapid.T) { d.do(del(seat(keys.Draw(t, "key")))) },
			"wait":   func(*rapid.T) { d.begin(Stamp{Time: d.Time() + 1}) },
			"tidy":   func(*rapid.T) { d.Tidy() },
			"reload": func(t *rapid.T) { d.reload(t) },
			"watch": func(t *rapid.T) {
				key := keys.Draw(t, "key")
				watches = append(watches, watch{key: key, token: d.watch(seat(key))})
			},
			"": func(t *rapid.T) {
				before := versions
				for key := range versions {
					versions[key] = get(d.State, seat(key)).Version
				}
				for i := range watches {
					w := &watches[i]
					w.changed = w.changed || versions[w.key] != before[w.key]
					equal(t, "the watch holds", d.holds(w.token, seat(w.key)), !w.changed)
				}
			},
		})
	})
}

func TestForgottenWatchOfAnAbsentKeyFails(t *testing.T) {
	d := newDriver(Heap)
	d.do(set(seat(0), nil, 0))
	token := d.watch(seat(0), seat(1))
	for i := range maxAbsentBytes / absentOverhead {
		d.watch(seat(2 + i))
	}
	equal(t, "within the bound", d.keys.absent.bytes <= maxAbsentBytes, true)
	equal(t, "the absent key's watch holds", d.holds(token, seat(1)), false)
	equal(t, "the present key's watch holds", d.holds(token, seat(0)), true)

	d.begin(Stamp{Time: epoch + 2, Floor: epoch + 1})
	equal(t, "keys watched before the floor", len(d.keys.absent.keys), 0)
}

func TestWatchFailsIfWritesMayHaveBeenLost(t *testing.T) {
	d := newDriver(Heap)
	d.do(set(seat(0), []byte("old"), 0))
	backup := chunksOf(d.State, ChunkSize)
	d.do(set(seat(0), []byte("new"), 0))
	token := d.watch(seat(0))

	var err error
	d.State, err = load(Heap, backup)
	must(t, err)
	d.Reopen(epoch, 1<<10)
	d.begin(Stamp{Time: Fence(epoch)})
	equal(t, "a watch from before holds", d.holds(token, seat(0)), false)
	equal(t, "a watch from after holds", d.holds(d.watch(seat(0)), seat(0)), true)
}

func TestResponsesLastAsLongAsOutcomes(t *testing.T) {
	d := newDriver(Heap)
	var outcomes []outcome.Outcome
	for i := range 3 * blockEntries {
		d.begin(Stamp{Time: epoch + int64(i)})
		outcomes = append(outcomes, d.exec(nil, queuedWrite(set(seat(0), seat(i), 0)), queuedRead(seat(0))))
	}
	const forgotten = blockEntries + 5
	d.begin(Stamp{Floor: epoch + forgotten})

	// What happens while a snapshot is open must not show in it.
	snapshot := d.Snapshot()
	later := d.exec(nil, queuedRead(seat(0)))
	d.begin(Stamp{Floor: d.Time() + 1})
	equal(t, "bytes of responses below the floor", d.responses.bytes, 0)
	var chunks [][]byte
	for last := false; !last; {
		var chunk []byte
		chunk, last = snapshot.Next(nil)
		chunks = append(chunks, chunk)
	}
	s, err := load(Heap, chunks)
	must(t, err)

	equal(t, "the later response's size", len(s.Response(later)), 0)
	for i, o := range outcomes {
		elements := slices.Collect(value.WithBody(value.Array, s.Response(o)).Elements())
		equal(t, "is kept", len(elements) == 2, i >= forgotten)
		if i >= forgotten {
			equal(t, "the value read", string(elements[1].Body), string(seat(i)))
		}
	}
}

func TestTransactionWithoutRoomChangesNothing(t *testing.T) {
	t.Run("now", func(t *testing.T) { testTransactionWithoutRoom(t, cluster.NewestLevel, value.Array) })
	t.Run("in an old entry", func(t *testing.T) { testTransactionWithoutRoom(t, 0, value.OldArray) })
}

func testTransactionWithoutRoom(t *testing.T, level cluster.Level, executed value.Kind) {
	d, counter, large := newDriver(Heap), seat(0), seat(1)
	d.rules = level
	increment := queuedWrite(command.Step{Op: command.Add, Key: counter, N: 1})
	store := queuedWrite(set(large, make([]byte, command.MaxValue), 0))
	refused := func(want value.Kind, commands ...command.Queued) {
		t.Helper()
		before := get(d.State, counter).Version
		equal(t, "result", d.exec(nil, append([]command.Queued{increment}, commands...)...).Result.Kind, want)
		equal(t, "the counter's version", get(d.State, counter).Version, before)
	}
	refused(value.ReplyTooLarge, store, queuedRead(large), queuedRead(large), queuedRead(large), queuedRead(large))

	d.exec(nil, increment, store)
	for range 63 { // which fill the old cap of 64 MiB
		equal(t, "result", d.exec(nil, queuedRead(large)).Result.Kind, executed)
	}
	d.reload(t)
	if level == 0 {
		refused(value.OldFull, queuedRead(large))
	} else {
		before := d.Use().Kept
		equal(t, "result beyond the old cap", d.exec(nil, queuedRead(large)).Result.Kind, executed)
		equal(t, "it counts as an outcome", d.Use().Kept-before > command.MaxValue, true)
	}
	equal(t, "a small one's result", d.exec(nil, increment, queuedRead(counter)).Result.Kind, executed)

	d.begin(Stamp{Time: epoch + 1, Floor: epoch + 1})
	equal(t, "result, once the floor has passed", d.exec(nil, queuedRead(large)).Result.Kind, executed)

	d.begin(Stamp{Full: true})
	refused(value.OutOfMemory, queuedWrite(set(seat(2), nil, 0)))
	if level == 0 {
		refused(value.OutOfMemory, queuedRead(large))
	}
	d.exec(nil, queuedWrite(del(large)), queuedWrite(set(large, []byte("sold"), 0)))
	equal(t, "a value that shrank at the memory limit", string(get(d.State, large).Value), "sold")
}

func TestTransactionOfDeletesRunsAtTheMemoryLimit(t *testing.T) {
	d := newDriver(Heap)
	var deletes []command.Queued
	for i := range 100 {
		d.do(set(seat(i), nil, 0))
		deletes = append(deletes, queuedWrite(del(seat(i))))
	}
	d.begin(Stamp{Full: true})
	equal(t, "result", d.exec(nil, deletes...).Result.Kind, value.Array)
	equal(t, "keys", d.Stats().Keys, 0)
}

func TestSnapshotOfFormat1Loads(t *testing.T) {
	chunk, err := hex.DecodeString(format1)
	must(t, err)
	s, err := load(Heap, [][]byte{chunk})
	must(t, err)
	equal(t, "value", string(get(s, seat(1)).Value), "ann")
	equal(t, "outcomes", s.Stats().Outcomes, 1)
}

// format1 is a snapshot that was made before there were transactions.
const format1 = "" +
	"0000000048010000000000000000505c18a3010000000000000000000000000000000000000100000000000000d977ddddeaae14904b101800000100" +
	"0000000000000000000000000000736561743a3030303030303030303031616e6e421417c66800000000010000000000000052010000000000000001" +
	"0000000000000001000000000000000070000c00000000800000000000000129bceec67e4614f1010000000000000045"

// FuzzWrite holds that any valid write can be applied, and leaves a State that can be loaded.
func FuzzWrite(f *testing.F) {
	queue := command.Queue(nil).With(queuedWrite(set(seat(1), seat(2), 5))).With(queuedRead(seat(1))).With(command.Queued{Reply: []byte("+OK\r\n")})
	f.Add([]byte(command.NewMulti(nil, guards(9, seat(1)), queue)))
	f.Add([]byte(command.NewWatch(nil, seat(1), seat(8))))
	f.Add([]byte(command.NewSequence(nil).WithPart(command.Part{Write: queuedWrite(del(seat(1))).Write})))
	f.Add(command.AppendCall([]byte{byte(command.General)}, 8, 0, 1, 1, [][]byte{seat(1)}))
	f.Fuzz(func(t *testing.T, write []byte) {
		w := command.Write(write)
		if !w.Valid() || syntax.CheckWrite(w, 0, 1, cluster.NewestLevel) == syntax.ErrEncoding && w.Kind() != command.Void && w.Kind() != command.Change && w.Kind() != command.Seal {
			return
		}
		d := &driver{State: sample(), index: 100, serial: 100}
		d.Begin(9, 9, Stamp{Level: cluster.NewestLevel})
		o := d.apply(w)
		response := d.Response(o)
		if w.Kind() == command.Multi && o.Result.Kind == value.Array {
			_, queue := w.Multi()
			equal(t, "elements", len(slices.Collect(value.WithBody(value.Array, response).Elements())), len(slices.Collect(queue.All())))
			equal(t, "within the bound", len(response) <= command.MaxResponse, true)
		}
		d.reload(t)
		equal(t, "the same response", bytes.Equal(d.Response(o), response), true)
	})
}
