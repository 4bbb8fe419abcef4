package kv

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// A transaction must fail if the version of a key that it watches has ever changed, which
// the test learns by reading the key around every entry. Replica a applies every entry.
// Replica b skips some and takes differences while a goes on, and must get the same outcomes.
func TestWatchOracle(t *testing.T) {
	var passed, failed, needless, patched int
	for seed := range uint64(1500) {
		r := rand.New(rand.NewPCG(seed, 1))
		a, b := New(0, Heap, 1), New(0, Heap, 2)
		type entry struct {
			index uint64
			at    Stamp
			id    outcome.ID
			w     command.Write
			o     outcome.Outcome
			resp  []byte
		}
		var log []entry
		applied := 0
		now := int64(1_700_000_000_000)
		key := func() []byte { return []byte{byte('a' + r.IntN(6))} }
		facts := func(k []byte) command.Item {
			return slices.Collect(a.Read(nil, command.NewQuery(nil, command.Facts).With(k), 0).All())[0]
		}
		type watch struct {
			key     []byte
			token   uint64
			version uint64
			changed bool
		}
		var watches []*watch
		txn := func() command.Write {
			s := []command.Step{
				{Op: command.Set, Value: bytes.Repeat([]byte("v"), r.IntN(300)), N: int64(r.IntN(3) * 20)},
				{Op: command.Delete}, {Op: command.Delete}, {Op: command.Append, Value: []byte("x")},
				{Op: command.Expire, N: int64(r.IntN(30))}, {Op: command.Persist}, {Op: command.Add, N: 1},
			}[r.IntN(7)]
			s.Key = key()
			return command.NewTxn(nil, command.ReplySum).With(s)
		}
		note := func() {
			for _, w := range watches {
				w.changed = w.changed || facts(w.key).Version != w.version
			}
		}
		var snap *Snapshot
		var differ *Differ
		var loader *Loader
		var snapAt int
		for range 600 {
			now += int64(r.IntN(8))
			e := entry{
				index: uint64(len(log) + 1),
				at:    Stamp{Time: now, Full: r.IntN(20) == 0, Retention: Retention{Period: 1000, Version: 1}},
				id:    outcome.NewID(now-int64(r.IntN(300)), r.Uint64(), r.Uint64()),
			}
			a.Begin(1, e.index, e.at)
			note()
			var guard *watch
			switch x := r.IntN(10); {
			case x < 3:
				k := key()
				e.w = command.NewWatch(nil, k, key())
				watches = append(watches, &watch{key: k, version: facts(k).Version})
			case x < 6 && len(watches) > 0:
				guard = watches[max(0, len(watches)-1-r.IntN(6))]
				q := command.Queue(nil).With(command.Queued{Write: txn()}).With(command.Queued{Query: command.NewQuery(nil, command.Values).With(key()), Format: 1})
				e.w = command.NewMulti(nil, command.Guards(nil).With(guard.key, guard.token), q)
			case x == 6:
				e.w = command.NewVoid(outcome.Cancelled)
			default:
				e.w = txn()
			}
			e.o, _ = a.Apply(e.id, e.w, 0)
			e.resp = a.Response(e.o)
			if e.w.Kind() == command.Watch {
				watches[len(watches)-1].token = uint64(e.o.Result.N)
			}
			if guard != nil {
				switch refused := e.o.Result.Kind == value.NilArray; {
				case guard.changed && !refused:
					t.Fatalf("seed %d: a watch missed a change", seed)
				case guard.changed:
					failed++
				case refused:
					needless++
				default:
					passed++
				}
			}
			note()
			log = append(log, e)
			if r.IntN(5) == 0 {
				a.Tidy()
			}
			switch {
			case snap != nil && r.IntN(3) == 0:
				whole, last := snap.Next(make([]byte, 0, 512))
				chunk, err := b.Patch(nil, differ.Diff(nil, whole))
				if err == nil {
					err = loader.Load(chunk)
				}
				if err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
				b.Tidy()
				if last {
					if b, err = loader.Finish(); err != nil {
						t.Fatal(err)
					}
					snap, applied = nil, snapAt
					patched++
				}
			case snap == nil && r.IntN(60) == 0:
				snap, snapAt, differ, loader = a.Snapshot(), len(log), NewDiffer(Base{uint64(applied), b.Version()}), NewLoader(0, Heap, 3)
			case r.IntN(8) == 0:
				for n := r.IntN(16); n > 0 && applied < len(log) && (snap == nil || applied < snapAt); n, applied = n-1, applied+1 {
					e := log[applied]
					b.Begin(1, e.index, e.at)
					if o, _ := b.Apply(e.id, e.w, 0); o != e.o || !bytes.Equal(b.Response(o), e.resp) {
						t.Fatalf("seed %d: the replicas differ at %d: %v, %v", seed, e.index, o, e.o)
					}
				}
			}
		}
	}
	t.Logf("%d watches held, %d failed rightly, and %d failed with no change; %d differences were taken", passed, failed, needless, patched)
	if passed == 0 || failed == 0 || patched == 0 {
		t.Error("a case was never reached")
	}
}
