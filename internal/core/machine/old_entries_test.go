package machine

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// A writeSource makes up writes of the kinds that d6876b1 had.
type writeSource struct {
	*rand.Rand
	values [][]byte
}

func oneOf[T any](l writeSource, from ...T) T { return from[l.IntN(len(from))] }

var oldValues = [][]byte{nil, []byte("0"), []byte("-1"), []byte("9"), []byte("9223372036854775807"), []byte("ann"), bytes.Repeat([]byte("x"), 600<<10)}

func (l writeSource) key() []byte { return []byte{'a' + byte(l.IntN(5))} }

func (l writeSource) txn(version uint64) command.Write {
	w := command.NewTxn(nil, oneOf(l, command.ReplyOK, command.ReplyFlag, command.ReplySum))
	for range oneOf(l, 0, 0, 1, 2) {
		w = w.With(command.Step{Op: command.IfAbsent + command.Op(l.IntN(4)), Key: l.key(), Value: oneOf(l, l.values[:6]...), N: max(int64(version)-l.Int64N(4), 0)})
	}
	if l.IntN(3) == 0 {
		return w.With(command.Step{Op: oneOf(l, command.Add, command.Append), Key: l.key(), Value: oneOf(l, l.values...), N: l.Int64N(3) - 1})
	}
	for range 1 + l.IntN(3) {
		op := oneOf(l, command.Set, command.Set, command.Delete, command.Expire, command.Persist)
		w = w.With(command.Step{Op: op, Key: l.key(), Value: oneOf(l, l.values...), N: oneOf[int64](l, 0, 0, 0, -1, 3, 50, 50, 50, 50, math.MaxInt64)})
	}
	return w
}

func (l writeSource) write(version uint64) command.Write {
	switch l.IntN(6) {
	case 0:
		return command.NewWatch(nil, l.key(), l.key())
	case 1, 2:
		var queue command.Queue
		for range oneOf(l, 0, 2, 5, 30, 90) {
			read := command.NewQuery(nil, oneOf(l, command.Values, command.Facts)).With(l.key())
			queue = queue.With(oneOf(l, command.Queued{Write: l.txn(version + 2)}, command.Queued{Query: read, Format: 1}, command.Queued{Reply: []byte("+PONG\r\n")}))
		}
		return command.NewMulti(nil, oneOf(l, nil, command.Guards(nil).With(l.key(), version)), queue)
	case 3:
		read := command.NewQuery(nil, command.Values).With(l.key())
		return command.NewSequence(nil).WithPart(command.Part{Write: l.txn(version)}).WithPart(command.Part{Query: read})
	}
	return l.txn(version)
}

// The digest is what this test computes with d6876b1's state machine. The log meets every kind of result that it had.
func TestOldEntriesDoWhatTheyDid(t *testing.T) {
	const start = 1_800_000_000_000
	l, state, digest := writeSource{rand.New(rand.NewPCG(1, 2)), oldValues}, kv.New(0, kv.Heap, 1), xxh3.New()
	m, codes := Of(state), map[uint8]bool{}
	for i := range uint64(4000) {
		now := start + int64(i)
		state.Begin(1, i+1, kv.Stamp{Time: now, Floor: now - 2500, Full: l.IntN(5) == 0, MarksSums: l.IntN(2) == 0})
		o, _ := m.Write(outcome.NewID(now, 0, i<<20), l.write(state.Version()), 0)
		codes[o.Result.Code()] = true
		fmt.Fprintln(digest, o.Result.Code(), o.Result.N, state.Version(), xxh3.Hash(state.Response(o)), xxh3.Hash(state.Transcript(o)))
	}
	if got := fmt.Sprintf("%x of %d kinds", digest.Sum64(), len(codes)); got != "e62922d31f8e8c74 of 12 kinds" {
		t.Errorf("the digest is %s", got)
	}
}
