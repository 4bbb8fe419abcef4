package kv

import (
	"cmp"

	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/room"
)

// An Overlay is a [View] of a State as it will be once it has applied some further entries. It holds what those
// change, and leaves the State as it is, so no read and no answer can show them. The State may meanwhile apply them.
//
// It follows the common cases exactly, and for the rest it does not guess: it becomes unsure, and is only an estimate until Reset.
// Where a write may be refused for lack of room it is unsure too, but it still follows: see [Overlay.Follows].
//
//  1. A key that the entries change is in the young layer, or else in the old one.
//  2. A layer is emptied only when the State has applied all of its entries.
type Overlay struct {
	state *State
	clocks
	rules   Rules
	version uint64
	writes  Digest
	index   uint64 // of the entry that was last begun
	applied uint64 // the State has applied at least so far
	unsure  bool
	lost    bool // it has given up

	young, old layer
	holds      pendingHolds
	rows       RowChanges
	refusals   pendingRefusals
	seats      seatCache
}

const (
	// A young layer with so many IDs, or bytes, becomes old when it can. Small layers stay in the cache.
	layerIDs   = 128
	layerBytes = 64 << 10

	maxCopied = 16 << 20 // bytes in a layer, beyond which an Overlay is unsure

	refusing = room.Outcomes | room.Reserve | room.Brief // the shortages in which writes are refused
)

// Reset makes o a view of s as it is.
func (o *Overlay) Reset(s *State) {
	o.young.empty()
	o.old.empty()
	o.holds.reset()
	o.rows, o.seats = RowChanges{}, seatCache{}
	o.state, o.clocks, o.version, o.writes, o.applied = s, s.clocks, s.keys.version, s.writes, 0
	o.lost = s.sealed || s.keys.salt == 0 || !s.keys.creations.kept
	o.unsure, o.refusals = o.lost, pendingRefusals{}
}

// Sure reports whether all that o has said since Reset is what the State will say.
func (o *Overlay) Sure() bool { return !o.unsure }

// Follows is Sure for a caller that asks Refuses about each write that MayRefuse, and logs all writes whole.
func (o *Overlay) Follows() bool { return !o.lost }

// GiveUp makes o only an estimate.
func (o *Overlay) GiveUp() { o.unsure, o.lost = true, true }

// Begin is [State.Begin].
func (o *Overlay) Begin(index uint64, at Stamp) {
	o.young.prefetch()
	o.old.prefetch()
	before := o.time
	o.advance(at)
	o.index, o.young.last = index, index
	o.rules = Rules{o.time, o.excess, o.stopwatch, o.level, at.Short, at.Full, at.MarksSums, true}
	o.unsure = o.unsure || at.Short.Has(refusing)
	o.refusals.closing = o.refusals.closing || o.closesADate(at.Short, before) || o.state.mergesDates(at.Short)
	if at.Level == 0 {
		o.GiveUp()
	}
}

// Applied must be told how far the State has come, whenever that has moved, before the next entry begins.
func (o *Overlay) Applied(index uint64) {
	o.applied = index
	o.holds.applied(index)
	o.rows.Absorbed(index)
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

// Admit reports whether a write under id will be executed at this point, rather than be answered by
// [State.Lookup]. If so, id has an outcome from now on.
func (o *Overlay) Admit(id outcome.ID) bool {
	if o.expired(id) || id.Time() < o.state.fence || o.Ahead(id) {
		return false
	}
	if _, _, known := o.state.outcomes.find(id); known {
		return false
	}
	h := hashOf(id[:], o.state.outcomes.seed)
	if o.old.hasID(id, h) {
		return false
	}
	o.unsure = o.unsure || o.state.MayRefuse(id)
	return o.young.addID(id, h)
}

// MayRefuse reports whether a write under id could be refused for lack of room.
func (o *Overlay) MayRefuse(id outcome.ID) bool {
	return o.rules.Short.Has(refusing) || o.state.MayRefuse(id) || o.refusals.shadow != nil && o.refusals.shadow.MayRefuse(id)
}

// Do is [State.Do]. It keeps the effect's value until the State has applied the entry.
func (o *Overlay) Do(e *effect.Effect) {
	if e.Kind.TakesVersion() {
		o.version++
	}
	var k Key
	switch e.Kind {
	case effect.TakeToken, effect.Publish, effect.ShardPublish:
		return
	case effect.WatchAbsent:
		o.young.watched += absentOverhead + len(e.Key)
		return
	case effect.Put, effect.Delete:
		if effect.IsRow(e.Key) {
			o.rows.Note(o.index, e, o.Get(e.Key))
		} else if effect.Reserved(e.Key) {
			o.noteHold(e)
		}
	case effect.Append, effect.SetDeadline, effect.Patch:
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
	o.seats.forget(e.Key, &o.state.keys)
	o.young.put(e.Key, hashOf(e.Key, o.state.outcomes.seed), k.After(*e, o.version), o.index)
}

var _ View = (*Overlay)(nil)

// pending returns the last change to key. Its index is 0 if the layers have none.
func (o *Overlay) pending(key []byte) pendingKey {
	h := hashOf(key, o.state.outcomes.seed)
	p := o.young.find(key, h)
	if p == nil {
		p = cmp.Or(o.old.find(key, h), &pendingKey{})
	}
	return *p
}

// Get implements [View].
func (o *Overlay) Get(key []byte) Key {
	p := o.pending(key)
	if p.index <= o.applied {
		return o.state.getAt(key, max(o.stopwatch, o.state.stopwatch))
	}
	if p.Deadline != 0 && p.Deadline <= o.stopwatch {
		return Key{}
	}
	return p.Key
}

// Version implements [View].
func (o *Overlay) Version() uint64 { return o.version }

// Rules implements [View].
func (o *Overlay) Rules() Rules { return o.rules }

// ReopenedVersion implements [View].
func (o *Overlay) ReopenedVersion() uint64 { return o.state.ReopenedVersion() }

// LastCreation implements [View]. It knows only what the State has applied, and gives up if the entries may change that.
func (o *Overlay) LastCreation(key []byte) (bucket int, version uint64) {
	bucket, version = o.state.LastCreation(key)
	if o.Follows() && (o.young.changesBucket(o.state, bucket, o.applied) || o.old.changesBucket(o.state, bucket, o.applied)) {
		o.GiveUp()
	}
	return bucket, version
}

// AbsentSince implements [View], like LastCreation.
func (o *Overlay) AbsentSince(key []byte) uint64 {
	if o.pending(key).index > o.applied || !o.state.keys.absent.outlasts(key, o.watchCut(o.rules.Short), o.young.watched+o.old.watched) {
		o.GiveUp()
	}
	return o.state.AbsentSince(key)
}

// LargeResponses implements [View], and gives up.
func (o *Overlay) LargeResponses() int {
	o.GiveUp()
	return 0
}
