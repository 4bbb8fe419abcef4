package cart

import (
	"slices"
	"time"
)

// A Watch finds a cart's result by reading its keys. It changes nothing.
//
// A cart is sold once all its marks say so, which is a round before its record does. Any other result needs the record,
// and is believed only if the parts bear it out. If they do not, a loss of writes has left the cart Torn.
// Marks only move forward, so the reads need not be of one instant.
type Watch struct {
	name   string
	tags   []string // once they are known
	closed State    // of a record that its marks did not bear out; they are then read again, after it and with their notes
}

// FewParts is how many marks are worth reading when a first look finds a cart unfinished.
const FewParts = 8

// NewWatch returns a Watch of the cart with that name. Its parts may be empty, if the caller does not know them.
func NewWatch(name, parts string) *Watch {
	w := &Watch{name: name}
	w.learn(parts)
	return w
}

func (w *Watch) learn(parts string) {
	for _, p := range Parse(parts) {
		w.tags = append(w.tags, p.Tag)
	}
}

// A Reader reads some lists of keys side by side, each of one tag and at one instant. An absent key's value is empty.
// The first list is of the record. Each other has a mark, and perhaps a note, for which any value will do. It returns nil if some read has failed.
type Reader func(keys [][]string) (values [][]string)

// Look returns Sold, Void, Refunded, Pending or Torn.
func (w *Watch) Look(read Reader) State {
	list := ListOf(w.name)
	keys := [][]string{{list.Record(w.name), list.Open(w.name)}}
	for _, tag := range w.tags {
		own := []string{Mark(tag, w.name)}
		if w.closed != "" {
			own = append(own, Note(tag, w.name))
		}
		keys = append(keys, own)
	}
	values := read(keys)
	if values == nil {
		return Pending
	}
	record, parts := CutRecord(values[0][0])
	if w.tags == nil {
		w.learn(parts)
		if w.tags == nil || len(w.tags) > FewParts && (record == Open || record == Refunding) {
			return Pending
		}
		return w.Look(read)
	}

	has := func(marks ...State) bool {
		return slices.ContainsFunc(values[1:], func(part []string) bool { return slices.Contains(marks, State(part[0])) })
	}
	unsold := func(part []string) bool { return State(part[0]) != Sold }
	lost := func(part []string) bool { return unsold(part) && part[1] == "" }
	switch {
	case values[0][1] == RefundWanted, record != Refunded && has(Refunded):
		return Pending
	case (record == Open || record == Sold) && !slices.ContainsFunc(values[1:], unsold):
		return Sold
	case record != Sold && record != Void && record != Refunded:
		return Pending
	case record != Sold && !has(Locked, Sold):
		return record
	case record != w.closed:
		w.closed = record
		return w.Look(read)
	case record == Sold && !has(Locked) && !slices.ContainsFunc(values[1:], lost):
		return Sold
	}
	return Torn
}

// Pause returns how long to wait before the next Look, after waiting for so long in all. So polling makes the answer at most a sixteenth later.
func Pause(waited time.Duration) time.Duration { return min(waited/16, 250*time.Millisecond) }
