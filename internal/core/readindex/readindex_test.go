package readindex

import (
	"maps"
	"testing"
)

func released(q *Queue[string]) map[string]uint64 {
	got := map[string]uint64{}
	q.Release(func(name string, index uint64) bool { got[name] = index; return true })
	return got
}

func TestAReadDoesNotJoinARoundAlreadyBegun(t *testing.T) {
	var q Queue[string]
	q.Add("early", 0, 0)
	first, _ := q.Begin()
	q.Add("late", 0, 0)
	q.Confirm(first, 10)
	if got := released(&q); !maps.Equal(got, map[string]uint64{"early": 10}) {
		t.Fatalf("the first round released %v", got)
	}
	if _, ok := q.Begin(); !ok {
		t.Fatal("the late read got no round")
	}
	if _, ok := q.Begin(); ok {
		t.Fatal("a round began with nobody waiting for it")
	}
}

func TestALaterRoundMakesUpForALostOne(t *testing.T) {
	var q Queue[string]
	q.Add("read", 0, 0)
	q.Add("question", 15, 0)
	q.Begin()
	q.Retry()
	again, _ := q.Begin()
	q.Confirm(again, 12)
	if got := released(&q); !maps.Equal(got, map[string]uint64{"read": 12, "question": 15}) {
		t.Fatalf("released %v", got)
	}
}
