//go:build pebblestate

package kv

import (
	"encoding/binary"

	"github.com/tallyhoe/verdict/internal/command"
	"github.com/tallyhoe/verdict/internal/outcome"
)

// A row is an outcome, and the hash of its command.
//
//	0        1        2      3        5      13      21       29     37
//	| status | reason | kind | offset | term | index | result | hash |
const (
	rowSize    = 37
	dateShift  = 12
	datePrefix = 12
)

// outcomes is the outcome table. The floor forgets it four seconds at a time.
type outcomes struct {
	table
	owner     uint32
	dates     map[int64]int64 // how many rows each has
	oldest    int64           // no date is below this
	count     int64
	name, row []byte
}

func dated(dst []byte, date int64, owner uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(dst, uint64(date)), owner)
}

func (t *outcomes) nameOf(id outcome.ID) []byte {
	t.name = append(dated(t.name[:0], id.Time()>>dateShift, t.owner), id[:]...)
	return t.name
}

func (t *outcomes) find(id outcome.ID) (o outcome.Outcome, h command.Hash, ok bool) {
	if t.row, ok = t.get(t.row[:0], t.nameOf(id)); !ok {
		return o, 0, false
	}
	r := t.row
	return outcome.Outcome{
		Status: outcome.Status(r[0]), Reason: outcome.Reason(r[1]),
		Position: outcome.Position{Offset: le.Uint16(r[3:]), Term: le.Uint64(r[5:]), Index: le.Uint64(r[13:])},
		Result:   outcome.Result{Kind: outcome.ResultKind(r[2]), N: int64(le.Uint64(r[21:]))},
	}, command.Hash(le.Uint64(r[29:])), true
}

func (t *outcomes) add(id outcome.ID, h command.Hash, o outcome.Outcome) {
	r := le.AppendUint16(append(t.row[:0], byte(o.Status), byte(o.Reason), byte(o.Result.Kind)), o.Position.Offset)
	for _, n := range [...]uint64{o.Position.Term, o.Position.Index, uint64(o.Result.N), uint64(h)} {
		r = le.AppendUint64(r, n)
	}
	t.row = r
	t.put(id, r)
}

func (t *outcomes) put(id outcome.ID, row []byte) {
	must(t.change().Set(t.nameOf(id), row, nil))
	t.dates[id.Time()>>dateShift]++
	t.count++
}

// forget deletes the dates that are wholly below floor.
func (t *outcomes) forget(floor int64) {
	if floor>>dateShift <= t.oldest {
		return
	}
	t.oldest = floor >> dateShift
	for date, rows := range t.dates {
		if date < t.oldest {
			must(t.change().DeleteRange(dated(nil, date, t.owner), dated(nil, date, t.owner+1), nil))
			delete(t.dates, date)
			t.count -= rows
		}
	}
}
