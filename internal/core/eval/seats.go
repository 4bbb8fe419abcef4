package eval

import (
	"iter"
	"math"
	"math/bits"

	"github.com/tallyhoe/verdict/internal/core/kv"
	"github.com/tallyhoe/verdict/internal/model/syntax"
	"github.com/tallyhoe/verdict/internal/model/value"
)

// This file has the commands on rows of seats. A seat is taken while its key is present, whatever its type or value.

func init() {
	define("seatmap", seatMap)
	define("seatsleft", seatsLeft)
	define("holdbest", holdBest)
}

// SEATMAP prefix row…
func seatMap(t *Tx, args [][]byte) value.Value {
	var encoded []byte
	var pending uint64 // the bits that do not yet fill a byte, from the lowest on
	waiting := 0
	for part := range t.partsOfRows(args[1], args[2:]) {
		taken := part.taken >> bits.TrailingZeros64(part.Mask)
		for left := bits.OnesCount64(part.Mask); left > 0; {
			n := min(left, 8-waiting)
			pending |= taken << waiting
			taken, left, waiting = taken>>n, left-n, waiting+n
			if waiting == 8 {
				encoded, pending, waiting = append(encoded, bits.Reverse8(byte(pending))), 0, 0
			}
		}
	}
	if waiting > 0 {
		encoded = append(encoded, bits.Reverse8(byte(pending)))
	}
	return value.BytesOf(encoded)
}

// SEATSLEFT prefix row…
func seatsLeft(t *Tx, args [][]byte) value.Value {
	left := 0
	for part := range t.partsOfRows(args[1], args[2:]) {
		left += bits.OnesCount64(part.free())
	}
	return value.Int(int64(left))
}

// HOLDBEST prefix token n PX ms row…
func holdBest(t *Tx, args [][]byte) value.Value {
	h, _ := syntax.ParseHoldBest(args)
	deadline, ok := t.Deadline(h.TTL)
	if !ok {
		return value.Of(value.Overflow)
	}
	stem, first, found := t.firstFree(h)
	if !found {
		return value.Of(value.Nil)
	}
	var keys []byte
	for seats := range blocksOf(stem, first, first+h.Seats-1) {
		seats.Where(func(key []byte, _ uint64) bool {
			keys = t.shown(key).Append(keys)
			return t.Put(key, kv.Key{Value: h.Token, Deadline: deadline})
		})
	}
	return value.WithBody(value.Array, keys)
}

// firstFree finds the first of h.Seats adjacent free seats, in the earliest row that has so many.
func (t *Tx) firstFree(h syntax.HoldBest) (stem []byte, first int, found bool) {
	carried := 0 // free seats of this row at the end of the block before
	for part := range t.partsOfRows(h.Prefix, h.Rows) {
		if part.beginsRow {
			carried = 0
		}
		end, run := 0, carried
		for free := part.free(); free != 0; free &= math.MaxUint64 << end {
			start := bits.TrailingZeros64(free)
			if start > 0 {
				run = 0
			}
			length := bits.TrailingZeros64(^(free >> start))
			if run+length >= h.Seats {
				return part.Stem, part.Block*kv.BlockSeats + start - run, true
			}
			end, run = start+length, run+length
		}
		carried = 0
		if end == kv.BlockSeats {
			carried = run
		}
	}
	return nil, 0, false
}

// A rowPart is the seats of one row that lie in one block.
type rowPart struct {
	kv.Seats
	taken     uint64
	beginsRow bool
}

func (p rowPart) free() uint64 { return p.Mask &^ p.taken }

// partsOfRows yields the parts of valid rows in order, until t is stopped. A part's stem is good until the next is yielded.
// Each seat is charged as a look-up, since the work must not depend on what a replica has in its cache.
func (t *Tx) partsOfRows(prefix []byte, rows [][]byte) iter.Seq[rowPart] {
	return func(yield func(rowPart) bool) {
		for _, word := range rows {
			row, _ := syntax.ParseRow(word)
			t.holdName = append(append(t.holdName[:0], prefix...), row.Name...)
			t.chargeForReads(row.Len())
			if t.stopped() {
				return
			}
			for seats := range blocksOf(t.holdName, row.First, row.Last) {
				if !yield(rowPart{seats, t.takenSeats(seats), seats.Block == row.First/kv.BlockSeats}) {
					return
				}
			}
		}
	}
}

// blocksOf yields the seats from first to last, a block at a time.
func blocksOf(stem []byte, first, last int) iter.Seq[kv.Seats] {
	return func(yield func(kv.Seats) bool) {
		for n := first; n <= last; {
			offset := n % kv.BlockSeats
			count := min(last-n+1, kv.BlockSeats-offset)
			if !yield(kv.Seats{Stem: stem, Block: n / kv.BlockSeats, Mask: math.MaxUint64 >> (kv.BlockSeats - count) << offset}) {
				return
			}
			n += count
		}
	}
}

// takenSeats is [kv.View.Taken] under the effects.
func (d *draft) takenSeats(seats kv.Seats) uint64 {
	if len(d.effects) == 0 {
		return d.view.Taken(seats)
	}
	return seats.Where(func(key []byte, _ uint64) bool { return d.get(key).Present() })
}
