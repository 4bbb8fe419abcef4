package kv

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/command"
)

// stocked returns a state with keys of 400 bytes, in which the first few have then changed.
func stocked(keys, changed int) *driver {
	d := newDriver(Heap)
	for i := range keys {
		d.do(set(seat(i), bytes.Repeat([]byte{1}, 400), command.Forever))
	}
	if changed > 0 {
		d.begin(Stamp{Time: epoch})
	}
	for i := range changed {
		d.do(set(seat(i), bytes.Repeat([]byte{2}, 400), command.Forever))
	}
	return d
}

func differences(from, to *driver) (diffs [][]byte) {
	differ := NewDiffer(Base{from.index, from.Version()})
	for _, chunk := range chunksOf(to.State, ChunkSize) {
		diffs = append(diffs, differ.Diff(nil, chunk))
	}
	return diffs
}

func TestADifferenceCostsThirteenBytesForAnUnchangedKey(t *testing.T) {
	const keys, changed = 10_000, 100
	size := len(slices.Concat(differences(stocked(keys, 0), stocked(keys, changed))...))
	if most := 13*keys + 500*changed; size > most {
		t.Errorf("it takes %d bytes, want at most %d", size, most)
	}
}

func TestPatchRefusesAnotherBase(t *testing.T) {
	diff := differences(stocked(10, 0), stocked(10, 1))[0]
	other := newDriver(Heap)
	for i := range 10 { // the same keys and versions
		other.do(set(seat(i), bytes.Repeat([]byte{3}, 400), command.Forever))
	}
	for name, base := range map[string]*driver{"other values": other, "fewer keys": stocked(5, 0), "no keys": stocked(0, 0)} {
		if _, err := base.Patch(nil, diff); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
}

// A reopened state has an item of its own, which must not make the Differ lose its place.
func TestADifferenceOfAReopenedStateFitsAtAnyChunkSize(t *testing.T) {
	d := stocked(40, 0)
	d.Reopen(epoch, 1<<10)
	for size := 200; size < 20_000; size += 200 {
		differ := NewDiffer(Base{d.index, d.Version()})
		for i, chunk := range chunksOf(d.State, size) {
			patched, err := d.Patch(nil, differ.Diff(nil, chunk))
			if err != nil || !bytes.Equal(patched, chunk) {
				t.Fatalf("chunk %d of size %d is not rebuilt: %v", i, size, err)
			}
		}
	}
}

func FuzzPatch(f *testing.F) {
	base, source := stocked(10, 0), stocked(10, 1)
	diff, want := differences(base, source)[0], chunksOf(source.State, ChunkSize)[0]
	for i := range diff {
		f.Add(diff[:i])
		f.Add(slices.Concat(diff[:i], []byte{^diff[i]}, diff[i+1:]))
	}
	f.Fuzz(func(t *testing.T, damaged []byte) {
		chunk, err := base.Patch(nil, damaged)
		if err == nil && bytes.HasPrefix(damaged, diff[:checksumSize]) && !bytes.Equal(chunk, want) {
			t.Error("a damaged difference gave another chunk")
		}
	})
}

// BenchmarkDifference counts the bytes of whole chunks, of which a hundredth has changed.
func BenchmarkDifference(b *testing.B) {
	base, source := stocked(200_000, 0), stocked(200_000, 2000)
	chunks, diffs := chunksOf(source.State, ChunkSize), differences(base, source)
	whole := len(slices.Concat(chunks...))
	var buf []byte
	b.Run("Diff", func(b *testing.B) {
		b.SetBytes(int64(whole))
		for b.Loop() {
			differ := NewDiffer(Base{base.index, base.Version()})
			for _, chunk := range chunks {
				buf = differ.Diff(buf[:0], chunk)
			}
		}
		b.ReportMetric(100*float64(len(slices.Concat(diffs...)))/float64(whole), "%sent")
	})
	b.Run("Patch", func(b *testing.B) {
		b.SetBytes(int64(whole))
		for b.Loop() {
			for _, diff := range diffs {
				buf, _ = base.Patch(buf, diff)
			}
		}
	})
}
