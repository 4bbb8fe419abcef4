package kv

import (
	"encoding/binary"
	"math"
	"sort"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// A bucket holds the outcomes of the IDs that share a date: the ID's time
// without its low dateShift bits.
//
//  1. Rows are only ever appended, so a snapshot needs only their number.
//  2. Row i has ref i+1 in the index, and belongs to the last run that starts
//     at or before i.
type bucket struct {
	date    int64
	rows    array
	runs    []run
	index   index
	saved   uint32 // rows at the last State.MarkSaved
	readers int    // snapshots that have yet to copy it
}

// A run is a stretch of rows of one term, whose log indexes lie a little above
// the run's own.
type run struct {
	first       uint32
	term, index uint64
}

// A row is one outcome, less what its bucket and run say.
//
//	0    4        6      8      16     24       32
//	| id | offset | step | tail | hash | result |
//
// Tail is the second half of the ID, and id the 26 bits of the first half that
// follow the date. Above those are five bits for the Reason or the reply's code, and
// one that is set for a Reason. Step is the log index less the run's.
type row []byte

const (
	rowSize = 32
	rowPage = 4 << 10 // small, since every bucket ends in a part-filled one

	dateShift  = 10
	idBits     = dateShift + 16
	refusalBit = 1 << 5
)

func dateOf(ms int64) int64 { return ms >> dateShift }

// briefDates is added to the dates of brief IDs, which so have buckets of their own, after all others.
// It is the first bit that an ID has no place for.
const briefDates = 1 << (idTimeBits - dateShift)

func bucketDate(id outcome.ID) int64 {
	if id.Brief() {
		return briefDates + dateOf(id.Time())
	}
	return dateOf(id.Time())
}

func (r row) id(date int64) (id outcome.ID) {
	binary.BigEndian.PutUint64(id[:], uint64(date)<<idBits|uint64(le.Uint32(r)&(1<<idBits-1)))
	copy(id[8:], r[8:16])
	return id
}

func (r row) hash() command.Hash { return command.Hash(le.Uint64(r[16:])) }

// outcome returns the row's outcome, but for the group.
func (r row) outcome(in run) outcome.Outcome {
	kind := le.Uint32(r) >> idBits
	if kind&refusalBit != 0 {
		return outcome.Refusal(outcome.Reason(kind &^ refusalBit))
	}
	return outcome.Outcome{
		Status:   outcome.Committed,
		Position: outcome.Position{Term: in.term, Index: in.index + uint64(le.Uint16(r[6:])), Offset: le.Uint16(r[4:])},
		Result:   value.HeadOf(uint8(kind), int64(le.Uint64(r[24:]))),
	}
}

func newBucket(mem Memory, date int64) *bucket {
	return &bucket{date: date, rows: newArray(mem, rowSize, rowPage), index: index{mem: mem}}
}

// outcome returns what row i says.
func (b *bucket) outcome(i uint32) (outcome.Outcome, command.Hash) {
	r := row(b.rows.at(i))
	return r.outcome(b.runs[b.runOf(i)]), r.hash()
}

func (b *bucket) runOf(i uint32) int {
	return sort.Search(len(b.runs), func(n int) bool { return b.runs[n].first > i }) - 1
}

// add appends the outcome of id, which must not have one.
func (b *bucket) add(id outcome.ID, h command.Hash, o *outcome.Outcome, seed uint64) {
	kind := uint32(o.Result.Code())
	if o.Status == outcome.NotApplied {
		kind = refusalBit | uint32(o.Reason)
	}
	step := b.step(o)
	i := b.rows.push()
	r := b.rows.at(i)
	le.PutUint32(r, kind<<idBits|binary.BigEndian.Uint32(id[4:])&(1<<idBits-1))
	le.PutUint16(r[4:], o.Position.Offset)
	le.PutUint16(r[6:], step)
	copy(r[8:], id[8:])
	le.PutUint64(r[16:], uint64(h))
	le.PutUint64(r[24:], uint64(o.Result.N))
	b.index.insert(hashOf(id[:], seed), ref(i)+1)
}

// step returns the next row's step, starting a run if the last will not do.
func (b *bucket) step(o *outcome.Outcome) uint16 {
	at := &o.Position
	if len(b.runs) > 0 {
		last := b.runs[len(b.runs)-1]
		if o.Status == outcome.NotApplied {
			return 0 // it has no position
		}
		if step := at.Index - last.index; at.Term == last.term && step <= math.MaxUint16 {
			return uint16(step)
		}
	}
	b.runs = append(b.runs, run{b.rows.len, at.Term, at.Index})
	return 0
}

// freeBlock gives back one block of memory, if the bucket has any left.
func (b *bucket) freeBlock() bool {
	switch {
	case len(b.rows.pages) > 0:
		b.rows.freePage()
	case len(b.index.dir) > 0:
		b.index.freeSegment()
	default:
		return false
	}
	return true
}
