package kv

import (
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestALineageContradictsOnlyOtherHistories(t *testing.T) {
	// A history has the time of each entry. Its tens are the term.
	of := func(times ...int64) (l Lineage) {
		for i, at := range times {
			l = l.with(uint64(at/10), uint64(i+1), Stamp{Time: at})
		}
		return l
	}
	history := []int64{10, 11, 30, 31, 50}
	for a := range len(history) + 1 {
		for b := range len(history) + 1 {
			if of(history[:a]...).Contradicts(of(history[:b]...).Latest()) {
				t.Errorf("the first %d entries contradict the first %d", a, b)
			}
		}
	}
	for _, other := range [][]int64{{10, 11, 12}, {10, 11, 20}, {10, 11, 32}, {10, 30}, {10, 11, 30, 60}} {
		if !of(history...).Contradicts(of(other...).Latest()) {
			t.Errorf("%v passes for a part of %v", other, history)
		}
	}

	var long Lineage
	for term := range uint64(maxReigns + 5) {
		long = long.with(term+1, term+1, Stamp{})
	}
	if len(long) != maxReigns || long.Contradicts(cluster.Reign{Term: 2, First: 2, Last: 2}) {
		t.Error("a lineage must be bounded, and not contradict what it has forgotten")
	}
}

// Builds that kept no lineage wrote snapshots of the same level, so each replica's may begin at another entry.
func TestLineagesThatBeganAtDifferentEntriesAgree(t *testing.T) {
	history := []int64{10, 11, 30, 31, 50, 51}
	var parts []Lineage
	for from := range history {
		var l Lineage
		for i := from; i < len(history); i++ {
			l = l.with(uint64(history[i]/10), uint64(i+1), Stamp{Time: history[i]})
			parts = append(parts, slices.Clone(l))
		}
	}
	for _, a := range parts {
		for _, b := range parts {
			if a.Contradicts(b.Latest()) {
				t.Fatalf("%v contradicts %v", a, b)
			}
		}
	}
}

// The entry that brings the level is the same at every replica, so the first reign can be compared like any other.
func TestHistoriesThatPartInTheirFirstReignContradictEachOther(t *testing.T) {
	of := func(term uint64, times ...int64) Lineage {
		s := New(0, Heap, 1)
		defer s.Close()
		s.Begin(1, 1, Stamp{Time: 1, Level: level10 - 1})
		for i, at := range times {
			s.Begin(term, uint64(i+2), Stamp{Time: at, Level: level10})
		}
		return slices.Clone(s.Lineage())
	}
	history := of(3, 30, 31)
	if part := of(3, 30); history.Contradicts(part.Latest()) || part.Contradicts(history.Latest()) {
		t.Error("a history contradicts its own beginning")
	}
	for _, other := range []Lineage{of(3, 35, 36), of(2, 20), of(4, 40)} {
		if !history.Contradicts(other.Latest()) {
			t.Errorf("%v passes for a part of %v", other, history)
		}
	}
}
