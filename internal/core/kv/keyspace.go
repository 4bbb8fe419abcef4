package kv

import (
	"bytes"

	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/sys/prefetch"
)

// A keyspace holds the keys, expired ones too until they are reclaimed.
//
//  1. Every record is in the index once, and has a timer if it has a deadline. A row is in order, and any other hidden one among the holds.
//  2. Every write gives its record a version above all before it.
//  3. Open snapshots hear of a record before it changes, moves or goes, and saved before it changes or goes.
type keyspace struct {
	// salt seeds the hash of keys. It decides the order of a Scan, so it is
	// replicated; and it comes from the first request, so it is not public.
	salt    uint64
	version uint64 // the latest given out

	index     index
	tags      tagIndex
	records   slabs
	timers    timers
	holds     sumTree
	order     orderTree
	absent    absentKeys
	creations creations
	seats     seatCache
	snapshots []*Snapshot
	saved     savepoint

	count int64
	bytes int64 // of records, without their unused ends
}

func (k *keyspace) init(mem Memory) {
	k.index.mem, k.tags.mem, k.records.mem = mem, mem, mem
	k.timers = timers{heap: newArray(mem, timerSize, timerPage), records: &k.records}
	k.holds = newSumTree(mem)
	k.order = orderTree{mem: mem, nameOf: k.nameOfRow}
}

// A place is where a key is stored, or would be. It is good until the next change.
type place struct {
	hash hash
	ref  ref    // 0 if the key has no record
	live record // nil if it has none, or has expired
}

func (p place) value() []byte {
	if p.live == nil {
		return nil
	}
	return p.live.value()
}

func (k *keyspace) find(key []byte, now int64) place {
	h := hashOf(key, k.salt)
	r, live := k.locate(key, h, now)
	return place{h, r, live}
}

// live returns key's record, or nil if it has none or has expired.
func (k *keyspace) live(key []byte, now int64) record {
	_, live := k.locate(key, hashOf(key, k.salt), now)
	return live
}

// locate returns the fields of a place one by one, which keeps them in registers.
func (k *keyspace) locate(key []byte, h hash, now int64) (_ ref, live record) {
	for r := range k.index.find(h) {
		if rec := k.records.at(r); bytes.Equal(rec.key(), key) {
			if rec.liveAt(now) {
				live = rec
			}
			return r, live
		}
	}
	return 0, nil
}

// An edit is the new state of a key. Its value is the first keep bytes of the
// old value, and then tail.
type edit struct {
	keep     int
	tail     []byte
	deadline int64
	of       effect.Type
}

// write applies e to key, which is at p, under a new version.
func (k *keyspace) write(p *place, key []byte, e *edit) {
	k.version++
	k.absent.written(key)
	if p.live == nil && e.of != effect.Row {
		k.creations.note(p.hash, k.version)
	}
	k.store(p, key, e, k.version)
}

func (k *keyspace) store(p *place, key []byte, e *edit, version uint64) {
	k.seats.forget(key, k)
	size := recordHeader + len(key) + e.keep + len(e.tail)
	keepsRank := e.of == effect.Row && p.live != nil && classOf(size) == p.ref.class() && !effect.Moves(key, p.live.value(), e.tail)
	if p.ref != 0 {
		k.retire(p, keepsRank)
	}
	r := p.ref
	if class := classOf(size); class != r.class() {
		r = k.records.add(class)
		body := k.records.at(r)[recordHeader:]
		copy(body, key)
		if e.keep > 0 {
			copy(body[len(key):], p.live.value()[:e.keep])
		}
	}
	rec := k.records.at(r)
	rec.setHeader(len(key), e.keep+len(e.tail), version, e.deadline, e.of)
	copy(rec[size-len(e.tail):], e.tail)
	if e.deadline != 0 {
		k.timers.add(timer{e.deadline, r})
	}
	switch {
	case !e.of.Hidden(), keepsRank:
	case e.of == effect.Row:
		k.order.edit(rec.position(), r, insertRow)
	default:
		k.holds.insert(entryOf(rec, k.salt))
	}
	k.count++
	k.bytes += int64(size)
	k.saved.newBytes += int64(size)

	if p.ref == 0 {
		k.index.insert(p.hash, r)
		k.tags.update(key, p.hash, 1)
	} else if p.ref != r {
		k.index.replace(p.hash, p.ref, r)
		k.vacate(p.ref, k.expectMove(p.ref))
	}
}

func (k *keyspace) remove(p place) {
	moving := k.expectMove(p.ref)
	k.seats.forget(k.records.at(p.ref).key(), k)
	k.retire(&p, false)
	k.index.remove(p.hash, p.ref)
	k.tags.update(k.records.at(p.ref).key(), p.hash, -1)
	k.vacate(p.ref, moving)
}

// reclaim removes one expired key, if there is any.
func (k *keyspace) reclaim(now int64) bool {
	r := k.timers.due(now)
	if r != 0 {
		k.remove(place{hash: hashOf(k.records.at(r).key(), k.salt), ref: r})
	}
	return r != 0
}

// retire takes the record at p off the books, ready to be overwritten.
func (k *keyspace) retire(p *place, keepsRank bool) {
	rec := k.records.at(p.ref)
	for _, snap := range k.snapshots {
		snap.leaving(rec, p.ref, 0)
	}
	k.saved.retire(rec, p.hash, k.count-1)
	if rec.deadline() != 0 {
		k.timers.remove(rec.timer())
	}
	switch t := rec.keyType(); {
	case !t.Hidden(), keepsRank:
	case t == effect.Row:
		k.order.edit(rec.position(), p.ref, removeRow)
		if k.order.len() == 0 {
			k.order.free()
		}
	default:
		k.holds.remove(entryOf(rec, k.salt))
	}
	k.count--
	k.bytes -= int64(len(rec.used()))
}

// expectMove returns the hash of the record that would take r's place, and prefetches its slot.
func (k *keyspace) expectMove(r ref) hash {
	h := hashOf(k.records.at(k.records.last(r)).key(), k.salt)
	prefetch.Bytes(k.index.near(h))
	return h
}

// vacate gives up the retired r, and redirects whatever names the record that
// moves into its place, whose hash is given.
func (k *keyspace) vacate(r ref, moving hash) {
	last := k.records.last(r)
	if last != r {
		rec := k.records.at(last)
		for _, snap := range k.snapshots {
			snap.leaving(rec, last, r)
		}
		k.index.replace(moving, last, r)
		if rec.keyType() == effect.Row {
			k.order.edit(rec.position(), r, renameRow)
		}
		if rec.deadline() != 0 {
			k.timers.set(rec.timer(), timer{rec.deadline(), r})
		}
	}
	k.records.remove(r)
	if last.number() > 0 { // the next to move
		prefetch.Bytes(k.records.at(last - 1))
	}
}

func (k *keyspace) free() {
	k.index.free()
	k.tags.free()
	k.records.free()
	k.timers.heap.free()
	k.holds.free()
	k.order.free()
	k.saved.drop()
}
