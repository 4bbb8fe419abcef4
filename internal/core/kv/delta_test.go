package kv

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// A savingWorld is a world whose first replica saves a chain of deltas between the writes, and restarts from it.
type savingWorld struct {
	*world
	chunks [][]byte
	open   *Snapshot
	saved  *model
	logged int // the length of the log when the last snapshot began
}

func TestDeltasAgainstModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := &savingWorld{world: &world{mem: strictMemory{}, model: newModel(), at: outcome.Position{Group: group}}}
		w.replicas = []*State{New(group, w.mem, 1), New(group, w.mem, 2)}
		w.begin(1, 1, Stamp{Time: epoch})
		for range 4 {
			t.Repeat(map[string]func(*rapid.T){
				"entry": w.Entry, "single": w.Single, "several": w.Several, "bulk": w.Bulk, "other": w.Other, "reopen": w.Reopen,
				"tidy": w.Tidy, "check": w.Check, "save": w.save, "save more": w.save,
			})
		}
		for _, s := range w.replicas {
			compare(t, s, w.model)
			s.Close()
		}
		equal(t, "blocks never freed", len(w.mem), 0)
	})
}

func (w *savingWorld) save(t *rapid.T) {
	s := w.replicas[0]
	if w.open == nil {
		if since, _, _ := s.Unsaved(); since == 0 || pick(t, "whole", false, false, false, false, true) {
			w.open, w.chunks = s.Snapshot(), nil
		} else {
			w.open = s.Delta()
		}
		s.MarkSaved(w.at.Index)
		w.saved, w.logged = w.model.clone(), len(w.log)
		w.endEntry()
	}
	chunkSize := pick(t, "chunk size", 1, 200, 20_000, ChunkSize)
	for range pick(t, "chunks", 1, 3, 1000) {
		chunk, last := w.open.Next(make([]byte, chunkSize))
		w.chunks = append(w.chunks, chunk)
		if last {
			w.finish(t)
			return
		}
	}
}

func (w *savingWorld) finish(t *rapid.T) {
	w.open = nil
	s, err := load(w.mem, w.chunks)
	must(t, err)
	compare(t, s, w.saved)
	equal(t, "keys in memory", s.Stats().Keys, int64(len(w.saved.keys)))
	if rapid.Bool().Draw(t, "restart") {
		s.MarkSaved(1)
		for _, replay := range w.log[w.logged:] {
			replay(s)
		}
		s, w.replicas[0] = w.replicas[0], s
	}
	s.Close()
}

func deltaOf(d *driver, size int) (chunks [][]byte) {
	p := d.Delta()
	d.MarkSaved(d.index)
	for last := false; !last; {
		var chunk []byte
		chunk, last = p.Next(make([]byte, size))
		chunks = append(chunks, chunk)
	}
	return chunks
}

func TestADeltaHasOnlyWhatChangedAndItsSizeIsKnown(t *testing.T) {
	d := stocked(10_000, 0)
	d.MarkSaved(d.index)
	d.begin(Stamp{Time: epoch})
	for i := range 1000 {
		d.do(set(seat(i%100), bytes.Repeat([]byte{2}, 400), command.Forever), del(seat(100+i%50)))
	}
	const want = 100*(1+20+16+400) + 150*goneSize + 1000*rowSize
	_, delta, whole := d.Unsaved()
	for _, c := range []struct {
		name           string
		estimate, want int64
	}{
		{"the delta", int64(len(slices.Concat(deltaOf(d, ChunkSize)...))), want},
		{"its estimate", delta, want},
		{"the estimate of the whole", whole, int64(len(slices.Concat(chunksOf(d.State, ChunkSize)...)))},
	} {
		if c.estimate < c.want*99/100 || c.estimate > c.want*101/100 {
			t.Errorf("%s takes %d bytes, want about %d", c.name, c.estimate, c.want)
		}
	}
}

// Without keys, equal states have equal snapshots. So this compares all else: responses, watches, outcomes and clocks.
func TestDeltasCarryResponsesAndWatchesUntilTheyExpire(t *testing.T) {
	d := newDriver(Heap)
	chain := chunksOf(d.State, 300)
	d.MarkSaved(d.index)
	for step := range 40 {
		now := d.Time() + 700
		d.begin(Stamp{Time: now, Floor: now - 3000, Mark: now - 1000, Level: d.rules})
		for i := range []int{3, 0, 1500, 1}[step%4] * (step / 4 % 2) {
			d.exec(guards(d.watch(seat(i)), seat(i)), queuedRead(seat(i)))
		}
		chain = append(chain, deltaOf(d, 300)...)
		s, err := load(Heap, chain)
		must(t, err)
		equal(t, "the state is the same", bytes.Equal(slices.Concat(chunksOf(s, ChunkSize)...), slices.Concat(chunksOf(d.State, ChunkSize)...)), true)
	}
}

func TestLoaderRefusesADeltaFromAnotherStateAndSurvivesAnyOneByte(t *testing.T) {
	d := &driver{State: sample(), index: 100, serial: 100}
	whole := chunksOf(d.State, ChunkSize)[0]
	d.MarkSaved(d.index)
	var deltas [][]byte
	for i := range 2 {
		d.Begin(9, 101, Stamp{})
		d.do(set(seat(3), []byte("sold"), command.Forever), del(seat(i)))
		deltas = append(deltas, deltaOf(d, ChunkSize)...)
	}
	_, err := load(Heap, [][]byte{whole, deltas[0], deltas[1]})
	must(t, err)
	for name, chunks := range map[string][][]byte{"alone": {deltas[0]}, "skipped": {whole, deltas[1]}, "repeated": {whole, deltas[0], deltas[0]}} {
		if _, err := load(Heap, chunks); err == nil {
			t.Errorf("loaded with a delta %s", name)
		}
	}
	for i, b := range deltas[0] {
		for _, other := range []byte{0, b + 1, b - 1, 0xff} {
			loadAndUse(t, whole, slices.Replace(slices.Clone(deltas[0]), i, i+1, other))
		}
	}
}

func TestDeletingMostKeysFreesTheListOfThem(t *testing.T) {
	d := stocked(10_000, 0)
	d.MarkSaved(d.index)
	for i := range 9000 {
		d.do(del(seat(i)))
	}
	if since, _, _ := d.Unsaved(); since != 0 || len(d.keys.saved.gone.pages) > 0 {
		t.Errorf("a delta would follow index %d, and list %d keys", since, d.keys.saved.gone.len)
	}
}

func TestTheSumOfAPoolsHoldsOutlastsDeltas(t *testing.T) {
	const pool = 1
	d := stocked(1, 0)
	hold := func(token byte, units, ttl int64) {
		key := effect.AppendHoldKey(nil, pool, []byte{token})
		d.Do(&effect.Effect{Kind: effect.Put, Key: key, Value: effect.AppendUnits(nil, units), Deadline: epoch + ttl, Type: effect.Hold})
	}
	hold(1, 1, 9000) // it stays
	hold(2, 10, 500) // it expires
	hold(3, 100, 9000)
	chain := chunksOf(d.State, ChunkSize)
	d.MarkSaved(d.index)
	d.begin(Stamp{Time: epoch + 1000})
	hold(3, 1000, 9000)
	s, err := load(Heap, append(chain, deltaOf(d, ChunkSize)...))
	must(t, err)
	equal(t, "held", s.Held(pool), 1001)
}
