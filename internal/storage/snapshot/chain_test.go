package snapshot

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
)

// chainOf returns a file with a part for each of testChunks, and where each part ends.
func chainOf(t *testing.T) (file []byte, ends []int) {
	var chain Chain
	for i, chunk := range testChunks {
		meta := testMeta
		meta.Index += uint64(i)
		buf := bytes.NewBuffer(append(file, make([]byte, int(chain.NextHead())+HeadSize-len(file))...))
		w := NewWriter(buf, meta)
		if err := errors.Join(w.Write([]byte(chunk)), w.Close()); err != nil {
			t.Fatal(err)
		}
		chain, file = chain.With(w), buf.Bytes()
		offset, head := chain.Head()
		copy(file[offset:], head)
		ends = append(ends, len(file))
	}
	return file, ends
}

// partsOf returns how many parts a Reader finds, or 0 if it finds damage.
func partsOf(t *testing.T, file []byte) int {
	t.Helper()
	meta, chunks, err := decode(bytes.NewReader(file))
	if errors.Is(err, ErrDamaged) {
		return 0
	}
	last, lastErr := LastMeta(func(offset int64) io.Reader { return io.NewSectionReader(bytes.NewReader(file), offset, 1<<40) })
	n := len(chunks)
	if err != nil || lastErr != nil || !slices.Equal(chunks, testChunks[:n]) || meta.Index != testMeta.Index+uint64(n-1) || last.Index != meta.Index {
		t.Fatalf("got %q up to index %d, %v; the heads lead to index %d, %v", chunks, meta.Index, err, last.Index, lastErr)
	}
	return n
}

func TestAChainThatIsCutShortIsDamagedOrEndsWithAWholePart(t *testing.T) {
	file, ends := chainOf(t)
	for size := range len(file) + 1 {
		want := 0
		for i, end := range ends {
			if nextBody := (end+HeadSize-1)&^(HeadSize-1) + HeadSize; end <= size && size < nextBody {
				want = i + 1
			}
		}
		if got := partsOf(t, file[:size]); got != want {
			t.Fatalf("cut to %d bytes it has %d parts, want %d", size, got, want)
		}
	}
}

func TestAFlippedBitInAChainNeverGivesWrongChunks(t *testing.T) {
	file, _ := chainOf(t)
	seen := map[int]bool{}
	for i := range file {
		file[i] ^= 1 << (i % 8)
		seen[partsOf(t, file)] = true
		file[i] ^= 1 << (i % 8)
	}
	if len(seen) != len(testChunks)+1 {
		t.Errorf("the numbers of parts were %v", seen)
	}
}

func TestAPartCountsOnlyAfterTheOneThatItFollowed(t *testing.T) {
	file, _ := chainOf(t)
	if got := partsOf(t, slices.Delete(file, 2*HeadSize, 4*HeadSize)); got != 1 {
		t.Errorf("without its second part it has %d", got)
	}
}
