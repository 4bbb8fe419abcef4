package eval

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/effect"
)

// A plainPart is a sorted slice of what one part of a ranked collection must hold.
type plainPart []Member

func compareMembers(a, b Member) int {
	return cmp.Or(cmp.Compare(a.Order, b.Order), bytes.Compare(a.Name, b.Name))
}

func sameMember(a, b Member) bool {
	return compareMembers(a, b) == 0 && bytes.Equal(a.Payload, b.Payload)
}

func (p plainPart) find(name []byte) int {
	return slices.IndexFunc(p, func(m Member) bool { return bytes.Equal(m.Name, name) })
}

type partName struct {
	key    string
	number int
}

// A rankedWorld changes ranked collections through an overlay, whose state lags, and in a plain model.
type rankedWorld struct {
	*testing.T
	*rand.Rand
	names, orders int // how many there are of each

	state   *kv.State
	overlay kv.Overlay
	pending []effect.List // the entries that the state lacks
	index   uint64
	tx      Tx
	model   map[partName]plainPart
}

func stampAt(index uint64) kv.Stamp {
	return kv.Stamp{Time: 1_800_000_000_000 + int64(index), Level: cluster.NewestLevel}
}

func (w *rankedWorld) member() Member {
	n := w.IntN(w.names)
	name := fmt.Sprint("m", n)
	if n%50 == 3 {
		name = strings.Repeat("long", 64+n%400) + name
	}
	return Member{Name: []byte(name), Order: uint64(w.IntN(w.orders)) << 50, Payload: bytes.Repeat([]byte{byte(n)}, w.IntN(30))}
}

// command changes one part and reads it, and now and then is undone. Key "s" has Meta and three parts, as a stream would.
func (w *rankedWorld) command() {
	t, name := &w.tx, partName{key: []string{"a", "a", "b", "s"}[w.IntN(4)]}
	before := len(t.effects)
	c, _ := t.Open([]byte(name.key), effect.SortedSet)
	if name.key == "s" {
		name.number = w.IntN(3)
		c.SetMeta([]byte("meta"))
	}
	ms, p := c.Part(name.number), slices.Clone(w.model[name])
	for range 1 + w.IntN(1+w.names/100) {
		p = w.change(ms, p)
	}
	w.read(ms, p)
	t.closeAll()
	if w.IntN(10) == 0 {
		t.undo(before)
	} else {
		w.model[name] = p
	}
}

func (w *rankedWorld) change(ms Members, p plainPart) plainPart {
	m, n := w.member(), w.IntN(20*w.names)
	if n%10 == 0 && len(p) > 0 { // a pop
		m = p[w.IntN(2)*(len(p)-1)]
	}
	at := p.find(m.Name)
	if got, ok := ms.Get(m.Name); ok != (at >= 0) || ok && !sameMember(got, p[at]) {
		w.Fatalf("Get(%.20q) gave %v, %t", m.Name, got, ok)
	}
	switch {
	case n == 1:
		ms.RemoveRange(0, len(p))
		return nil
	case n%100 == 2:
		from := w.IntN(len(p) + 1)
		to := min(from+w.IntN(30), len(p))
		ms.RemoveRange(from, to)
		return slices.Delete(p, from, to)
	case n%5 == 0:
		if ms.Remove(m.Name) != (at >= 0) {
			w.Fatalf("Remove(%.20q) is wrong about it", m.Name)
		}
	case ms.Put(m) != (at < 0):
		w.Fatalf("Put(%.20q) is wrong about it", m.Name)
	}
	if at >= 0 {
		p = slices.Delete(p, at, at+1)
	}
	if n%5 != 0 {
		at, _ = slices.BinarySearchFunc(p, m, compareMembers)
		p = slices.Insert(p, at, m)
	}
	return p
}

func (w *rankedWorld) read(ms Members, p plainPart) {
	probe := w.member()
	rank, _ := slices.BinarySearchFunc(p, probe, compareMembers)
	if ms.Len() != len(p) || ms.Rank(probe.Order, probe.Name) != rank {
		w.Fatalf("the length is %d and a rank %d, want %d and %d", ms.Len(), ms.Rank(probe.Order, probe.Name), len(p), rank)
	}
	from := []int{0, w.IntN(len(p) + 1), max(len(p)-2, 0)}[w.IntN(3)]
	to := min(from+w.IntN(200), len(p))
	backward := slices.Collect(ms.Backward(from, to))
	slices.Reverse(backward)
	if !slices.EqualFunc(slices.Collect(ms.Range(from, to)), p[from:to], sameMember) || !slices.EqualFunc(backward, p[from:to], sameMember) {
		w.Fatalf("the members from %d to %d of %d differ", from, to, len(p))
	}
	if from < len(p) && !sameMember(ms.At(from), p[from]) {
		w.Fatalf("the member at %d differs", from)
	}
}

func (w *rankedWorld) entry() {
	w.index++
	w.overlay.Begin(w.index, stampAt(w.index))
	var all effect.List
	for range w.IntN(3) {
		w.tx.begin(&w.overlay, 0)
		for range 1 + w.IntN(4) {
			w.command()
		}
		for _, e := range w.tx.effects {
			e.Key, e.Value = bytes.Clone(e.Key), bytes.Clone(e.Value)
			w.overlay.Do(&e)
			all = append(all, e)
		}
	}
	w.pending = append(w.pending, all)
}

func (w *rankedWorld) applyAllBut(behind int) {
	for ; len(w.pending) > behind; w.pending = w.pending[1:] {
		index := w.index - uint64(len(w.pending)) + 1
		w.state.Begin(1, index, stampAt(index))
		for _, e := range w.pending[0] {
			w.state.Do(&e)
		}
		w.overlay.Applied(index)
	}
}

// expect compares all of s with the model.
func (w *rankedWorld) expect(what string, s *kv.State) {
	for name, p := range w.model {
		w.tx.begin(s, 0)
		c, _ := w.tx.Open([]byte(name.key), effect.SortedSet)
		ms := c.Part(name.number)
		if !slices.EqualFunc(slices.Collect(ms.Range(0, ms.Len())), p, sameMember) {
			w.Fatalf("in %s, %v has %d members, which are not the model's %d", what, name, ms.Len(), len(p))
		}
		w.tx.closeAll()
	}
}

func TestMembersHaveTheOrderAndRanksOfAPlainModel(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := &rankedWorld{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), state: kv.New(0, kv.Heap, 1), model: map[partName]plainPart{}}
			w.names, w.orders = []int{12, 200, 1500, 9000}[seed%4], []int{1, 9, 9999}[seed%3]
			w.state.Salt([16]byte{1})
			w.state.Begin(1, 0, stampAt(0))
			w.overlay.Reset(w.state)
			for range 300 {
				w.entry()
				w.applyAllBut([]int{0, 3, 20, 20, 20, 20, 20, 20}[w.IntN(8)])
			}
			w.applyAllBut(0)
			w.expect("the state", w.state)

			loader := kv.NewLoader(0, kv.Heap, 2)
			for snapshot, last := w.state.Snapshot(), false; !last; {
				var chunk []byte
				chunk, last = snapshot.Next(make([]byte, 0, 64<<10))
				loader.Load(chunk)
			}
			loaded, err := loader.Finish()
			if err != nil {
				t.Fatal(err)
			}
			w.expect("a loaded snapshot", loaded)

			regrouped := kv.NewRegrouped(0, kv.Heap, 3, loaded.Time())
			regrouped.Inherit(loaded.Issued())
			loaded.Distribute(func(int) *kv.State { return regrouped })
			w.expect("another group", regrouped)

			w.index++
			w.overlay.Begin(w.index, stampAt(w.index))
			w.tx.begin(&w.overlay, 0)
			for name := range maps.Keys(w.model) {
				w.tx.Delete([]byte(name.key))
			}
			for w.pending = append(w.pending, w.tx.effects); len(w.pending) > 0 || w.state.NextExpiry() != 0; {
				w.applyAllBut(0)
				w.state.Begin(1, w.index, stampAt(w.index))
			}
			if left := w.state.Use().Keys; left != 0 {
				t.Errorf("%d bytes are left of deleted collections", left)
			}
		})
	}
}
