package eval

import (
	"fmt"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/kv"
)

func TestUndoRestoresWhatWasBefore(t *testing.T) {
	for _, kept := range []int{1, 3 * maxUnindexed} {
		var tx Tx
		tx.begin(kv.New(0, kv.Heap, 1), 0)
		put := func(i int, text string) { tx.Put(fmt.Append(nil, i), kv.Key{Value: []byte(text)}) }
		for i := range kept {
			put(i, "kept")
		}
		for i := range 4 * maxUnindexed {
			put(i, "undone")
			tx.Get(nil)
		}
		tx.undo(kept)
		put(-1, "later")
		first, beyond, later := tx.Get([]byte("0")), tx.Get(fmt.Append(nil, kept)), tx.Get([]byte("-1"))
		if string(first.Value) != "kept" || beyond.Present() || later.Version != uint64(kept)+1 {
			t.Errorf("with %d kept, the keys are %+v, %+v and %+v", kept, first, beyond, later)
		}
	}
}

func TestAWriteThatIsUndoneLeavesNoKeysBehind(t *testing.T) {
	var tx Tx
	state := kv.New(0, kv.Heap, 1)
	tx.begin(state, 0)
	for i := range 4 * maxUnindexed {
		tx.Put(fmt.Append(nil, i), kv.Key{})
		tx.Get(nil)
	}
	tx.undo(0)
	if tx.begin(state, 0); len(tx.index) > 0 {
		t.Errorf("the next write begins with the names of %d keys", len(tx.index))
	}
}
