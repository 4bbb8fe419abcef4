package kv

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

func TestASealRefusesLaterWritesAlsoInACopy(t *testing.T) {
	incr := command.NewTxn(nil, command.ReplySum).With(command.Step{Op: command.Add, Key: []byte("sold"), N: 1})
	id := func(n uint64) outcome.ID { return outcome.NewID(epoch, n, n) }
	apply := func(s *State, n uint64, w command.Write) outcome.Outcome {
		o, _ := s.Apply(id(n), w, uint16(n))
		return o
	}
	s := New(group, Heap, 1)
	defer s.Close()
	s.Begin(1, 1, Stamp{Time: epoch})
	first := apply(s, 1, incr)
	before := s.Snapshot()
	equal(t, "the seal", apply(s, 2, command.NewSeal()).Status, outcome.Committed)
	equal(t, "a write in the same entry", apply(s, 3, incr), outcome.Refusal(outcome.Sealed))

	load := func(p *Snapshot) *State {
		l := NewLoader(group, Heap, 2)
		for last := false; !last; {
			var chunk []byte
			chunk, last = p.Next(make([]byte, 0, 1)) // an item at a time
			l.Load(chunk)
		}
		loaded, err := l.Finish()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(loaded.Close)
		loaded.Begin(2, 2, Stamp{Time: epoch})
		return loaded
	}
	equal(t, "an earlier copy is sealed", load(before).Sealed(), false)
	copied := load(s.Snapshot())
	equal(t, "an earlier write", apply(copied, 1, incr), first)
	equal(t, "a later write", apply(copied, 4, incr), outcome.Refusal(outcome.Sealed))
	equal(t, "a cancellation", apply(copied, 5, command.NewVoid(outcome.Cancelled)), outcome.Refusal(outcome.Cancelled))
	equal(t, "a second seal", apply(copied, 6, command.NewSeal()).Status, outcome.Committed)

	copied.Unseal()
	equal(t, "a write that was refused", apply(copied, 3, incr), outcome.Refusal(outcome.Sealed))
	equal(t, "the next sum", apply(copied, 7, incr).Result.N, 2)
}
