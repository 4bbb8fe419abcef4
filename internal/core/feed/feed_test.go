package feed

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

func newBudget(size int64, feeds int) *Budget {
	return &Budget{Size: size, Feeds: feeds, Used: new(atomic.Int64)}
}

// Each byte of the script is a change: its tag, its size, and whether it ends its entry. One feed has seen them all but
// is small; the other starts late, and gets older changes from the first. From any cursor, each gives all that follows, or says Trimmed.
func FuzzCursors(f *testing.F) {
	script := bytes.Repeat([]byte{0, 1, 2, 255, 7, 130, 131, 64, 250}, 40)
	f.Add(script, uint64(1), uint32(0), uint32(3), uint16(300))
	f.Add(script, uint64(120), uint32(1), uint32(1000), uint16(0))
	f.Add(script, uint64(150), uint32(9), uint32(0), uint16(60000))
	f.Add(script[:9], uint64(1), uint32(0), uint32(2), uint16(9))
	f.Add(script[:9], uint64(99), uint32(0), uint32(2), uint16(9))
	f.Fuzz(func(t *testing.T, script []byte, index uint64, skip, count uint32, size uint16) {
		small, late := New(newBudget(400<<10, 1), kv.Heap, After(0)), New(newBudget(1<<40, 1), kv.Heap, After(uint64(len(script)/3)))
		from, at := Position{index, skip}, After(0)
		var want []uint64
		for i, b := range script {
			version := uint64(i + 1)
			for _, f := range []*Feed{small, late} {
				f.Record(outcome.Position{Index: at.Index}, effect.Put, fmt.Appendf(nil, "{%d}k", b%2), kv.Key{Version: version, Value: make([]byte, int(b)*30)})
			}
			if b%2 == 0 && !at.Before(from) {
				want = append(want, version)
			}
			if at.Skip++; b&2 != 0 {
				at = After(at.Index)
			}
		}
		small.Reach(After(at.Index))
		late.Reach(After(at.Index))
		for start, older := small.Older(late.Floor()); start != late.Floor(); start, older = small.Older(late.Floor()) {
			late.Prepend(start, older)
		}
		if !small.Head().Before(After(uint64(len(script)/3))) && small.Floor().Before(late.Floor()) {
			t.Fatalf("the late feed goes back to %v, and its source to %v", late.Floor(), small.Floor())
		}
		for _, f := range []*Feed{small, late} {
			got, trimmed := readAll(f, from, count, int(size))
			outside := from != Now && (from.Before(f.Floor()) || f.Head().Before(from))
			if trimmed != outside || !trimmed && !slices.Equal(got, want) {
				t.Fatalf("from %v, in %v to %v: got %v, trimmed %v; want %v", from, f.Floor(), f.Head(), got, trimmed, want)
			}
		}
	})
}

func readAll(f *Feed, from Position, count uint32, size int) (versions []uint64, trimmed bool) {
	for {
		page := f.Read(nil, command.Page{Tag: []byte("0"), Count: count, Cursor: from.Index, Skip: from.Skip}, size)
		for c := range page.Changes().All() {
			versions = append(versions, c.Version())
		}
		if from = page.Next(); page.Status() != Partial {
			return versions, page.Status() == Trimmed
		}
	}
}

func TestABusyFeedTakesTheRoomOfAnIdleOne(t *testing.T) {
	budget := newBudget(1<<20, 4)
	idle, busy := New(budget, kv.Heap, After(0)), New(budget, kv.Heap, After(0))
	for _, f := range []*Feed{idle, busy} {
		for i := range uint64(5000) {
			f.Record(outcome.Position{Index: i + 1}, effect.Put, []byte("k"), kv.Key{Value: make([]byte, 1000)})
			if i%20 == 0 {
				idle.Shrink()
				busy.Shrink()
			}
			if used := budget.Used.Load(); used > budget.Size+2*blockSize { // what a feed below its share takes between two calls of Shrink
				t.Fatalf("the feeds take %d bytes", used)
			}
		}
	}
	if idle.bytes != budget.Size/4 || busy.bytes < budget.Size*5/8 {
		t.Errorf("the idle feed has %d bytes, and the busy one %d", idle.bytes, busy.bytes)
	}
	idle.Restart(Now)
	busy.Restart(Now)
	if used := budget.Used.Load(); used != 0 {
		t.Errorf("%d bytes were not given back", used)
	}
}

// A countingMemory adds up the bytes that it gives out.
type countingMemory struct{ bytes int }

func (m *countingMemory) Alloc(n int) []byte {
	m.bytes += n
	return make([]byte, n)
}

func (*countingMemory) Free([]byte) {}

func TestAFeedCopiesNoMoreOfAnEntryThanItCanHold(t *testing.T) {
	const size = 1 << 20
	var mem countingMemory
	f, k := New(newBudget(size, 1), &mem, After(0)), kv.Key{Version: 1, Value: make([]byte, size/16)}
	for range 1000 {
		f.Record(outcome.Position{Index: 1}, effect.SetDeadline, []byte("{0}k"), k)
	}
	f.Record(outcome.Position{Index: 2}, effect.Put, []byte("{0}k"), kv.Key{Version: 2})
	if mem.bytes > 2*size {
		t.Errorf("it took %d bytes in all", mem.bytes)
	}
	if _, trimmed := readAll(f, Position{1, 999}, 10, size); !trimmed {
		t.Error("a reader in that entry is not told of the gap")
	}
	if got, _ := readAll(f, After(1), 10, size); !slices.Equal(got, []uint64{2}) {
		t.Errorf("a reader after it gets %v", got)
	}
}
