package kv

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/sys/prefetch"
)

// A tagIndex finds the keys of one {tag}, in the order of their hashes. It has an index for each hash
// slot, whose entries hold a key's hash and, in the place of a ref, a hash of its tag. So a listing passes
// over other tags without reading their records, and a record that moves changes nothing here.
//
//  1. Once pending is flushed, each record whose key has a tag and is not reserved has one entry. Entries may be equal.
type tagIndex struct {
	mem     Memory
	bySlot  [cluster.Slots / slotsInPart]*[slotsInPart]index
	pending []tagUpdate
	count   int64 // of entries, as if pending were flushed
}

// A tagUpdate waits for others, since each misses the cache and many misses can be waited for at once.
type tagUpdate struct {
	entry    slot
	hashSlot int32
	by       int8 // 1 to insert it, -1 to remove it
}

const (
	slotsInPart   = 64
	maxTagUpdates = 32
)

func tagRef(tag []byte) ref { return ref(xxh3.Hash(tag)>>hashBits) | 1 }

func (t *tagIndex) indexOf(hashSlot int) *index {
	part := &t.bySlot[hashSlot/slotsInPart]
	if *part == nil {
		*part = new([slotsInPart]index)
		for i := range *part {
			(*part)[i].mem = t.mem
		}
	}
	return &(*part)[hashSlot%slotsInPart]
}

// update notes that key, whose hash is h, has got a record (1) or lost it (-1).
func (t *tagIndex) update(key []byte, h hash, by int8) {
	tag, tagged := cluster.Tag(key)
	if !tagged || effect.Reserved(key) {
		return
	}
	t.count += int64(by)
	t.pending = append(t.pending, tagUpdate{makeSlot(h, tagRef(tag)), int32(cluster.SlotOfTag(tag)), by})
	if len(t.pending) == maxTagUpdates || t.count == 0 {
		t.flush()
	}
}

func (t *tagIndex) flush() {
	var in [maxTagUpdates]*index
	for i, u := range t.pending {
		in[i] = t.indexOf(int(u.hashSlot))
		prefetch.Shared(in[i])
	}
	for i, u := range t.pending {
		if len(in[i].dir) > 0 {
			prefetch.Object(in[i].segment(u.entry.hash()))
		}
	}
	for i, u := range t.pending {
		if len(in[i].dir) > 0 {
			prefetch.Bytes(in[i].near(u.entry.hash()))
		}
	}
	for i, u := range t.pending {
		if u.by > 0 {
			in[i].insert(u.entry.hash(), u.entry.ref())
		} else {
			in[i].remove(u.entry.hash(), u.entry.ref())
		}
	}
	t.pending = t.pending[:0]
}

func (t *tagIndex) free() {
	for _, part := range t.bySlot {
		for i := 0; part != nil && i < len(part); i++ {
			part[i].free()
		}
	}
	*t = tagIndex{mem: t.mem}
}

// maxListSegments bounds the time that a page takes if most of a slot's keys have other tags.
const maxListSegments = 32

// hashesFrom returns, in order, the hashes of about p.Count keys that p may want, and the hash to go on from.
func (k *keyspace) hashesFrom(p command.Page) (hashes []hash, next hash) {
	in, wanted := &k.index, tagRef(p.Tag)
	if !p.WholeGroup {
		k.tags.flush()
		in = k.tags.indexOf(cluster.SlotOfTag(p.Tag))
	}
	count := int(min(max(p.Count, 1), maxScan))
	next = hash(min(p.Cursor, 1<<hashBits))
	var slots []slot
	for i := 0; i < maxListSegments && next < 1<<hashBits && len(hashes) <= count; i++ {
		slots, next = in.from(slots[:0], next)
		for _, s := range slots {
			if p.WholeGroup || s.ref() == wanted {
				hashes = append(hashes, s.hash())
			}
		}
	}
	slices.Sort(hashes)
	hashes = slices.Compact(hashes)
	if len(hashes) > count {
		return hashes[:count], hashes[count]
	}
	return hashes, next
}

// List answers a List, given the index of the last entry applied. As in a scan, a cursor is a hash, and keys that share one are listed together.
func (s *State) List(dst command.Items, q command.Query, asOf int64, index uint64) command.Items {
	p, start := q.Page(), len(dst)
	room := min(q.Limit()-2*command.ItemOverhead, command.PageBytes)
	hashes, next := s.keys.hashesFrom(p)
	for i, h := range hashes {
		if i%maxExpected == 0 {
			ahead := prefetcher{hashes: hashes[i:min(i+maxExpected, len(hashes))]}
			ahead.fetch(&s.keys)
		}
		before := len(dst)
		dst = s.listHash(dst, h, p, max(asOf, s.stopwatch))
		if len(dst)-start > room && before > start {
			dst, next = dst[:before], h
			break
		}
	}
	dst = dst.With(command.Item{Size: uint64(next % (1 << hashBits))}).With(command.IndexItem(index))
	if len(dst)-start > q.Limit() {
		return dst[:start]
	}
	return dst
}

// listHash appends the items of the keys with hash h that p wants.
func (s *State) listHash(dst command.Items, h hash, p command.Page, asOf int64) command.Items {
	for r := range s.keys.index.find(h) {
		rec := s.keys.records.at(r)
		tag, tagged := cluster.Tag(rec.key())
		wanted := p.WholeGroup || tagged && bytes.Equal(tag, p.Tag)
		if wanted && rec.liveAt(s.stopwatch) && !rec.keyType().Hidden() {
			withValue := !p.KeysOnly && rec.keyType() == effect.String
			dst = dst.With(command.Item{Value: rec.key()}).With(rec.state().Item(asOf, 0, withValue))
		}
	}
	return dst
}
