package finisher_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/internal/core/eval"
	"github.com/tallyhoe/verdict/internal/core/finisher"
	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/machine"
	"github.com/tallyhoe/verdict/internal/core/world"
	"github.com/tallyhoe/verdict/internal/model/cart"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/request"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

const epoch, groups = 1_700_000_000_000, 16

var list = cart.Lists[0]

// A shop is one list's finisher, and one state that stands for all groups.
type shop struct {
	w     *world.World
	f     *finisher.Finisher
	state *kv.State
	log   bytes.Buffer

	serial uint64
	names  int
	open   []*request.Request
	down   func(*request.Request) bool // it is not answered
	fails  func(*request.Request) bool
}

func newShop() *shop {
	never := func(*request.Request) bool { return false }
	s := &shop{w: new(world.World), state: kv.New(0, kv.Heap, 1), down: never, fails: never}
	s.w.Groups, s.w.ElectionTimeout, s.w.Log = groups, time.Second, slog.New(slog.NewTextHandler(&s.log, nil))
	s.f = finisher.New(s.w, list, new(eval.Evaluator), func(r *request.Request) { s.open = append(s.open, r) })
	s.state.Begin(1, 1, kv.Stamp{Time: epoch, Level: cluster.NewestLevel})
	s.run()
	return s
}

func (s *shop) write(w command.Write) outcome.Outcome {
	s.serial++
	s.state.Begin(1, 1+s.serial, kv.Stamp{Level: cluster.NewestLevel})
	o, _ := machine.Of(s.state).Write(outcome.NewID(epoch, 0, s.serial<<2), w, 0)
	return o
}

func (s *shop) do(line string) {
	args := bytes.Fields([]byte(line))
	for _, c := range append([]*syntax.Command{syntax.Cart}, syntax.Commands...) {
		if syntax.Is(args[0], c.Name) {
			w, _ := c.Write(nil, args)
			s.write(w)
		}
	}
}

// confirm begins a cart with a seat in each of the tags, and returns its name.
func (s *shop) confirm(tags ...string) (name string) {
	for name == "" || cart.ListOf(name) != list {
		s.names++
		name = fmt.Sprint("cart-", s.names)
	}
	line := "CART CONFIRM " + name
	for _, tag := range tags {
		s.do("SET " + tag + name + " " + name)
		line += " " + tag + name + " seat"
	}
	s.do(line)
	return name
}

// run lets half a second pass, in which all that can commit does.
func (s *shop) run() {
	s.w.Now.Running += time.Second / 2
	for moved := true; moved; {
		moved = s.f.Lead(1, s.state)
		open := s.open
		s.open = nil
		for _, r := range open {
			switch {
			case s.down(r):
				s.open = append(s.open, r)
				continue
			case s.fails(r):
				r.Outcome, r.Response = outcome.Outcome{Status: outcome.Committed, Result: value.Head{Kind: value.Error}}, []byte("ERR planted")
			default:
				r.Outcome = s.write(r.Write)
			}
			moved = true
			r.Owner.Finished(r)
		}
	}
}

func (s *shop) expect(t *testing.T, want cart.State, names ...string) {
	t.Helper()
	for _, name := range names {
		if got, _ := cart.CutRecord(string(s.state.Get([]byte(list.Record(name))).Value)); got != want {
			t.Fatalf("%s is %s, want %s", name, got, want)
		}
	}
}

func groupOf(tag string) cluster.GroupID { return cluster.GroupOf(cluster.Slot([]byte(tag)), groups) }

// season returns many tags. The first is in the list's group, and the last is not.
func season() (tags []string) {
	for i := 0; len(tags) < 81 || groupOf(tags[len(tags)-1]) == groupOf(string(list)); i++ {
		if tag := fmt.Sprintf("{season-2027:game-%d}", i); tags != nil || groupOf(tag) == groupOf(string(list)) {
			tags = append(tags, tag)
		}
	}
	return tags
}

func TestCartsThatWaitForAGroupHoldUpNoOther(t *testing.T) {
	s, tags := newShop(), season()
	dead := groupOf(tags[len(tags)-1])
	s.down = func(r *request.Request) bool { return r.Group == dead }
	var waiting []string
	for range 100 {
		waiting = append(waiting, s.confirm(tags...))
	}
	healthy := s.confirm(tags[0])
	s.run()
	s.expect(t, cart.Sold, healthy)
	s.expect(t, cart.Open, waiting...)

	s.down = func(*request.Request) bool { return false }
	s.run()
	s.expect(t, cart.Sold, waiting...)
}

func TestTheStepsUnderWayAreBounded(t *testing.T) {
	s, tags := newShop(), season()
	s.down = func(*request.Request) bool { return true }
	for range 100 {
		s.confirm(tags...)
	}
	s.run()
	size := 0
	for _, r := range s.open {
		size += len(r.Write)
	}
	if size == 0 || size > 16<<20 {
		t.Errorf("the steps have %d bytes", size)
	}
}

func TestAStrayScoreStopsNoCart(t *testing.T) {
	s := newShop()
	for i := range 300 {
		s.do(fmt.Sprint("ZADD ", list.Unfinished(), " 1e18 stray-", i))
	}
	s.run()
	first := s.confirm("{a}")
	s.run()
	s.expect(t, cart.Sold, first)

	for _, score := range []string{"1", "inf"} {
		name := s.confirm("{a}")
		s.do("ZADD " + list.Unfinished() + " " + score + " " + name)
		s.run()
		s.expect(t, cart.Sold, name)
	}
	if s.state.Get([]byte(list.Unfinished())).Present() {
		t.Error("the strays are still listed")
	}
}

func TestAStepThatFailsIsReportedAndHoldsUpNoOtherCart(t *testing.T) {
	s, tags, failures := newShop(), season(), 0
	s.fails = func(r *request.Request) bool {
		words := r.Write.Call().AppendWords(nil)
		fails := string(words[0]) == tags[0] && len(r.Write) > 1000
		if fails {
			failures++
		}
		return fails
	}
	var failing []string
	for range 100 {
		failing = append(failing, s.confirm(tags...))
	}
	other := s.confirm(tags[0])
	s.run()
	s.expect(t, cart.Sold, other)
	if log := s.log.String(); strings.Count(log, "\n") != 1 || !strings.Contains(log, "ERR planted") || !strings.Contains(log, failing[0]) {
		t.Errorf("the log has %q", log)
	}
	failures = 0
	s.run()
	if failures != 1 {
		t.Errorf("%d failed steps were sent again at once", failures)
	}

	s.fails = func(*request.Request) bool { return false }
	s.run()
	s.expect(t, cart.Sold, failing...)
}
