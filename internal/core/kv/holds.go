package kv

import (
	"github.com/zeebo/xxh3"

	"github.com/tallyhoe/verdict/internal/model/effect"
)

// This file keeps the sums of pools' holds. A hold is a record like any other: see [effect.Hold]. The sums
// follow from the records, so no snapshot has them. They go by deadlines, and not by what has been reclaimed.

// deletedPools is the ID of no pool. Its entries stand for the [effect.DeletedPool] records, each with its ID for a deadline.
const deletedPools = 0

// entryOf returns what stands for a hidden record in the sumTree.
func entryOf(rec record, salt uint64) holdEntry {
	e := holdEntry{version: rec.version(), hash: hashOf(rec.key(), salt)}
	if rec.keyType() == effect.DeletedPool {
		e.pool, e.deadline = deletedPools, int64(effect.PoolOfDeleted(rec.key()))
	} else {
		e.pool, e.deadline, e.units = effect.PoolOfHold(rec.key()), rec.deadline(), effect.UnitsOf(rec.value())
	}
	return e
}

// Held implements [View].
func (s *State) Held(pool uint64) int64 { return s.keys.holds.after(pool, s.stopwatch) }

// sweepSteps is how many holds of deleted pools an entry removes, and how many rows of ended collections. It belongs to the log's format.
const sweepSteps = 512

// sweep removes some holds of deleted pools, which no command can reach. Every replica removes the
// same ones in the same entry, since a [Differ] counts on an earlier state having all the old keys of a later one.
func (k *keyspace) sweep(now int64) {
	for range sweepSteps {
		e, ok := k.holds.first(deletedPools, 0)
		if !ok {
			return
		}
		if hold, ok := k.holds.first(uint64(e.deadline), now); ok {
			e = hold
		}
		k.remove(place{hash: e.hash, ref: k.withVersion(e.hash, e.version)})
	}
}

func (k *keyspace) sweeping() bool {
	_, ok := k.holds.first(deletedPools, 0)
	return ok
}

// withVersion returns the record with that hash and version, or 0.
func (k *keyspace) withVersion(h hash, version uint64) ref {
	for r := range k.index.find(h) {
		if k.records.at(r).version() == version {
			return r
		}
	}
	return 0
}

// pendingHolds is by how much the entries that are not applied yet change the sums: see [Overlay].
type pendingHolds struct {
	changes sumTree // a hold that ends has negative units; a version is only a serial number
	queue   []pendingHold
	serial  uint64
}

type pendingHold struct {
	holdEntry
	index uint64
}

func (p *pendingHolds) reset() { *p = pendingHolds{changes: newSumTree(Heap)} }

// add notes that the entry at index changes a pool's units that are held until deadline.
func (p *pendingHolds) add(index, pool uint64, deadline, units int64) {
	p.serial++
	var serial [8]byte
	le.PutUint64(serial[:], p.serial)
	e := holdEntry{pool, deadline, p.serial, hash(xxh3.Hash(serial[:])), units}
	p.changes.insert(e)
	p.queue = append(p.queue, pendingHold{e, index})
}

// applied drops the changes up to index, which the State now has.
func (p *pendingHolds) applied(index uint64) {
	for ; len(p.queue) > 0 && p.queue[0].index <= index; p.queue = p.queue[1:] {
		p.changes.remove(p.queue[0].holdEntry)
	}
}

// noteHold is told of a Put or a Delete of a reserved key, before that takes effect.
func (o *Overlay) noteHold(e *effect.Effect) {
	pool := effect.PoolOfHold(e.Key)
	if old := o.Get(e.Key); old.Type == effect.Hold {
		o.holds.add(o.index, pool, old.Deadline, -effect.UnitsOf(old.Value))
	}
	if e.Type == effect.Hold {
		o.holds.add(o.index, pool, e.Deadline, effect.UnitsOf(e.Value))
	}
}

// Held implements [View].
func (o *Overlay) Held(pool uint64) int64 {
	return o.state.keys.holds.after(pool, o.stopwatch) + o.holds.changes.after(pool, o.stopwatch)
}
