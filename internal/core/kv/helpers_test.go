package kv

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/value"
)

const (
	group = 7
	epoch = 1_800_000_000_000
)

// failer is what testing.T and rapid.T have in common.
type failer interface {
	Helper()
	Fatalf(format string, args ...any)
}

// strictMemory ruins the blocks that it takes back, so that a stale slice shows.
type strictMemory map[*byte]int

func (m strictMemory) Alloc(n int) []byte {
	block := make([]byte, n)
	m[&block[0]] = n
	return block
}

func (m strictMemory) Free(block []byte) {
	if m[&block[0]] != len(block) {
		panic("freed a block that was not allocated")
	}
	delete(m, &block[0])
	copy(block, bytes.Repeat([]byte{0xdb}, len(block)))
}

// A driver applies each write under a fresh ID.
type driver struct {
	*State
	index, serial uint64
	buf           []byte
	rules         cluster.Level // of the entries with transactions
}

func newDriver(mem Memory) *driver {
	d := &driver{State: New(group, mem, 1), rules: cluster.NewestLevel}
	d.begin(Stamp{Time: epoch})
	return d
}

func (d *driver) begin(at Stamp) {
	d.index++
	d.Begin(1, d.index, at)
}

func (d *driver) do(steps ...command.Step) value.Head {
	w := command.NewTxn(d.buf, command.ReplySum)
	for _, step := range steps {
		w = w.With(step)
	}
	d.buf = w
	return d.apply(w).Result
}

func (d *driver) apply(w command.Write) outcome.Outcome {
	d.serial++
	o, _ := d.Apply(outcome.NewID(d.Time(), 0, d.serial<<2), w, 0)
	return o
}

func set(key, value []byte, ttl int64) command.Step {
	return command.Step{Op: command.Set, Key: key, Value: value, N: ttl}
}

func del(key []byte) command.Step { return command.Step{Op: command.Delete, Key: key} }

func seat(i int) []byte { return fmt.Appendf(nil, "seat:%011d", i) }

func get(s *State, key []byte) command.Item {
	return slices.Collect(s.Read(nil, command.NewQuery(nil, command.Values).With(key), 0).All())[0]
}

func size(s *State) int {
	return int(slices.Collect(s.Read(nil, command.NewQuery(nil, command.Size), 0).All())[0].Size)
}

func scanPage(s *State, cursor uint64, count uint32) (keys []string, next uint64) {
	items := slices.Collect(s.Read(nil, command.NewScan(nil, cursor, count), 0).All())
	for _, item := range items[:len(items)-1] {
		keys = append(keys, string(item.Value))
	}
	return keys, items[len(items)-1].Size
}

func scanAll(s *State, count uint32) []string {
	all, cursor := scanPage(s, 0, count)
	for cursor != 0 {
		var keys []string
		keys, cursor = scanPage(s, cursor, count)
		all = append(all, keys...)
	}
	return all
}

func chunksOf(s *State, size int) (chunks [][]byte) {
	for p, last := s.Snapshot(), false; !last; {
		var chunk []byte
		chunk, last = p.Next(make([]byte, size))
		chunks = append(chunks, chunk)
	}
	return chunks
}

func load(mem Memory, chunks [][]byte) (*State, error) {
	l := NewLoader(group, mem, 2)
	for _, chunk := range chunks {
		_ = l.Load(chunk) // Finish repeats the error
	}
	return l.Finish()
}

func must(t failer, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

func equal[T comparable](t failer, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s: got %+v, want %+v", what, got, want)
	}
}

// Packages eval and machine import this one, so machine_test.go connects them to these tests.
var (
	WriteTo  func(*State, outcome.ID, command.Write, uint16) (outcome.Outcome, bool)
	RejectIn func(*State, outcome.ID, command.Write, outcome.Reason) outcome.Outcome
	HoldsIn  func(*State, command.Write) bool
	ExpectIn func(*State, command.Write)
)

func (s *State) Apply(id outcome.ID, w command.Write, offset uint16) (outcome.Outcome, bool) {
	return WriteTo(s, id, w, offset)
}

func (s *State) Reject(id outcome.ID, w command.Write, why outcome.Reason) outcome.Outcome {
	return RejectIn(s, id, w, why)
}

func (s *State) ExpectWrite(w command.Write) { ExpectIn(s, w) }

// level10 is the first whose entries are not [cluster.Level.Old].
const level10 cluster.Level = 10
