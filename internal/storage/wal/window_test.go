package wal

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/tallyhoe/verdict/internal/storage/vfs/crashfs"
)

// A segment is read in pieces, several at once, and its batches lie across them.
func TestBatchesOfEverySizeInALongSegmentAreReadWholeAndInOrder(t *testing.T) {
	mem, rng := crashfs.New(), rand.New(rand.NewPCG(1, 1))
	l := startWithBudget(t, mem, 256<<20)
	var want [][]byte
	for index := uint64(1); index <= 300; index++ {
		want = append(want, bytes.Repeat(text(index), 1+rng.IntN(1<<rng.IntN(18))))
		l.Append(entryAt(index, want[index-1]))
		must(t, l.Sync())
	}
	got := entriesOf(t, read(t, mem.Kill()))
	if len(got) != len(want) {
		t.Fatalf("got %d of %d entries", len(got), len(want))
	}
	for i, e := range got {
		if !bytes.Equal(e.Data, want[i]) {
			t.Fatalf("entry %d has other data", e.GetIndex())
		}
	}
}
