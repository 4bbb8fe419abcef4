package front

import (
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// A sleeper is a waiter that counts how often it is roused.
type sleeper struct {
	place
	woken int
}

func (w *sleeper) Finished(*request.Request) { w.woken++ }

// wait parks a waiter for each key. Only the first may stall, and only if that is asked for.
func (s *station) wait(firstMayStall bool, keys ...string) (all []*sleeper) {
	for i, key := range keys {
		w := new(sleeper)
		w.owner, all = w, append(all, w)
		s.lines.join(&w.place, slices.Values([][]byte{[]byte(key)}), "pop")
		s.lines.park(&w.place, firstMayStall && i == 0)
	}
	s.poll() // which rouses those that it is the first to cover
	for i, w := range all {
		w.woken, w.roused = 0, false
		s.lines.park(&w.place, firstMayStall && i == 0)
	}
	return all
}

func (s *station) set(key string, size int) {
	s.feed.Record(outcome.Position{Index: s.feed.Head().Index + 1}, effect.Put, []byte(key), kv.Key{Version: 1, Value: make([]byte, size)})
}

func TestAWaiterThatMayStallHoldsUpNoOther(t *testing.T) {
	s := newStation()
	w := s.wait(true, "jobs", "jobs", "jobs")
	s.set("jobs", 1)
	s.poll()
	if w[0].woken != 1 || w[1].woken != 1 || w[2].woken != 0 {
		t.Fatalf("a change has woken %d, %d and %d", w[0].woken, w[1].woken, w[2].woken)
	}
	s.lines.leave(&w[1].place)
	if w[2].woken != 1 {
		t.Error("the third was not woken when the second left")
	}
}

func TestLargeValuesOfAnotherTagDelayNoWaiter(t *testing.T) {
	s := newStation()
	w := s.wait(false, "{a}jobs", "{b}jobs")
	for range 8 {
		s.set("{c}bitmap", 64<<10)
	}
	s.set("{a}jobs", 1)
	s.poll()
	if w[0].woken != 1 || w[1].woken != 0 {
		t.Errorf("one page has woken %d and %d", w[0].woken, w[1].woken)
	}
}
