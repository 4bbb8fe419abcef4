//go:build pebblestate

package kv

import (
	"bytes"
	goheap "container/heap"
	"encoding/binary"
)

const keyPrefix = 4

// A keyspace holds the keys in Pebble, and their deadlines in memory.
type keyspace struct {
	table
	owner        uint32
	version      uint64
	count, bytes int64

	timers timers
	byKey  map[string]*timer

	recent  []place // found for this command, which looks at most keys twice
	scratch []byte  // holds their records
	name    []byte
}

// A place is what is stored under a key. It is good until the key changes.
type place struct {
	key    []byte
	stored record // nil if there is none
	live   record // nil if there is none, or it has expired
}

func (p place) version() uint64 {
	if p.live == nil {
		return 0
	}
	return p.live.version()
}

func (p place) deadline() int64 {
	if p.live == nil {
		return 0
	}
	return p.live.deadline()
}

func (p place) value() []byte {
	if p.live == nil {
		return nil
	}
	return p.live.value()
}

func (k *keyspace) nameOf(key []byte) []byte {
	k.name = append(binary.BigEndian.AppendUint32(k.name[:0], k.owner), key...)
	return k.name
}

// forget invalidates all places.
func (k *keyspace) forget() { k.recent, k.scratch = k.recent[:0], k.scratch[:0] }

func (k *keyspace) find(key []byte, now int64) place {
	for _, p := range k.recent {
		if bytes.Equal(p.key, key) {
			return p
		}
	}
	p, start, ok := place{key: key}, len(k.scratch), false
	if k.scratch, ok = k.get(k.scratch, k.nameOf(key)); ok {
		if p.stored = k.scratch[start:]; p.stored.liveAt(now) {
			p.live = p.stored
		}
	}
	if len(k.recent) < 8 {
		k.recent = append(k.recent, p)
	}
	return p
}

// An edit is the new state of a key: keep bytes of the old value, and then tail.
type edit struct {
	keep     int
	tail     []byte
	deadline int64
}

func (k *keyspace) write(p place, key []byte, e edit) {
	k.version++
	k.store(p, key, e, k.version)
}

func (k *keyspace) store(p place, key []byte, e edit, version uint64) {
	k.retire(p)
	name, size := k.nameOf(key), recordHeader+e.keep+len(e.tail)
	op := k.change().SetDeferred(len(name), size)
	copy(op.Key, name)
	rec := record(op.Value)
	rec.setTimer(0)
	rec.setHeader(0, size-recordHeader, version, e.deadline)
	copy(rec[recordHeader:], p.value()[:e.keep])
	copy(rec[recordHeader+e.keep:], e.tail)
	must(op.Finish())
	k.count, k.bytes = k.count+1, k.bytes+int64(size)
	if e.deadline != 0 {
		t := &timer{deadline: e.deadline, key: string(key), size: size}
		k.byKey[t.key] = t
		goheap.Push(&k.timers, t)
	}
}

func (k *keyspace) remove(p place) {
	k.retire(p)
	must(k.change().Delete(k.nameOf(p.key), nil))
}

// retire takes what is at p off the books.
func (k *keyspace) retire(p place) {
	k.unnote(p.key)
	if p.stored == nil {
		return
	}
	k.count, k.bytes = k.count-1, k.bytes-int64(len(p.stored))
	if p.stored.deadline() != 0 {
		goheap.Remove(&k.timers, k.byKey[string(p.key)].at)
		delete(k.byKey, string(p.key))
	}
}

func (k *keyspace) unnote(key []byte) {
	for i, p := range k.recent {
		if bytes.Equal(p.key, key) {
			k.recent = append(k.recent[:i], k.recent[i+1:]...)
			return
		}
	}
}

// reclaim removes one expired key, if there is any, without reading it.
func (k *keyspace) reclaim(now int64) bool {
	if len(k.timers) == 0 || k.timers[0].deadline > now {
		return false
	}
	t := goheap.Pop(&k.timers).(*timer)
	delete(k.byKey, t.key)
	k.unnote([]byte(t.key))
	k.count, k.bytes = k.count-1, k.bytes-int64(t.size)
	must(k.change().Delete(k.nameOf([]byte(t.key)), nil))
	return true
}

type timer struct {
	deadline int64
	key      string
	size, at int
}

type timers []*timer

func (t timers) Len() int           { return len(t) }
func (t timers) Less(i, j int) bool { return t[i].deadline < t[j].deadline }
func (t timers) Swap(i, j int)      { t[i], t[j] = t[j], t[i]; t[i].at, t[j].at = i, j }
func (t *timers) Push(x any)        { x.(*timer).at = len(*t); *t = append(*t, x.(*timer)) }

func (t *timers) Pop() any {
	last := (*t)[len(*t)-1]
	*t = (*t)[:len(*t)-1]
	return last
}
