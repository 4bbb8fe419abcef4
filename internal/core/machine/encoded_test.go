package machine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

func chunksOf(p *kv.Snapshot) (chunks [][]byte) {
	for last := false; !last; {
		var chunk []byte
		chunk, last = p.Next(nil)
		chunks = append(chunks, chunk)
	}
	return chunks
}

func loaded(t *testing.T, chunks [][]byte) *kv.State {
	t.Helper()
	l := kv.NewLoader(0, kv.Heap, 3)
	for _, chunk := range chunks {
		l.Load(chunk)
	}
	s, err := l.Finish()
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestASequenceWithAPartUnderItsOwnIDLeavesAStateThatLoads(t *testing.T) {
	for _, part := range []command.Write{parsed("set", "k", "v"), command.NewVoid(outcome.Cancelled)} {
		for _, oldLeader := range []bool{false, true} {
			for _, level := range []cluster.Level{oldLevel, cluster.OldestLevel, cluster.NewestLevel} {
				s := newSolo(level)
				id := s.newID()
				e := s.entry().With(id, command.NewSequence(nil).WithPart(command.Part{ID: id, Write: part}))
				if oldLeader {
					s.append(e)
				} else {
					s.propose(e)
				}
				if performed := s.commit().Result.N == 1; performed != (oldLeader && s.stamp.Level == oldLevel) {
					t.Errorf("performed is %v", performed)
				}
				want, _ := s.KV.Lookup(id, 0)
				chunks := chunksOf(s.KV.Snapshot())
				s.KV.MarkSaved(s.Applied.Index)
				s.do(parsed("incr", "n"))
				again := loaded(t, chunksOf(loaded(t, append(chunks, chunksOf(s.KV.Delta())...)).Snapshot()))
				if got, _ := again.Lookup(id, 0); got != want {
					t.Errorf("the outcome was %+v, and is now %+v", want, got)
				}
			}
		}
	}
}

// d0d74786 took the part for a resend, and so logged changes to a key that the part had deleted.
func TestAnOldEntryWithEffectsThatDoNotFitIsApplied(t *testing.T) {
	for _, kind := range []effect.Kind{effect.Delete, effect.Append, effect.SetDeadline} {
		s := newSolo(oldLevel)
		id, version := s.newID(), s.KV.Version()
		effects := effect.List{{Kind: effect.Put, Key: []byte("k")}, {Kind: kind, Key: []byte("big")}}
		e := s.entry().With(id, command.NewSequence(nil).WithPart(command.Part{ID: id, Write: parsed("del", "big")}))
		s.append(e.With(s.newID(), command.AppendDecided(nil, 1, command.Premise{}, effects, value.Int(1))))
		if o := s.commit(); !o.Result.Failed() || s.KV.Stats().Keys != 0 || s.KV.Version() == version {
			t.Errorf("the write is %+v, left %d keys, and took %d versions", o, s.KV.Stats().Keys, s.KV.Version()-version)
		}
		loaded(t, chunksOf(s.KV.Snapshot()))
	}
}

func TestTheOffsetsOfAnEntryDoNotWrap(t *testing.T) {
	for _, oldLeader := range []bool{false, true} {
		s := newSolo(oldLevel)
		e, replies := s.entry(), map[outcome.ID]string{}
		for i := range 32 {
			w, id := command.NewSequence(nil), s.newID()
			for range command.MaxParts - 1 {
				w = w.WithPart(command.Part{Write: command.NewVoid(outcome.Cancelled)})
			}
			e = e.With(id, w.WithPart(command.Part{Write: parsed("eval", "return ARGV[1]", "0", fmt.Sprint(i))}))
			replies[command.PartID(id, command.MaxParts-1)] = fmt.Sprint(i)
		}
		if oldLeader {
			s.append(e)
		} else if n := s.propose(e); n*(1+command.MaxParts) > 1<<16 {
			t.Errorf("an entry took %d sequences", n)
		} else {
			_, rest := e.Split(n, s.entry())
			s.propose(rest)
		}
		s.commit()
		for _, state := range []*kv.State{s.KV, loaded(t, chunksOf(s.KV.Snapshot()))} {
			for id, want := range replies {
				if o, _ := state.Lookup(id, 0); string(state.Response(o)) != want {
					t.Errorf("the reply at %v is %q, want %q", o.Position, state.Response(o), want)
				}
			}
		}
	}
}

// FuzzEncodedWrites holds that, whatever passes the check, the forecast agrees with the machine, and the state can be loaded.
// Each pair of bytes in damage changes one byte of one write.
func FuzzEncodedWrites(f *testing.F) {
	for seed := range uint64(300) {
		damage := make([]byte, 60)
		rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(damage)
		f.Add(seed, damage)
	}
	f.Fuzz(func(t *testing.T, seed uint64, damage []byte) {
		l, tw := writeSource{rand.New(rand.NewPCG(seed, 0)), valuesFor(1)}, newTwin(t)
		level, now := oneOf(l, cluster.OldestLevel, cluster.NewestLevel), int64(epoch)
		ids := []outcome.ID{outcome.NewID(now, 0, 0)}
		anyID := func() outcome.ID {
			recent := oneOf(l, ids[max(len(ids)-4, 0):]...)
			fresh := outcome.NewID(now+oneOf[int64](l, 0, 0, 0, 0, 0, 0, -2001, 60_001), 0, l.Uint64())
			ids = append(ids, oneOf(l, fresh, fresh, fresh, recent, command.PartID(recent, l.IntN(3))))
			return ids[len(ids)-1]
		}
		anyWrite := func() command.Write {
			a, b := string(l.key()), string(l.key())
			w := l.anyWrite(tw.whole.KV.Version())
			return oneOf(l, w, w, w, parsed("del", a), parsed("setrange", a, oneOf(l, "1", "299", "400"), "xy"), parsed("rename", a, b))
		}
		for range 40 {
			now += oneOf[int64](l, 0, 1, 20, 700)
			e := NewEntry(nil, 1)
			for range 1 + l.IntN(4) {
				id, w := anyID(), anyWrite()
				if l.IntN(2) == 0 {
					w = command.NewSequence(nil)
					for range 1 + l.IntN(4) {
						if part := anyWrite(); part.CanBePart() {
							w = w.WithPart(command.Part{ID: oneOf(l, outcome.ID{}, anyID()), Write: part})
						}
					}
				}
				if len(damage) >= 2 && l.IntN(3) == 0 {
					w[int(damage[0])%len(w)], damage = damage[1]>>l.IntN(6), damage[2:]
				}
				if syntax.CheckWrite(w, 0, 1, level) == nil || w.Valid() && syntax.CheckWrite(oneSlot(w), 0, 1, level) == nil {
					e = e.With(id, w)
				}
			}
			e.SetStamp(kv.Stamp{Time: now, Floor: now - 2000, MarksSums: true, Level: level})
			if l.IntN(10) == 0 {
				tw.forecast = Forecast{}
			}
			tw.propose(e)
			tw.apply(oneOf(l, 0, 0, 2, 5))
		}
		tw.apply(0)
		state, again := tw.leader.KV, loaded(t, chunksOf(tw.leader.KV.Snapshot()))
		for _, id := range ids {
			want, _ := state.Lookup(id, 0)
			if got, _ := again.Lookup(id, 0); got != want || !bytes.Equal(again.Response(got), state.Response(want)) {
				t.Fatalf("%v was %+v, and is %+v once loaded", id, want, got)
			}
		}
	})
}

// oneSlot gives all the keys of a writeSource one name, so that the check can pass.
func oneSlot(w command.Write) command.Write {
	w = slices.Clone(w)
	for _, key := range []byte("bcdepq") {
		w = bytes.ReplaceAll(w, []byte{1, key}, []byte{1, 'a'})
	}
	return w
}

func TestEncodedWritesMeetTheLimitsOfWords(t *testing.T) {
	key := []byte("k")
	reading := func(format uint8, kind command.QueryKind, keys int) command.Write {
		q := command.NewQuery(nil, kind)
		for range keys {
			q = q.With(key)
		}
		return command.NewMulti(nil, nil, command.Queue(nil).With(command.Queued{Query: q, Format: format}))
	}
	for name, write := range map[string]func(over int) command.Write{
		"watched keys": func(over int) command.Write {
			return command.NewWatch(nil, slices.Repeat([][]byte{key}, command.MaxKeys+over)...)
		},
		"guards": func(over int) command.Write {
			return command.NewMulti(nil, bytes.Repeat(command.Guards(nil).With(key, 1), command.MaxKeys+over), nil)
		},
		"words": func(over int) command.Write {
			return parsed(append([]string{"eval", "return 1", "0"}, make([]string, 16*command.MaxKeys-3+over)...)...)
		},
		"keys of an MGET":     func(over int) command.Write { return reading(3, command.Values, command.MaxKeys+over) },
		"keys of a GET":       func(over int) command.Write { return reading(1, command.Values, 1+over) },
		"values of an EXISTS": func(over int) command.Write { return reading(4, command.Facts-command.QueryKind(over), 1) },
	} {
		for over := range 2 {
			if err := syntax.CheckWrite(write(over), 0, 1, cluster.NewestLevel); (err != nil) != (over > 0) {
				t.Errorf("%s, %d over the limit: %v", name, over, err)
			}
		}
	}
}
