package eval

import (
	"bytes"
	"slices"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/effect"
)

// A draft is a view under a list of effects. Most writes never read what they have
// written, so the state that an effect leaves is worked out only when a key is next read.
//
//  1. states[i] is what effects[i] has left. A later Patch changes its value in place, until that is undone.
//  2. If there is an index, it gives the last of the states for each key.
type draft struct {
	view    kv.View
	effects effect.List
	taken   uint64 // versions, by the effects

	meter
	abridged bool // a value has been dropped from the effects
	grew     bool // by such a value

	heldChanges []heldChange     // in the order of the effects
	heldByPool  map[uint64]int64 // their sums

	states []state
	index  map[string]int

	// The first so many states have been searched for keys that they create. Their buckets have the latest such version.
	searched  int
	creations map[int]uint64
	created   []creation

	// The key that was last read from the view. A write mostly tests the key that it changes.
	read    bool
	readKey []byte
	readAs  kv.Key

	// The changes of the effects, each tagged with its place among them. They come last, since a write of strings never touches them.
	rows kv.RowChanges
}

type state struct {
	kv.Key
	previous int    // the state of the same key before, or -1
	taken    uint64 // versions, by the effects up to this one
	owned    bool   // the value is a copy that nothing else points into
	replaced []byte // by a Patch, in such a copy
}

// A creation is a state that has created its key, and the version that its bucket had before.
type creation struct {
	state, bucket int
	before        uint64
}

// maxUnindexed is how many states are searched one by one.
const maxUnindexed = 16

// maxReusedEffects bounds the lists that a draft keeps between commands.
const maxReusedEffects = 1 << 10

func (d *draft) reset(view kv.View) {
	if d.changes > 0 {
		d.rows.Undo(0)
	}
	clear(d.states)
	d.states, d.index, d.searched, d.creations, d.created = d.states[:0], nil, 0, nil, nil
	if cap(d.effects) > maxReusedEffects {
		d.effects, d.states, d.heldChanges, d.heldByPool, d.rows = nil, nil, nil, nil, kv.RowChanges{}
	}
	d.view, d.effects, d.taken, d.read = view, d.effects[:0], 0, false
	d.heldChanges, d.meter, d.abridged, d.grew = d.heldChanges[:0], meter{}, false, false
	clear(d.heldByPool)
}

func (d *draft) add(e effect.Effect) {
	size := len(e.Value)
	if e.Kind.KeepsValue() {
		d.catchUp()
		last := d.find(e.Key)
		had := len(d.stateAt(last, e.Key).Value)
		if e.Kind != effect.SetDeadline && !d.owns(last) {
			d.charge(keptWork * had)
		}
		zeros := max(int(e.Offset)-had, 0)
		d.charge(keptWork * zeros)
		size += had + zeros
	}
	d.charge(WorkOf(&e, size))
	d.effects = append(d.effects, e)
	if e.Kind.TakesVersion() {
		d.taken++
	}
}

func (d *draft) owns(state int) bool { return state >= 0 && d.states[state].owned }

// version returns the latest that has been taken.
func (d *draft) version() uint64 { return d.view.Version() + d.taken }

// undo drops all but the first n effects.
func (d *draft) undo(n int) {
	for i, e := range slices.Backward(d.effects[n:]) {
		if e.Kind.TakesVersion() {
			d.taken--
		}
		if n+i >= len(d.states) {
			continue
		}
		s := &d.states[n+i]
		if d.index != nil && e.Kind.ChangesKey() {
			d.index[string(e.Key)] = s.previous
		}
		if len(s.replaced) > 0 {
			copy(d.states[s.previous].Value[e.Offset:], s.replaced)
		}
		*s = state{}
	}
	d.rows.Undo(uint64(n))
	clear(d.effects[n:])
	d.effects, d.states = d.effects[:n], d.states[:min(n, len(d.states))]
	for last := len(d.heldChanges) - 1; last >= 0 && d.heldChanges[last].effects > n; last-- {
		d.heldByPool[d.heldChanges[last].pool] -= d.heldChanges[last].units
		d.heldChanges = d.heldChanges[:last]
	}
	d.searched = min(d.searched, n)
	for last := len(d.created) - 1; last >= 0 && d.created[last].state >= n; last-- {
		d.creations[d.created[last].bucket] = d.created[last].before
		d.created = d.created[:last]
	}
}

func (d *draft) get(key []byte) kv.Key {
	if len(d.effects) == 0 {
		return d.original(key)
	}
	d.catchUp()
	k := d.stateAt(d.find(key), key)
	k.Value = slices.Clip(k.Value)
	return k
}

// rank is [kv.Order.Rank] under the effects.
func (d *draft) rank(p effect.Position) int { return d.rows.Rank(d.view, p) }

// appendRows is [kv.Order.Rows] under the effects.
func (d *draft) appendRows(dst []kv.Row, rank, most int) []kv.Row {
	start := len(dst)
	dst = d.rows.Rows(d.view, dst, rank, most)
	d.catchUp()
	for i := start; i < len(dst) && len(d.effects) > 0; i++ {
		if last := d.find(dst[i].Key); last >= 0 {
			dst[i].Value = d.states[last].Value
		}
	}
	return dst
}

// original returns key as it is in the view.
func (d *draft) original(key []byte) kv.Key {
	if !d.read || !bytes.Equal(key, d.readKey) {
		d.read, d.readKey, d.readAs = true, append(d.readKey[:0], key...), d.view.Get(key)
	}
	return d.readAs
}

func (d *draft) stateAt(i int, key []byte) kv.Key {
	if i < 0 {
		return d.original(key)
	}
	return d.states[i].Key
}

// find returns the last of key's states, or -1.
func (d *draft) find(key []byte) int {
	if d.index != nil {
		if i, ok := d.index[string(key)]; ok {
			return i
		}
		return -1
	}
	for i, e := range slices.Backward(d.effects[:len(d.states)]) {
		if e.Kind.ChangesKey() && bytes.Equal(e.Key, key) {
			return i
		}
	}
	return -1
}

// catchUp gives every effect its state.
func (d *draft) catchUp() {
	for i := len(d.states); i < len(d.effects); i++ {
		if i == maxUnindexed && d.index == nil {
			d.index = map[string]int{}
			for earlier := range i {
				d.indexState(earlier)
			}
		}
		e := d.effects[i]
		s := state{previous: d.find(e.Key)}
		if i > 0 {
			s.taken = d.states[i-1].taken
		}
		if e.Kind.TakesVersion() {
			s.taken++
		}
		if e.Kind.KeepsValue() {
			s.Key, s.owned = d.stateAt(s.previous, e.Key), d.owns(s.previous)
		}
		if e.Kind == effect.Patch && s.owned {
			rest := s.Value[min(int(e.Offset), len(s.Value)):]
			s.replaced = bytes.Clone(rest[:min(len(e.Value), len(rest))])
		} else if !s.owned && (e.Kind == effect.Patch || e.Kind == effect.Append) {
			s.Value, s.owned = append(make([]byte, 0, len(s.Value)+len(e.Value)), s.Value...), true
		}
		s.Key = s.After(e, d.view.Version()+s.taken)
		d.states = append(d.states, s)
		d.indexState(i)
	}
}

func (d *draft) indexState(i int) {
	if e := &d.effects[i]; d.index != nil && e.Kind.ChangesKey() {
		d.index[string(e.Key)] = i
	}
}

// lastCreation is the version of [kv.View.LastCreation], under the effects.
func (d *draft) lastCreation(key []byte) uint64 {
	d.catchUp()
	for ; d.searched < len(d.states); d.searched++ {
		e, s := d.effects[d.searched], d.states[d.searched]
		if e.Kind != effect.Put || e.Type == effect.Row || d.stateAt(s.previous, e.Key).Present() {
			continue
		}
		if d.creations == nil {
			d.creations = map[int]uint64{}
		}
		bucket, _ := d.view.LastCreation(e.Key)
		d.created = append(d.created, creation{d.searched, bucket, d.creations[bucket]})
		d.creations[bucket] = s.Version
	}
	bucket, version := d.view.LastCreation(key)
	return max(version, d.creations[bucket])
}

// grows reports whether an effect creates a key that the view lacks, or gives one a longer value than it has there.
func (d *draft) grows() bool {
	return d.grew || slices.ContainsFunc(d.effects, d.growsBy)
}

func (d *draft) growsBy(e effect.Effect) bool {
	if e.Kind == effect.Put || e.Kind == effect.Patch {
		frees := e.Type == effect.DeletedPool || e.Type == effect.Row && effect.PartOfRow(e.Key) == effect.Endings
		return !frees && outgrows(d.original(e.Key), int(e.Offset)+len(e.Value))
	}
	return e.Kind == effect.Append && len(e.Value) > 0
}

func outgrows(k kv.Key, size int) bool { return !k.Present() || size > len(k.Value) }

// dropOverwritten lets go of the strings that the effects from the given one on replace or delete. Those effects
// can then not be undone. It is for a write from before there was a limit, whose values may not all fit in memory.
func (d *draft) dropOverwritten(from int) {
	d.catchUp()
	for i := from; i < len(d.effects); i++ {
		if kind := d.effects[i].Kind; kind != effect.Put && kind != effect.Delete {
			continue
		}
		p := d.states[i].previous
		for ; p >= 0 && d.effects[p].Kind.KeepsValue(); p = d.states[p].previous {
			d.states[p].Value = nil
		}
		if p >= 0 && d.effects[p].Type == effect.String && len(d.effects[p].Value) > 0 {
			d.abridged, d.grew = true, d.grew || d.growsBy(d.effects[p])
			d.effects[p].Value, d.states[p].Value = nil, nil
		}
	}
}
