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
//  2. A forgotten bucket lies wholly below its floor, and only waits to be freed.
type outcomes struct {
	mem       Memory
	seed      uint64
	buckets   []*bucket
	forgotten []*bucket
	count     int64 // of rows in buckets
	brief     int64 // those of them that brief IDs have
	refusals  int64 // and those in buckets of refusals
	latest    int   // where the bucket was that a row was last added to
}

// search returns where the bucket for date is, or belongs.
func (t *outcomes) search(date int64) (int, bool) {
	if t.latest < len(t.buckets) && t.buckets[t.latest].date == date {
		return t.latest, true
	}
	if n := len(t.buckets); n == 0 || t.buckets[n-1].date < date { // each step of a search would miss the cache
		return n, false
	}
	return slices.BinarySearchFunc(t.buckets, date, func(b *bucket, date int64) int { return cmp.Compare(b.date, date) })
}

// find returns the bucket and the number of id's row, if it has one.
func (t *outcomes) find(id outcome.ID) (_ *bucket, number uint32, ok bool) {
	date := bucketDate(id)
	b, number, ok := t.findIn(date, id)
	if !ok && t.refusals > 0 {
		return t.findIn(refusalDates+date, id)
	}
	return b, number, ok
}

func (t *outcomes) findIn(date int64, id outcome.ID) (_ *bucket, number uint32, ok bool) {
	i, ok := t.search(date)
	if !ok {
		return nil, 0, false
	}
	b := t.buckets[i]
	for r := range b.index.find(hashOf(id[:], t.seed)) {
		if number := uint32(r - 1); row(b.rows.at(number)).id(b.date) == id {
			return b, number, true
		}
	}
	return nil, 0, false
}

// add records the outcome of id, which must not have one, in the bucket for date.
func (t *outcomes) add(date int64, id outcome.ID, h command.Hash, o *outcome.Outcome) {
	i, ok := t.search(date)
	if !ok {
		t.buckets = slices.Insert(t.buckets, i, newBucket(t.mem, date))
		if i > 0 && t.buckets[i-1].date == date-1 { // an index that grows from nothing moves each row some five times
			t.buckets[i].index.reserve(min(int(t.buckets[i-1].rows.len), maxReserve))
		}
	}
	t.buckets[i].add(id, h, o, t.seed)
	t.latest = i
	t.tally(date, 1)
}

func (t *outcomes) tally(date, rows int64) {
	t.count += rows
	switch {
	case date >= refusalDates:
		t.refusals += rows
	case date >= briefDates:
		t.brief += rows
	}
}

// forget sets aside the buckets from one date up to another.
func (t *outcomes) forget(from, to int64) {
	first := 0
	if from > 0 {
		first, _ = t.search(from)
	}
	end := first
	for ; end < len(t.buckets) && t.buckets[end].date < to; end++ {
		t.tally(from, -int64(t.buckets[end].rows.len))
	}
	t.forgotten = append(t.forgotten, t.buckets[first:end]...)
	t.buckets = slices.Delete(t.buckets, first, end)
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
