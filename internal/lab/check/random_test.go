package check

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"strconv"
	"testing"

	"github.com/tallyhoe/verdict/internal/lab/history"
)

// A store is a correct server: one map, and an exact clock.
type store struct {
	*rand.Rand
	keys    map[string]entry
	now     int64
	version int64
}

type entry struct {
	value             string
	deadline, version int64
}

func (s *store) get(key string) (entry, bool) {
	e, ok := s.keys[key]
	if !ok || e.deadline != 0 && e.deadline <= s.now {
		return entry{}, false
	}
	return e, true
}

// putIf writes the keys if the condition holds, and returns the result.
func (s *store) putIf(cond bool, value string, deadline int64, keys ...string) []history.Item {
	for _, key := range keys {
		if s.version++; cond {
			s.keys[key] = entry{value, deadline, s.version}
		}
	}
	return []history.Item{history.Won(cond)}
}

func (s *store) item(key string) history.Item {
	if e, ok := s.get(key); ok {
		return history.Bulk([]byte(e.value))
	}
	return history.Nil()
}

// command runs a random command on two keys.
func (s *store) command(k, j string) (args []string, result []history.Item) {
	e, present := s.get(k)
	_, other := s.get(j)
	v, soon := strconv.Itoa(s.IntN(1000)), s.now+300e6
	switch s.IntN(16) {
	case 0, 1:
		return []string{"SET", k, v, "NX", "PX", "300"}, s.putIf(!present, v, soon, k)
	case 2:
		return []string{"MSETEX", "2", k, v, j, v, "NX", "PX", "300"}, s.putIf(!present && !other, v, soon, k, j)
	case 3:
		return []string{"SET", k, v, "KEEPTTL"}, s.putIf(true, v, e.deadline, k)
	case 4:
		return []string{"PEXPIRE", k, "300"}, s.putIf(present, e.value, soon, k)
	case 5:
		version := max(s.keys[k].version-s.Int64N(2), 1)
		return []string{"TXN", "IF", k, "VERSION", fmt.Sprint(version), "THEN", "SET", j, v, "PX", "300"},
			s.putIf(e.version == version, v, soon, j)
	case 6:
		n, _ := strconv.ParseInt(e.value, 10, 64)
		s.putIf(true, fmt.Sprint(n+1), e.deadline, k)
		return []string{"INCR", k}, []history.Item{history.Int(n + 1)}
	case 7:
		old := s.keys[k].value
		return []string{"DELIFEQ", k, old}, s.putIf(present, "", 1, k)
	case 8:
		return []string{"EXISTS", k, j}, []history.Item{history.Int(history.Won(present).Int + history.Won(other).Int)}
	case 9, 10:
		if result = []history.Item{s.item(k)}; e.deadline != 0 {
			result = append(result, history.Int(e.version), history.Int((e.deadline-s.now)/1e6))
		} else if present {
			result = append(result, history.Int(e.version), history.Int(-1))
		}
		return []string{"GETV", k}, result
	}
	return []string{"MGET", k, j}, []history.Item{s.item(k), s.item(j)}
}

// sound returns a history of a store, in which about six ops overlap in each
// slot. Odd slots have some plain writes, and a few that were never answered.
func sound(seed uint64, n, slots, keys int) *history.History {
	s := &store{Rand: rand.New(rand.NewPCG(seed, 0)), keys: map[string]entry{}, now: ms(0)}
	h := &history.History{}
	for i := range n {
		s.now += 20e6 / int64(slots)
		slot, k := s.IntN(slots), s.IntN(keys)
		op := history.Op{Call: s.now - s.Int64N(120e6), Return: s.now + s.Int64N(120e6), Answer: history.Served}
		op.Args, op.Result = s.command(fmt.Sprintf("{%d}%d", slot, k), fmt.Sprintf("{%d}%d", slot, (k+1)%keys))
		switch {
		case op.IsRead():
		case slot%2 == 1 && s.IntN(300) == 0:
			op.Answer, op.Result = history.NoAnswer, nil
		case slot%2 == 1 && s.IntN(2) == 0:
			op.Answer = history.Committed
		default:
			op.Form, op.ID, op.Answer = history.Library, named(fmt.Sprint(i)), history.Committed
			op.Position = history.Position{Term: 1, Index: uint64(i + 1)}
		}
		h.Ops = append(h.Ops, op)
	}
	return h
}

func TestSoundHistoriesPass(t *testing.T) {
	for seed := range uint64(20) {
		h := sound(seed, 4000, 2, 2+int(seed))
		r := Run(h, Options{Expect: []Check{Linearizable, Porcupine, OneOwner, AllOrNone, Versions, Expiry}})
		if r.Err() != nil {
			t.Fatalf("seed %d:\n%v", seed, r)
		}
	}
}

func TestOneWrongReadInALongHistory(t *testing.T) {
	h := sound(1, 3000, 1, 3)
	for i := 2000; ; i++ {
		if op := &h.Ops[i]; op.Args[0] == "MGET" {
			op.Result[0] = history.Bulk([]byte("never written"))
			break
		}
	}
	caught(t, h, Linearizable, Porcupine)
}

// Two writes race, and only a read many stretches later tells which came last.
func TestSearchGoesBackForAnEarlyChoice(t *testing.T) {
	text := "0-1 | MSET {s}k a {s}j 0 | 1\n0-1 | MSET {s}k b {s}j 0 | 1\n"
	for i := 1; i < 5*stretch; i++ {
		text += fmt.Sprintf("%d-%d | INCR {s}j | %d\n", 2*i, 2*i+1, i)
	}
	passes(t, script(t, text+"9000-9001 | GET {s}k | 'a"))
	passes(t, script(t, text+"9000-9001 | GET {s}k | 'b"))
	caught(t, script(t, text+"9000-9001 | GET {s}k | 'c"), Porcupine)
}

func TestPartsGiveTheSameReport(t *testing.T) {
	h := sound(1, 10_000, 20, 4)
	path := filepath.Join(t.TempDir(), "history")
	if err := h.Save(path); err != nil {
		t.Fatal(err)
	}
	got, err := inParts([]string{path}, 7, Options{}.withDefaults())
	if err != nil {
		t.Fatal(err)
	}
	if want := Run(h, Options{}); !reflect.DeepEqual(got, want) {
		t.Errorf("in parts:\n%v\nin memory:\n%v", got, want)
	}
}

func BenchmarkRun(b *testing.B) {
	h := sound(1, 100_000, 1, 8)
	for name, o := range map[string]Options{"witness": {Budget: 1}, "both": {}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				Run(h, o)
			}
			b.ReportMetric(float64(b.N*len(h.Ops))/b.Elapsed().Seconds(), "ops/s")
		})
	}
}
