package kv

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

const regroupSeed, regroupedAt = 7, 1_000_000

// merged returns a State that has taken over from one group for each list of effects. Group i's stopwatch reads 1000(i+1).
func merged(groups ...[]effect.Effect) *State {
	s := NewRegrouped(0, Heap, regroupSeed, regroupedAt)
	for i, effects := range groups {
		old := New(0, Heap, 0)
		old.Begin(1, 1, Stamp{Time: regroupedAt * int64(i+1), Stopwatch: 1000 * int64(i+1)})
		old.Salt(outcome.ID{})
		for _, e := range effects {
			e.Kind = effect.Put
			old.Do(&e)
		}
		s.Inherit(old.Issued())
		old.Distribute(func(int) *State { return s })
	}
	return s
}

func TestMergedPoolsWithOneIDKeepTheirOwnHoldsAndTimes(t *testing.T) {
	pool := func(name string, units int64) []effect.Effect {
		return []effect.Effect{
			{Type: effect.Pool, Key: []byte(name), Value: effect.PoolValue{ID: 1, Limit: 9}.Append(nil)},
			{Type: effect.Hold, Key: effect.AppendHoldKey(nil, 1, []byte("ann")), Value: effect.AppendUnits(nil, units), Deadline: 2500},
			{Type: effect.Hold, Key: effect.AppendHoldKey(nil, 2, []byte("of a deleted pool")), Value: effect.AppendUnits(nil, 1), Deadline: 2500},
		}
	}
	s := merged(pool("a", 2), pool("b", 3))
	if s.keys.count != 4 || s.Floor() < Fence(2*regroupedAt) || s.Version() <= 2*regroupedAt*1000 {
		t.Errorf("%d records, floor %d, version %d", s.keys.count, s.Floor(), s.Version())
	}
	held := func(name string) int64 { return s.Held(effect.PoolOf(s.keys.find([]byte(name), 0).value()).ID) }
	for _, want := range [][3]int64{{499, 2, 3}, {500, 2, 0}, {1499, 2, 0}, {1500, 0, 0}} {
		s.AgeTo(regroupedAt + want[0])
		if got := [3]int64{want[0], held("a"), held("b")}; got != want {
			t.Errorf("time and held units are %v, want %v", got, want)
		}
	}
}

func TestMergedKeysWithOneHashGetDifferentVersions(t *testing.T) {
	var a, b []byte
	for seen := map[hash][]byte{}; a == nil; {
		b = fmt.Append(nil, "seat", len(seen))
		h := hashOf(b, regroupSeed)
		a, seen[h] = seen[h], b
	}
	s := merged([]effect.Effect{{Key: a}}, []effect.Effect{{Key: b}})
	if first, second := s.keys.find(a, 0).live.version(), s.keys.find(b, 0).live.version(); first != 1 || second != s.Version() {
		t.Errorf("the versions are %d and %d", first, second)
	}
}

func TestMergedKeysWithOneVersionExpireInOneOrder(t *testing.T) {
	for _, keys := range [][2]string{{"a", "b"}, {"b", "a"}} {
		s := merged([]effect.Effect{{Key: []byte(keys[0]), Deadline: 1001}}, []effect.Effect{{Key: []byte(keys[1]), Deadline: 2001}})
		s.AgeTo(regroupedAt + 1)
		var got []string
		s.ReportExpired(regroupedAt, func(key []byte, _ Key) { got = append(got, string(key)) })
		if !slices.Equal(got, []string{"a", "b"}) {
			t.Errorf("stored as %v, they expire as %v", keys, got)
		}
	}
}
