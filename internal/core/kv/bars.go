package kv

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/command"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/room"
)

// This file refuses writes for whose outcomes there is no room. Such a refusal leaves no row, and
// yet must hold for every copy of the write, also for one that comes when there is room again.

// A bar stands for all the refused writes whose IDs belong in one bucket. It lets a write
// of that bucket pass only if the write's worth is at least the bar's height.
//
//  1. A bar's version never changes, and its height never falls.
//  2. Worth is judged only by the keys that are as they were at that version. So it never rises.
//  3. A bar stays until its bucket's IDs have expired.
//
// So a write that has been refused once is refused for good.
type bar struct {
	date    int64
	version uint64
	height  worth
}

// A worth says how much a write is needed when there is little room.
type worth uint8

const (
	ordinary  worth = iota
	confirms        // it tests a key, and changes only what is there, without growth
	releases        // it deletes a key, which frees more than its outcome takes
	unmatched       // no write has this
)

// bars is sorted by date.
type bars []bar

func (bs bars) search(date int64) (int, bool) {
	return slices.BinarySearchFunc(bs, date, func(b bar, date int64) int { return cmp.Compare(b.date, date) })
}

// forget drops the bars from one date up to another.
func (bs *bars) forget(from, to int64) {
	i, _ := bs.search(from)
	j, _ := bs.search(to)
	*bs = slices.Delete(*bs, i, j)
}

// MayBar reports whether any write under id could be refused by [State.Barred].
func (s *State) MayBar(id outcome.ID) bool {
	_, found := s.bars.search(bucketDate(id))
	return found
}

// Barred returns the refusal of w, whose id has no outcome, if a bar has settled that already.
func (s *State) Barred(id outcome.ID, w command.Write) (outcome.Outcome, bool) {
	i, found := s.bars.search(bucketDate(id))
	switch {
	case !found:
		return outcome.Outcome{}, false
	case w.Kind() == command.Void:
		return outcome.Refusal(w.Reason()), s.bars[i].height == unmatched
	}
	return outcome.Refusal(outcome.NoRoom), s.worthOf(w, s.bars[i].version) < s.bars[i].height
}

// heightFor returns the worth that the current entry's stamp demands of a write under id.
func (s *State) heightFor(id outcome.ID) worth {
	switch {
	case id.Brief() && s.short.Has(room.Brief):
		return confirms
	case id.Brief():
		return ordinary
	case s.short.Has(room.Reserve):
		return releases
	case s.short.Has(room.Outcomes):
		return confirms
	}
	return ordinary
}

// refuse returns why w, whose id has no outcome, is not to be executed or recorded, or 0.
func (s *State) refuse(id outcome.ID, w command.Write) outcome.Reason {
	b := bar{bucketDate(id), s.keys.version, s.heightFor(id)}
	i, found := s.bars.search(b.date)
	if found {
		b.version, b.height = s.bars[i].version, max(b.height, s.bars[i].height)
	}
	if b.height == ordinary || s.worthOf(w, b.version) >= b.height {
		return 0
	}
	why := outcome.NoRoom
	if w.Kind() == command.Void { // only a bar that stops all writes can void an ID without a row
		why, b.height = w.Reason(), unmatched
	}
	if !found {
		s.bars = slices.Insert(s.bars, i, b)
	}
	s.bars[i] = b
	return why
}

// worthOf returns w's worth, judged by the keys that are as they were at version.
func (s *State) worthOf(w command.Write, version uint64) worth {
	switch w.Kind() {
	case command.Txn:
		return s.worthOfTxn(w, version, false)
	case command.Multi:
		return s.worthOfMulti(w, version)
	case command.Void:
		return confirms
	case command.Change, command.Seal: // operators get room by these
		return releases
	}
	return ordinary
}

func deletes(step command.Step) bool {
	return step.Op == command.Delete || step.Op == command.Expire && step.N <= 0
}

// worthOfTxn is worthOf for a Txn, which may have been tested by a transaction's watches.
func (s *State) worthOfTxn(w command.Write, version uint64, tested bool) (most worth) {
	for step := range w.Steps() {
		p := s.keys.find(step.Key, s.stopwatch)
		same := p.live != nil && p.version() <= version
		stayed := same || p.live != nil && s.keys.creations.noneFrom(p.hash, version+1)
		switch {
		case step.Op.IsCondition():
			if !same || !s.test(step) {
				return ordinary
			}
			tested = true
		case deletes(step):
			if stayed {
				most = releases
			}
		case !tested || !same || step.Op == command.Add || step.Op == command.Append || len(step.Value) > len(p.value()):
			return ordinary
		default:
			most = max(most, confirms)
		}
	}
	return most
}

// worthOfMulti is that of the transaction's best write, if it has nothing but confirms and deletes.
func (s *State) worthOfMulti(w command.Write, version uint64) (most worth) {
	guards, queue := w.Multi()
	tested := false
	for key, token := range guards.All() {
		written := s.keys.find(key, s.stopwatch).version()
		if written == 0 || written > version || written >= token {
			return ordinary
		}
		tested = true
	}
	for q := range queue.All() {
		if q.Write == nil {
			return ordinary
		}
		own := s.worthOfTxn(q.Write, version, tested)
		if own == ordinary && !onlyDeletes(q.Write) {
			return ordinary
		}
		most = max(most, own)
	}
	return most
}

func onlyDeletes(w command.Write) bool {
	for step := range w.Steps() {
		if !step.Op.IsCondition() && !deletes(step) {
			return false
		}
	}
	return true
}

const (
	barTag  = 'b'
	barSize = 3 * 8
)

// copyBars reports whether it got to the end.
func (p *Snapshot) copyBars(c *chunker) bool {
	for ; len(p.bars) > 0 && c.fits(barSize); p.bars = p.bars[1:] {
		b := p.bars[0]
		c.item(barTag, uint64(b.date), b.version, uint64(b.height))
	}
	return len(p.bars) == 0
}

func (l *Loader) bar(b []byte) (rest []byte, err error) {
	if len(b) < barSize {
		return nil, errShort
	}
	s := l.state
	date, version, height := int64(le.Uint64(b)), le.Uint64(b[8:]), le.Uint64(b[16:])
	i, _ := s.bars.search(date)
	if i < len(s.bars) || version > s.keys.version || height > uint64(unmatched) {
		return nil, errors.New("a bar is out of order or contradicts the header")
	}
	s.bars = append(s.bars, bar{date, version, worth(height)})
	return b[barSize:], nil
}
