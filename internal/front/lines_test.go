package front

import (
	"slices"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/lab/mark"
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

// behindFrozen returns how often a change wakes a waiter behind one of a tagged connection, whose write of so many bytes never ends.
func behindFrozen(t *testing.T, unsent int, changeFirst bool) (woken int) {
	s, frozen := newStation(), new(waiter)
	frozen.owner = new(sleeper)
	p := &Pipeline{env: &s.Shared, tagged: true, waiters: []*Call{{waiter: frozen}}}
	s.lines.join(&frozen.place, slices.Values([][]byte{[]byte("jobs")}), "pop")
	s.lines.park(&frozen.place, true)
	healthy := s.wait(false, "jobs")[0]
	s.lines.park(&frozen.place, false)
	change := func() {
		s.set("jobs", 1)
		s.poll()
	}
	if changeFirst {
		change()
	}
	if healthy.woken != 0 {
		t.Fatal("the first has not stood for the second")
	}
	p.Out.buf = new([]byte)
	p.Out.extend(make([]byte, unsent))
	p.TakeOutput()
	if !changeFirst {
		change()
	}
	return healthy.woken
}

func TestAWaiterWhoseRepliesPileUpLaterHoldsUpNoOther(t *testing.T) {
	for _, changeFirst := range []bool{false, true} {
		if woken := behindFrozen(t, 2*SmallRoom, changeFirst); woken != 1 {
			t.Errorf("the second was woken %d times; the change came first: %v", woken, changeFirst)
		}
	}
}

func TestAWaiterWhoseSmallReplyIsStuckHoldsUpNoOther(t *testing.T) {
	open := mark.OpenBug(t, "types-5", "not woken")
	if behindFrozen(t, 100, false) == 0 {
		open.Errorf("the second was not woken")
	}
}
