package eval

import (
	"bytes"
	"math"
	"slices"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/core/lua"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/syntax"
)

// A Tx is all that a command's function may touch: the keys, as its own effects so far have left them.
// It copies what it is given. A function need not think of the memory limit, of undoing, or of its reply's size.
type Tx struct {
	draft
	id    outcome.ID
	rules kv.Rules
	asOf  int64 // from which times to live count

	unlogged bool // it is a read that no other replica repeats

	words      [][]byte // of the calls under way
	copies     []byte   // of keys and values in effects
	holdName   []byte   // or a row's key, or the stem of seats
	encoded    []byte   // a head, or a row's value
	opened     []*Collection
	draws      uint64 // of random numbers
	fetched    command.Items
	scripts    lua.Budget
	scriptsRun uint64

	prefix syntax.Prefix // of all keys of the command, if that is to hide it

	returning *origins // of the part of a cart that is being released, or nil

	knownConsumer bool // the last consumer of a stream that a command has named was there already, and may pass the memory limit
	beyond        bool // a script was refused something that Redis might have done
}

func (t *Tx) begin(view kv.View, asOf int64) {
	t.reset(view)
	t.scripts.Reset()
	t.prefix, t.returning, t.scriptsRun = nil, nil, 0
	t.rules, t.knownConsumer = view.Rules(), false
	t.asOf, t.copies, t.draws = max(asOf, t.rules.Stopwatch), reuse(t.copies), 0
}

// Get returns a key, which may be absent. Its value must not be modified, and is good until the function returns.
func (t *Tx) Get(key []byte) kv.Key { return t.get(key) }

// Time returns the time by most voters' clocks, in Unix milliseconds. Unlike group time, it can fall.
func (t *Tx) Time() int64 { return t.rules.Time - t.rules.Excess }

// Stopwatch returns the clock of deadlines, in milliseconds.
func (t *Tx) Stopwatch() int64 { return t.rules.Stopwatch }

// Deadline returns the deadline that is ttl > 0 milliseconds from now, unless that overflows.
func (t *Tx) Deadline(ttl int64) (deadline int64, ok bool) {
	return t.rules.Stopwatch + ttl, ttl <= math.MaxInt64-max(t.rules.Time, t.rules.Stopwatch)
}

// Put gives key the type, value and deadline of k. A deadline that has come deletes it.
// It reports false, and does nothing, if the key or the value is too large.
func (t *Tx) Put(key []byte, k kv.Key) (ok bool) {
	switch {
	case len(key) > command.MaxKey || len(k.Value) > command.MaxValue:
		return false
	case t.due(k.Deadline):
		t.Delete(key)
	default:
		t.add(effect.Effect{Kind: effect.Put, Type: k.Type, Key: t.copy(key), Value: t.copy(k.Value), Deadline: k.Deadline})
	}
	return true
}

// SetDeadline changes when key expires, if it is present. 0 is never, and a deadline that has come deletes it.
func (t *Tx) SetDeadline(key []byte, deadline int64) (present bool) {
	if t.due(deadline) {
		return t.Delete(key)
	}
	return t.change(effect.Effect{Kind: effect.SetDeadline, Key: t.copy(key), Deadline: deadline})
}

// Delete removes key, if it is present.
func (t *Tx) Delete(key []byte) (present bool) {
	return t.change(effect.Effect{Kind: effect.Delete, Key: t.copy(key)})
}

// change adds e if its key is present.
func (t *Tx) change(e effect.Effect) (present bool) {
	k := t.get(e.Key)
	if k.Present() {
		t.add(e)
	}
	if k.Type == effect.Pool && e.Kind == effect.Delete {
		t.dropHolds(k)
	}
	if k.Type.IsCollection() {
		t.noteEnding(k, &e)
	}
	return k.Present()
}

func (t *Tx) due(deadline int64) bool { return deadline != 0 && deadline <= t.rules.Stopwatch }

func (t *Tx) copy(b []byte) []byte {
	if len(b) > command.MaxKey { // so that it can be freed by itself
		return slices.Clip(bytes.Clone(b))
	}
	if len(b) > cap(t.copies)-len(t.copies) { // earlier copies stay where they are
		t.copies = make([]byte, 0, max(len(b), min(2*cap(t.copies), maxReused), 512))
	}
	start := len(t.copies)
	t.copies = append(t.copies, b...)
	return t.copies[start:len(t.copies):len(t.copies)]
}

// items returns the answer to a compact query, or a first part of it that is over [command.MaxResponse].
func (t *Tx) items(q command.Query) command.Items {
	var next uint64
	if t.rules.KnowsCreations {
		next = t.version() + 1
	}
	t.fetched = reuse(t.fetched)
	i := 0
	for key := range q.Keys() {
		t.charge(keyWork)
		t.fetched = t.fetched.With(t.get(key).Item(t.asOf, next, q.WantsValue(i)))
		i++
		if len(t.fetched) > command.MaxResponse {
			break
		}
	}
	t.charge(keptWork * len(t.fetched))
	return t.fetched
}
