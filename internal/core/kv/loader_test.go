package kv

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

func sample() *State {
	d := newDriver(Heap)
	for i := range 4 {
		d.do(set(seat(i), make([]byte, 9*i), int64(1000*i)))
		d.Begin(uint64(i+2), 9, Stamp{Time: d.Time() + 400})
	}
	d.Reject(outcome.NewID(epoch, 1, 1), command.NewChange(command.Remove, 1), outcome.ChangeUnsafe)
	d.exec(guards(d.watch(seat(9)), seat(9)), queuedRead(seat(1)))
	return d.State
}

func TestLoaderRefusesChunksOutOfSequence(t *testing.T) {
	chunks := chunksOf(sample(), 1)
	_, err := load(Heap, chunks)
	must(t, err)
	for i, chunk := range chunks {
		for name, damaged := range map[string][][]byte{
			"missing":   slices.Delete(slices.Clone(chunks), i, i+1),
			"repeated":  slices.Insert(slices.Clone(chunks), i, chunk),
			"cut short": slices.Replace(slices.Clone(chunks), i, i+1, chunk[:len(chunk)-1]),
		} {
			mem := strictMemory{}
			if _, err := load(mem, damaged); err == nil {
				t.Errorf("loaded with chunk %d %s", i, name)
			}
			equal(t, "blocks never freed", len(mem), 0)
		}
	}
}

// TestLoaderSurvivesAnyOneByte leaves it to checksums to notice the changes that
// give another well-formed snapshot.
func TestLoaderSurvivesAnyOneByte(t *testing.T) {
	whole := chunksOf(sample(), ChunkSize)[0]
	for i, b := range whole {
		for _, other := range []byte{0, b + 1, b - 1, 0xff} {
			loadAndUse(t, slices.Replace(slices.Clone(whole), i, i+1, other), nil)
		}
	}
}

func TestLoaderRefusesRepeats(t *testing.T) {
	d := newDriver(Heap)
	d.do(set([]byte("key 1"), nil, 0), set([]byte("key 2"), nil, 0))
	d.Apply(outcome.ID([]byte("\x01\xa3\x18\x5c\x50\x00..tail 1..")), command.NewVoid(outcome.Cancelled), 0)
	d.Apply(outcome.ID([]byte("\x01\xa3\x18\x5c\x50\x00..tail 2..")), command.NewVoid(outcome.Cancelled), 0)
	whole := chunksOf(d.State, ChunkSize)[0]
	for _, name := range []string{"key ", "tail "} {
		if _, err := load(Heap, [][]byte{bytes.Replace(whole, []byte(name+"2"), []byte(name+"1"), 1)}); err == nil {
			t.Errorf("loaded with %q twice", name+"1")
		}
	}
}

func TestChunksKeepToTheirSize(t *testing.T) {
	for size := 100; size < 300; size++ {
		for _, chunk := range chunksOf(sample(), size) {
			if len(chunk) == 0 || len(chunk) > size {
				t.Fatalf("a chunk of %d bytes from a buffer of %d", len(chunk), size)
			}
		}
	}
}

func FuzzLoader(f *testing.F) {
	whole, halves := chunksOf(sample(), ChunkSize), chunksOf(sample(), 600)
	f.Add(whole[0], []byte(nil))
	f.Add(halves[0], halves[1])
	f.Fuzz(loadAndUse)
}

// loadAndUse holds that whatever loads is a working State.
func loadAndUse(t *testing.T, first, second []byte) {
	mem, chunks := strictMemory{}, [][]byte{first, second}
	if len(second) == 0 {
		chunks = chunks[:1]
	}
	if s, err := load(mem, chunks); err == nil {
		again, err := load(Heap, chunksOf(s, 200))
		must(t, err)
		scan := command.NewScan(nil, 0, maxScan)
		equal(t, "the keys survive a second trip", bytes.Equal(again.Read(nil, scan, 0), s.Read(nil, scan, 0)), true)
		equal(t, "outcomes", again.Stats().Outcomes, s.Stats().Outcomes)

		d := &driver{State: s}
		d.begin(Stamp{Time: s.Time() + 5000, Floor: s.Time()})
		for _, key := range scanAll(s, 10) {
			d.do(del([]byte(key)))
		}
		for s.Tidy() {
		}
		s.Close()
	}
	equal(t, "blocks never freed", len(mem), 0)
}
