package kv

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/sys/prefetch"
)

// This file keeps the rows of collections in order. A row is a record like any other, but never has a
// deadline: see [effect.Row]. The order follows from the records, so no snapshot has it.

// An Order is the rows of all of a group's collections, by their positions.
// Only the differences between ranks in a collection that has not ended mean anything.
type Order interface {
	// Rank returns how many rows come before p.
	Rank(p effect.Position) int

	// Rows appends from 1 to most rows, the first of which has that rank, or none if there is no such rank.
	// They are good until the next change.
	Rows(dst []Row, rank, most int) []Row
}

// A Row is a member of a collection, as it is stored.
type Row struct {
	effect.Position
	Key, Value []byte
}

// RowsLoaded reports whether a snapshot has given s rows, so that its tree has other leaves than the log alone gives. It differs between replicas.
func (s *State) RowsLoaded() bool { return s.rowsLoaded }

// Rank implements [Order].
func (s *State) Rank(p effect.Position) int { return s.keys.order.rank(p) }

// Rows implements [Order].
func (s *State) Rows(dst []Row, rank, most int) []Row {
	entries := s.keys.order.from(rank)
	entries = entries[:min(most, len(entries))]
	for _, e := range entries {
		prefetch.Bytes(s.keys.records.at(e.ref))
	}
	for _, e := range entries {
		rec := s.keys.records.at(e.ref)
		key, value := rec.key(), rec.value()
		dst = append(dst, Row{effect.Position{Part: e.part, Order: e.order, Name: effect.MemberOfRow(key, value).Name}, key, value})
	}
	return dst
}

// Rank implements [Order].
func (o *Overlay) Rank(p effect.Position) int { return o.rows.Rank(o.state, p) }

// Rows implements [Order].
func (o *Overlay) Rows(dst []Row, rank, most int) []Row {
	start := len(dst)
	dst = o.rows.Rows(o.state, dst, rank, most)
	for i := start; i < len(dst); i++ {
		if p := o.pending(dst[i].Key); p.index > o.applied {
			dst[i].Value = p.Value
		}
	}
	return dst
}

// Hashes is how many different hashes keys can have.
const Hashes = 1 << hashBits

// A HashRange is the rows of a part whose keys have the hashes from From up to To. Unlike its order, a row's hash never changes.
type HashRange struct {
	Part     effect.Part
	From, To uint64
}

// RowKeys implements [View]. It looks at all the group's keys with those hashes.
func (s *State) RowKeys(r HashRange, changes *RowChanges) (keys [][]byte) {
	var slots []slot
	for next := hash(r.From); next < hash(r.To); {
		slots, next = s.keys.index.from(slots[:0], next)
		slots = slices.DeleteFunc(slots, func(x slot) bool { return x.hash() >= hash(r.To) })
		for _, x := range slots {
			prefetch.Bytes(s.keys.records.at(x.ref())[:1])
		}
		for _, x := range slots {
			if rec := s.keys.records.at(x.ref()); rec.keyType() == effect.Row && effect.PartOfRow(rec.key()) == r.Part {
				keys = append(keys, rec.key())
			}
		}
	}
	return changes.appendKeys(keys, r, s.keys.salt)
}

// RowKeys implements [View].
func (o *Overlay) RowKeys(r HashRange, changes *RowChanges) [][]byte {
	return o.rows.appendKeys(o.state.RowKeys(r, changes), r, o.state.keys.salt)
}

func (c *RowChanges) appendKeys(keys [][]byte, r HashRange, salt uint64) [][]byte {
	for i := range c.log {
		if change := &c.log[i]; change.Part == r.Part && change.kind == insertRow {
			if h := uint64(hashOf(change.key, salt)); r.From <= h && h < r.To {
				keys = append(keys, change.key)
			}
		}
	}
	return keys
}

func (r record) position() effect.Position { return effect.PositionOf(r.key(), r.value()) }

func (k *keyspace) nameOfRow(r ref) []byte {
	rec := k.records.at(r)
	return effect.MemberOfRow(rec.key(), rec.value()).Name
}

// sweptPerPut is how many rows of ended collections go with each Put of a row, so that the sweep
// keeps up with any load. It belongs to the log's format.
const sweptPerPut = 2

// sweepRows removes at most so many rows of collections that have ended. Like sweep, it is the same on every replica.
func (k *keyspace) sweepRows(now int64, steps int) {
	for ; steps > 0; steps-- {
		if due := k.nextEnding(); due == 0 || due > now {
			return
		}
		victim := k.order.from(0)[0]
		id := effect.EndedBy(k.nameOfRow(victim.ref))
		first := k.order.from(k.order.rank(effect.Position{Part: effect.PartOf(id, 0, false)}))
		if len(first) > 0 && first[0].part.ID() == id {
			victim = first[0]
		}
		k.remove(place{hash: hashOf(k.records.at(victim.ref).key(), k.salt), ref: victim.ref})
	}
}

// nextEnding returns the earliest reading at which a collection with rows ends, or 0.
func (k *keyspace) nextEnding() int64 {
	if first := k.order.from(0); len(first) > 0 && first[0].part == effect.Endings {
		return int64(first[0].order)
	}
	return 0
}
