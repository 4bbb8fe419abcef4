package kv

import (
	"slices"
	"unsafe"

	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/room"
)

// An Overlay is a [View] of a State as it will be once it has applied some further entries. It holds what those
// change, and leaves the State as it is, so no read and no answer can show them. The State may meanwhile apply them.
//
// It follows the common cases exactly, and for the rest it does not guess: it becomes unsure, and is only an estimate until Reset.
//
//  1. A key that the entries change is in the young layer, or else in the old one.
//  2. A layer is emptied only when the State has applied all of its entries.
type Overlay struct {
	state *State
	clocks
	rules   Rules
	version uint64
	index   uint64 // of the entry that was last begun
	applied uint64 // the State has applied at least so far
	unsure  bool

	young, old layer
	holds      pendingHolds
}

// A layer holds the keys and the request IDs of consecutive entries.
type layer struct {
	keys   map[string]pendingKey
	ids    map[outcome.ID]struct{}
	names  []byte // the memory of the keys' strings
	last   uint64 // index
	bytes  int    // of the values
	copied int    // of those that it has taken from the State
}

type pendingKey struct {
	Key
	index uint64 // of the entry that leaves it so; once that is applied, the value's memory may be gone
}

const (
	// A young layer with so many IDs, or bytes, becomes old when it can. Small layers stay in the cache.
	layerIDs   = 128
	layerBytes = 64 << 10

	maxReusedIDs = 16 * layerIDs // larger tables are dropped, since clearing one costs its whole size
	maxCopied    = 16 << 20      // bytes in a layer, beyond which an Overlay is unsure
)

// Reset makes o a view of s as it is.
func (o *Overlay) Reset(s *State) {
	o.young.empty()
	o.old.empty()
	o.holds.reset()
	o.state, o.clocks, o.version, o.applied = s, s.clocks, s.keys.version, 0
	o.unsure = s.sealed || s.keys.salt == 0 || !s.keys.creations.kept
}

// Sure reports whether all that o has said since Reset is what the State will say.
func (o *Overlay) Sure() bool { return !o.unsure }

// GiveUp makes o unsure.
func (o *Overlay) GiveUp() { o.unsure = true }

// Begin is [State.Begin].
func (o *Overlay) Begin(index uint64, at Stamp) {
	o.advance(at)
	o.index, o.young.last = index, index
	o.rules = Rules{o.time, o.stopwatch, at.Level, at.Short, at.Full, at.MarksSums, true}
	if at.Level == 0 || at.Short.Has(room.Outcomes|room.Reserve|room.Brief) { // which raises thresholds
		o.GiveUp()
	}
}

// Applied must be told how far the State has come, whenever that has moved, before the next entry begins.
func (o *Overlay) Applied(index uint64) {
	o.applied = index
	o.holds.applied(index)
	for range 2 {
		if o.old.last > o.applied {
			return
		}
		if o.old.last != 0 {
			o.old.empty() // so that looking in it costs nothing
		}
		if len(o.young.ids) < layerIDs && o.young.bytes < layerBytes {
			return
		}
		o.young, o.old = o.old, o.young
	}
}

func (l *layer) empty() {
	if l.keys == nil || max(len(l.ids), len(l.keys)) > maxReusedIDs {
		*l = layer{keys: map[string]pendingKey{}, ids: map[outcome.ID]struct{}{}}
	}
	clear(l.keys)
	clear(l.ids)
	l.names, l.last, l.bytes, l.copied = l.names[:0], 0, 0, 0
}

// Admit reports whether a write under id will be executed at this point, rather than be answered by
// [State.Lookup]. If so, id has an outcome from now on.
func (o *Overlay) Admit(id outcome.ID) bool {
	if o.expired(id) || id.Time() < o.state.fence || id.AheadOf(o.time) {
		return false
	}
	if _, _, known := o.state.outcomes.find(id); known {
		return false
	}
	if _, known := o.old.ids[id]; known {
		return false
	}
	if o.state.MayRefuse(id) {
		o.GiveUp()
	}
	before := len(o.young.ids)
	o.young.ids[id] = struct{}{}
	return len(o.young.ids) > before
}

// Do is [State.Do]. It keeps the effect's value until the State has applied the entry.
func (o *Overlay) Do(e *effect.Effect) {
	if e.Kind.TakesVersion() {
		o.version++
	}
	var k Key
	switch e.Kind {
	case effect.TakeToken, effect.WatchAbsent: // see AbsentSince
		return
	case effect.Put, effect.Delete:
		if effect.Reserved(e.Key) {
			o.noteHold(e)
		}
	case effect.Append, effect.SetDeadline:
		k = o.Get(e.Key)
		o.young.copied += len(k.Value)
		if o.young.copied > maxCopied {
			o.GiveUp()
			return
		}
		k.Value = append(make([]byte, 0, len(k.Value)+len(e.Value)), k.Value...) // the State may move its own
	default:
		o.GiveUp()
		return
	}
	k = k.After(*e, o.version)
	l := &o.young
	l.names = append(l.names, e.Key...)
	name := l.names[len(l.names)-len(e.Key):]
	l.keys[unsafe.String(unsafe.SliceData(name), len(name))] = pendingKey{k, o.index}
	l.bytes += len(name) + len(k.Value)
}

var _ View = (*Overlay)(nil)

// Get implements [View].
func (o *Overlay) Get(key []byte) Key {
	p, pending := o.young.keys[string(key)]
	if !pending {
		p = o.old.keys[string(key)]
	}
	if p.index <= o.applied {
		return o.state.getAt(key, max(o.stopwatch, o.state.stopwatch))
	}
	if p.Deadline != 0 && p.Deadline <= o.stopwatch {
		return Key{}
	}
	p.Value = slices.Clip(p.Value)
	return p.Key
}

// Version implements [View].
func (o *Overlay) Version() uint64 { return o.version }

// Rules implements [View].
func (o *Overlay) Rules() Rules { return o.rules }

// ReopenedVersion implements [View].
func (o *Overlay) ReopenedVersion() uint64 { return o.state.ReopenedVersion() }

// LastCreation implements [View], and gives up.
func (o *Overlay) LastCreation([]byte) (bucket int, version uint64) {
	o.GiveUp()
	return 0, 0
}

// AbsentSince implements [View], and gives up.
func (o *Overlay) AbsentSince([]byte) uint64 {
	o.GiveUp()
	return 0
}

// LargeResponses implements [View], and gives up.
func (o *Overlay) LargeResponses() int {
	o.GiveUp()
	return 0
}
