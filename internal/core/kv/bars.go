package kv

import (
	"cmp"
	"errors"
	"slices"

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
	height  Worth
}

// A Worth says how much a write is needed when there is little room.
type Worth uint8

// The worths, from the least.
const (
	Ordinary  Worth = iota
	Confirms        // it tests a key, and changes only what is there, without growth
	Releases        // it deletes a key, which frees more than its outcome takes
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

// A Judge returns the worth of a write, judged by the keys that are as they were at version.
type Judge func(version uint64) Worth

// Barred returns the refusal of a write whose id has no outcome, if a bar has settled that already.
// void is the reason for which the write voids its ID, or 0.
func (s *State) Barred(id outcome.ID, void outcome.Reason, worth Judge) (outcome.Outcome, bool) {
	i, found := s.bars.search(bucketDate(id))
	switch {
	case !found:
		return outcome.Outcome{}, false
	case void != 0:
		return outcome.Refusal(void), s.bars[i].height == unmatched
	}
	return outcome.Refusal(outcome.NoRoom), worth(s.bars[i].version) < s.bars[i].height
}

// heightFor returns the worth that the current entry's stamp demands of a write under id.
func (s *State) heightFor(id outcome.ID) Worth {
	switch {
	case id.Brief() && s.short.Has(room.Brief):
		return Confirms
	case id.Brief():
		return Ordinary
	case s.short.Has(room.Reserve):
		return Releases
	case s.short.Has(room.Outcomes):
		return Confirms
	}
	return Ordinary
}

// Refuse returns why a write in the current entry, whose id has no outcome, is not to be executed or recorded, or 0.
// It raises the bar that keeps that true.
func (s *State) Refuse(id outcome.ID, void outcome.Reason, worth Judge) outcome.Reason {
	b := bar{bucketDate(id), s.keys.version, s.heightFor(id)}
	i, found := s.bars.search(b.date)
	if found {
		b.version, b.height = s.bars[i].version, max(b.height, s.bars[i].height)
	}
	if b.height == Ordinary || worth(b.version) >= b.height {
		return 0
	}
	why := outcome.NoRoom
	if void != 0 { // only a bar that stops all writes can void an ID without a row
		why, b.height = void, unmatched
	}
	if !found {
		s.bars = slices.Insert(s.bars, i, b)
	}
	s.bars[i] = b
	return why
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
	s.bars = append(s.bars, bar{date, version, Worth(height)})
	return b[barSize:], nil
}
