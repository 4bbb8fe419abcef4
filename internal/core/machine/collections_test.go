package machine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/lab/family"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/room"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

// encoded is queued for words. It has neither a write nor a query if they are refused.
func encoded(words []string) (q command.Queued) {
	var args [][]byte
	for _, word := range words {
		args = append(args, []byte(word))
	}
	switch c := syntax.Named(args[0]); {
	case !c.Takes(len(args)):
	case c.Reads:
		q.Format = c.Number
		q.Query, _ = c.Query(nil, args)
	default:
		q.Write, _ = c.Write(nil, args)
	}
	return q
}

// collectionWrite draws commands, and sends them as a transaction, a script, a script that fails, a sequence, or alone.
func collectionWrite(g family.Generator) command.Write {
	var lines [][]string
	var queue command.Queue
	sequence := command.NewSequence(nil)
	for {
		words := g.Command()
		q := encoded(words)
		if q.Write == nil && q.Query == nil {
			continue
		}
		lines, queue = append(lines, words), queue.With(q)
		sequence = sequence.WithPart(command.Part{Write: q.Write, Query: q.Query})
		switch script := family.ScriptArgs("a", lines); g.IntN(16) {
		case 0:
			return command.NewMulti(nil, nil, queue)
		case 1:
			script[1] = strings.Replace(script[1], "return replies", []string{"return replies", "error('undone')"}[g.IntN(2)], 1)
			return encoded(script).Write
		case 2:
			return sequence
		case 3, 4, 5, 6, 7, 8:
			if q.Write != nil {
				return q.Write
			}
		}
	}
}

func dumpAll(g family.Generator, s *kv.State) (all []byte) {
	for _, key := range g.Keys {
		for _, f := range family.All {
			all = new(eval.Evaluator).Read(s, all, encoded(g.Expand(f, f.Dump, key)).Query, 0)
		}
	}
	return all
}

// The leader applies up to 30 entries late. A third state is built from a snapshot and deltas, each copied while writes go on.
// The last seeds draw what depends on the clock or on chance, which a forecast must get right too.
func TestCollectionsAreForecastAndSaved(t *testing.T) {
	for seed := range uint64(12) {
		if testing.Short() && seed%8 > 1 { // one of each kind, for the race detector
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g := family.Generator{Rand: rand.New(rand.NewPCG(seed, 0)), Keys: family.KeysWith("a"), Odd: seed < 8, Lifetimes: []int64{5, 60}}
			tw, now := newTwin(t), int64(epoch)
			propose := func(writes int) {
				now += g.Int64N(5)
				e := NewEntry(nil, 1)
				for range writes {
					e = e.With(outcome.NewID(now, g.Uint64(), g.Uint64()), collectionWrite(g))
				}
				stamp := kv.Stamp{Time: now, Floor: now - 2000, Full: g.IntN(20) == 0, MarksSums: true, Level: cluster.NewestLevel}
				if seed%2 == 1 && g.IntN(30) == 0 && tw.decided > 0 { // which leaves the leader only an estimate, to the end
					stamp.Short = room.Outcomes
				}
				e.SetStamp(stamp)
				if g.IntN(40) == 0 {
					tw.forecast = Forecast{}
				}
				tw.propose(e)
				tw.apply([]int{0, 5, 30, 30, 30, 30, 30, 30}[g.IntN(8)])
			}
			var chunks [][]byte
			for range 5 {
				for range 30 * family.Types {
					propose(g.IntN(12))
				}
				s := tw.leader.KV
				want, open := dumpAll(g, s), s.Delta
				if since, _, _ := s.Unsaved(); since == 0 {
					chunks, open = nil, s.Snapshot
				}
				snapshot := open()
				s.MarkSaved(s.Entry().Index)
				for last := false; !last; propose(1) {
					var chunk []byte
					chunk, last = snapshot.Next(make([]byte, 0, 64<<10))
					chunks = append(chunks, chunk)
				}
				loader := kv.NewLoader(0, kv.Heap, 3)
				for _, chunk := range chunks {
					loader.Load(chunk)
				}
				if loaded, err := loader.Finish(); err != nil || !bytes.Equal(dumpAll(g, loaded), want) {
					t.Fatalf("the saved state differs: %v", err)
				}
			}
			tw.apply(0)
			if !bytes.Equal(dumpAll(g, tw.leader.KV), dumpAll(g, tw.whole.KV)) || tw.decided == 0 {
				t.Fatalf("the states differ, or none of %d writes was decided", tw.all)
			}
		})
	}
}

// An estimate may have rows that the state never gets, and lack those that it has.
func TestAWrongEstimateOfACollectionHarmsNothing(t *testing.T) {
	g := family.Generator{Rand: rand.New(rand.NewPCG(1, 0)), Keys: family.KeysWith("a"), Lifetimes: []int64{3600_000}}
	s := newSolo(cluster.NewestLevel)
	for range 200 * family.Types {
		for range 6 {
			s.propose(s.entry(collectionWrite(g)))
			s.forecast.overlay.GiveUp()
			s.forecast.retry = 1 << 60
			if last := len(s.log) - 1; uint64(last) >= s.Applied.Index {
				s.log[last].Data = s.entry(collectionWrite(g))
			}
		}
		for _, e := range s.log[s.Applied.Index:max(int(s.Applied.Index), len(s.log)-2)] {
			s.Apply(e)
		}
	}
	s.commit()
	replica := Of(kv.New(0, kv.Heap, 2))
	for _, e := range s.log {
		replica.Apply(e)
	}
	if !bytes.Equal(dumpAll(g, s.KV), dumpAll(g, replica.KV)) {
		t.Error("the leader differs from a replica")
	}
}
