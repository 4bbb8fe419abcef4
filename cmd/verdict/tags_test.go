package main

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestTagsSpreadEvenlyAndAvoidOtherShows(t *testing.T) {
	for _, groups := range []int{1, 5, 64, 1000} {
		booked := make([]int, groups)
		book := func(key string) { booked[cluster.GroupOf(cluster.Slot([]byte(key)), groups)]++ }
		var sections []string
		for i := range 2*groups + 3 {
			sections = append(sections, strconv.Itoa(i))
		}
		book("{final}:A1")
		for _, chosen := range chooseTags("gig42", sections, []string{"{final}"}, groups) {
			book(chosen.Tag + ":A1")
			if slices.Max(booked) > slices.Min(booked)+1 {
				t.Fatalf("after section %s, the %d groups have %v tags", chosen.Section, groups, booked)
			}
		}
	}
}

// Users may have keys under these.
func TestTagsNeverChange(t *testing.T) {
	got := fmt.Sprint(chooseTags("gig42", []string{"floor", "balcony", "box", "pit"}, []string{"{gig42:floor.0}"}, 4))
	if want := "[{floor {gig42:floor.1} 3} {balcony {gig42:balcony.2} 1} {box {gig42:box.0} 0} {pit {gig42:pit.0} 1}]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
