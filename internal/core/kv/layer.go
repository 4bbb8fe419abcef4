package kv

import (
	"bytes"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/effect"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/sys/prefetch"
)

// A layer holds the keys and the request IDs of consecutive entries of an [Overlay]. It has left the
// cache by each next entry, and Go's maps would spread it over several times as many lines.
//
//  1. Element i of keys or ids has ref i+1 in its index. No key or ID is there twice.
type layer struct {
	keys              []pendingKey
	ids               []outcome.ID
	keyIndex, idIndex index

	names   []byte // the memory of the keys' names
	last    uint64 // index
	bytes   int    // of the values
	copied  int    // of those that it has taken from the State
	watched int    // bytes that its watches of absent keys are charged

	// The first so many keys, by their buckets of creations. They are sorted in only when that is asked.
	sorted   int
	byBucket map[int][]int
}

type pendingKey struct {
	Key
	name  []byte
	index uint64 // of the entry that leaves it so; once that is applied, the value's memory may be gone
}

// maxReusedIDs is the size beyond which tables are dropped, since clearing one costs its whole size.
const maxReusedIDs = 16 * layerIDs

func (l *layer) empty() {
	if l.keyIndex.mem == nil || max(len(l.ids), len(l.keys)) > maxReusedIDs {
		*l = layer{keyIndex: index{mem: Heap}, idIndex: index{mem: Heap}}
	}
	l.keyIndex.clear()
	l.idIndex.clear()
	clear(l.keys)
	l.keys, l.ids, l.names = l.keys[:0], l.ids[:0], l.names[:0]
	l.last, l.bytes, l.copied, l.watched, l.sorted, l.byBucket = 0, 0, 0, 0, 0, nil
}

// changesBucket reports whether an entry after applied changes a key in that bucket of s's creations.
func (l *layer) changesBucket(s *State, bucket int, applied uint64) bool {
	if l.byBucket == nil {
		l.byBucket = map[int][]int{}
	}
	for ; l.sorted < len(l.keys); l.sorted++ {
		if name := l.keys[l.sorted].name; !effect.IsRow(name) {
			b, _ := s.LastCreation(name)
			l.byBucket[b] = append(l.byBucket[b], l.sorted)
		}
	}
	return slices.ContainsFunc(l.byBucket[bucket], func(i int) bool { return l.keys[i].index > applied })
}

// prefetch asks for the indexes, if they are in use and as small as usual.
func (l *layer) prefetch() {
	const most = 4 * layerIDs * slotSize
	for _, x := range [...]*index{&l.keyIndex, &l.idIndex} {
		if len(l.ids) > 0 && len(x.dir) == 1 && len(x.dir[0].slots) <= most {
			prefetch.All(x.dir[0].slots)
		}
	}
}

func (l *layer) hasID(id outcome.ID, h hash) bool {
	if len(l.ids) == 0 {
		return false
	}
	for r := range l.idIndex.find(h) {
		if l.ids[r-1] == id {
			return true
		}
	}
	return false
}

// addID reports whether id is new.
func (l *layer) addID(id outcome.ID, h hash) bool {
	if l.hasID(id, h) {
		return false
	}
	l.ids = append(l.ids, id)
	l.idIndex.insert(h, ref(len(l.ids)))
	return true
}

// find returns nil if l lacks the key.
func (l *layer) find(name []byte, h hash) *pendingKey {
	if len(l.keys) == 0 {
		return nil
	}
	for r := range l.keyIndex.find(h) {
		if p := &l.keys[r-1]; bytes.Equal(p.name, name) {
			return p
		}
	}
	return nil
}

// put says that the entry at index leaves a key as k.
func (l *layer) put(name []byte, h hash, k Key, index uint64) {
	p := l.find(name, h)
	if p == nil {
		l.names = append(l.names, name...)
		l.keys = append(l.keys, pendingKey{})
		l.keyIndex.insert(h, ref(len(l.keys)))
		p = &l.keys[len(l.keys)-1]
		p.name = l.names[len(l.names)-len(name):]
	}
	p.Key, p.index = k, index
	p.Value = slices.Clip(k.Value)
	l.bytes += len(name) + len(k.Value)
}
