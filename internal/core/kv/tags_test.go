package kv

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

func listAll(t testing.TB, s *State, p command.Page) map[string]string {
	found := map[string]string{}
	for {
		var previous, last command.Item
		for it := range s.List(nil, command.NewPage(nil, command.List, p), 0, 0).All() {
			if previous, last = last, it; it.Version == 0 {
				continue
			}
			if _, twice := found[string(previous.Value)]; twice {
				t.Fatalf("%s is listed twice", previous.Value)
			}
			found[string(previous.Value)] = string(it.Value)
		}
		if p.Cursor = previous.Size; p.Cursor == 0 {
			return found
		}
	}
}

func startedState() *State {
	s := New(0, Heap, 1)
	s.Begin(1, 1, Stamp{Time: 1000})
	s.Salt(outcome.ID{1})
	return s
}

// There are enough keys under one tag for some to share a hash.
func TestAListingHasTheKeysOfItsTag(t *testing.T) {
	s, dice, all := startedState(), rand.New(rand.NewPCG(1, 2)), map[string]string{}
	for range 200_000 {
		key := []string{"{a}", "{a}", "{a}", "x{b}", "{b}{a}", "a"}[dice.IntN(6)] + fmt.Sprint(dice.IntN(100_000))
		e := effect.Effect{Kind: effect.Put, Key: []byte(key), Value: []byte(strings.Repeat("v", dice.IntN(40)))}
		if _, present := all[key]; present && dice.IntN(2) == 0 {
			e.Kind = effect.Delete
			delete(all, key)
		} else {
			all[key] = string(e.Value)
		}
		s.Do(&e)
	}
	tagged := maps.Clone(all)
	maps.DeleteFunc(tagged, func(key, _ string) bool { return !strings.HasPrefix(key, "{a}") })
	for _, count := range []uint32{333, 4096} {
		if got := listAll(t, s, command.Page{Tag: []byte("a"), Count: count}); !maps.Equal(got, tagged) {
			t.Errorf("%d keys of the tag were listed, of %d", len(got), len(tagged))
		}
	}
	if got := listAll(t, s, command.Page{WholeGroup: true, Count: 1000}); !maps.Equal(got, all) {
		t.Errorf("%d keys of the group were listed, of %d", len(got), len(all))
	}
}

func TestAWaveOfExpiriesIsReportedWholeOrNotAtAll(t *testing.T) {
	for keys, want := range map[int]int{maxWave - 1: maxWave - 1, maxWave: 0} {
		s, reported := startedState(), 0
		for i := range keys {
			s.Do(&effect.Effect{Kind: effect.Put, Key: fmt.Append(nil, i), Deadline: 1500})
		}
		s.Begin(1, 2, Stamp{Time: 2000})
		if ok := s.ReportExpired(1000, func([]byte, Key) { reported++ }); reported != want || ok != (want > 0) {
			t.Errorf("of %d keys, %d were reported, and ok is %v", keys, reported, ok)
		}
	}
}

// BenchmarkListSection lists sections of 500 seats in turn, all in one group.
func BenchmarkListSection(b *testing.B) {
	for _, keys := range []int{20_000, 20_000_000} {
		b.Run(fmt.Sprint(keys), func(b *testing.B) {
			s := startedState()
			for i := range keys {
				s.Do(&effect.Effect{Kind: effect.Put, Key: fmt.Appendf(nil, "{gig:%d}:%d", i%(keys/500), i), Value: []byte("sold")})
			}
			var items command.Items
			for i := 0; b.Loop(); i++ {
				p := command.Page{Tag: fmt.Append(nil, "gig:", i%(keys/500)), Count: 1000}
				items = s.List(items[:0], command.NewPage(nil, command.List, p), 0, 0)
			}
			reserved := s.mem.reserved
			s.keys.tags.free()
			b.ReportMetric(float64(reserved-s.mem.reserved)/float64(keys), "index-B/key")
		})
	}
}
