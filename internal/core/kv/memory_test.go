package kv

import (
	"math/rand/v2"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

func withinBudget(t *testing.T, s *State, data, outcomes int) {
	t.Helper()
	budget := int64(data*14/10 + outcomes*48)
	t.Logf("%d bytes of data and %d outcomes take %d bytes, of a budget of %d", data, outcomes, s.Stats().Reserved, budget)
	if s.Stats().Reserved > budget {
		t.Fatal("over budget")
	}
}

func TestMemoryFollowsShiftingSizes(t *testing.T) {
	const keys = 20_000
	d, random := newDriver(Heap), rand.New(rand.NewPCG(1, 2))
	sizes, value := make([]int, keys), make([]byte, 5000)
	for _, size := range []int{384, 250, 473, 4100, 300} {
		// A few keys stay behind, as they would in every page of a heap that cannot move them.
		for _, i := range random.Perm(keys)[:keys*97/100] {
			d.do(set(seat(i), value[:size], 1e9))
			sizes[i] = len(seat(i)) + size
		}
		d.begin(Stamp{Time: d.Time() + 2000, Floor: d.Time() + 2000})
		for d.Tidy() {
		}
		data := 0
		for _, size := range sizes {
			data += size
		}
		withinBudget(t, d.State, data, 0)
	}
	d.begin(Stamp{Time: d.Time() + 2e9})
	equal(t, "Size during a wave of expiries", size(d.State), 0)
	equal(t, "one Tidy stops early", d.Tidy() && d.Stats().Keys == keys-tidySteps, true)
	for d.Tidy() {
	}
	equal(t, "little is left", d.Stats().Reserved < 16<<10, true)
}

func TestMemoryIsFlatWithoutTidy(t *testing.T) {
	const perSecond, retention, lifetime = 5000, 30, 5
	d, value := newDriver(Heap), make([]byte, 384)
	for i := range 2 * retention * perSecond {
		now := int64(epoch + i*1000/perSecond)
		d.begin(Stamp{Time: now, Floor: now - retention*1000})
		d.do(set(seat(i), value, lifetime*1000))
	}
	withinBudget(t, d.State, lifetime*perSecond*400, retention*perSecond)
}

func TestOutcomesFitIn48Bytes(t *testing.T) {
	const outcomes = 300_000
	for name, spread := range map[string]int{"in one millisecond": 1, "over a minute": 60_000} {
		t.Run(name, func(t *testing.T) {
			d, w := newDriver(Heap), command.NewTxn(nil, command.ReplyOK)
			id := func(i int) outcome.ID { return outcome.NewID(int64(epoch+i%spread), 0, uint64(i)<<2) }
			for i := range outcomes {
				d.Begin(1<<45, 1<<47+uint64(i), Stamp{})
				d.Apply(id(i), w, 0)
			}
			withinBudget(t, d.State, 0, outcomes)
			s, err := load(Heap, chunksOf(d.State, ChunkSize))
			must(t, err)
			withinBudget(t, s, 0, outcomes)
			for i := range outcomes {
				o, _ := s.Lookup(id(i), w.Hash())
				equal(t, "position", o.Position, outcome.Position{Group: group, Term: 1 << 45, Index: 1<<47 + uint64(i)})
			}
		})
	}
}

func TestNoAllocationForEachOperation(t *testing.T) {
	d, key, counter := newDriver(Heap), seat(0), seat(1)
	value, items := make([]byte, 384), make(command.Items, 1000)
	q := command.NewQuery(nil, command.Values).With(key)
	for i := range 100 {
		d.do(set(seat(i+2), value, 1000))
	}
	equal(t, "allocations", testing.AllocsPerRun(1000, func() {
		d.do(command.Step{Op: command.IfAbsent, Key: key}, set(key, value, 1000))
		d.do(command.Step{Op: command.Add, Key: counter, N: 1000})
		d.Read(items[:0], q, d.NextExpiry())
		d.do(del(key))
	}), 0)
}
