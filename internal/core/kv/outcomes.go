package kv

import (
	"cmp"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
)

// outcomes is the outcome table. IDs are bucketed by their own dates, so the
// floor forgets them a bucket at a time, and fresh IDs all meet in one or two
// buckets that stay in the cache.
//
//  1. Buckets are sorted by date.
//  2. A forgotten bucket lies wholly below the floor, and only waits to be freed.
type outcomes struct {
	mem       Memory
	seed      uint64
	buckets   []*bucket
	forgotten []*bucket
	count     int64 // of rows in buckets
}

// search returns where the bucket for date is, or belongs.
func (t *outcomes) search(date int64) (int, bool) {
	if last := len(t.buckets) - 1; last >= 0 && t.buckets[last].date == date {
		return last, true
	}
	return slices.BinarySearchFunc(t.buckets, date, func(b *bucket, date int64) int { return cmp.Compare(b.date, date) })
}

func (t *outcomes) find(id outcome.ID) (o outcome.Outcome, h command.Hash, ok bool) {
	i, ok := t.search(dateOf(id.Time()))
	if !ok {
		return o, 0, false
	}
	return t.buckets[i].find(id, t.seed)
}

// add records the outcome of id, which must not have one.
func (t *outcomes) add(id outcome.ID, h command.Hash, o outcome.Outcome) {
	date := dateOf(id.Time())
	i, ok := t.search(date)
	if !ok {
		t.buckets = slices.Insert(t.buckets, i, newBucket(t.mem, date))
	}
	t.buckets[i].add(id, h, o, t.seed)
	t.count++
}

// forget sets aside the buckets that are wholly below floor.
func (t *outcomes) forget(floor int64) {
	n := 0
	for ; n < len(t.buckets) && t.buckets[n].date < dateOf(floor); n++ {
		t.count -= int64(t.buckets[n].rows.len)
	}
	t.forgotten = append(t.forgotten, t.buckets[:n]...)
	t.buckets = slices.Delete(t.buckets, 0, n)
}

// reclaim takes one step in freeing the forgotten buckets that no snapshot
// needs, if there are any.
func (t *outcomes) reclaim() bool {
	for i, b := range slices.Backward(t.forgotten) {
		if b.readers > 0 {
			continue
		}
		if !b.freeBlock() {
			t.forgotten = slices.Delete(t.forgotten, i, i+1)
		}
		return true
	}
	return false
}

func (t *outcomes) free() {
	for _, b := range slices.Concat(t.buckets, t.forgotten) {
		b.rows.free()
		b.index.free()
	}
	t.buckets, t.forgotten = nil, nil
}
