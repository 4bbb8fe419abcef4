package kv

import (
	"errors"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/room"
)

// This file remembers the clients' IDs that were refused for lack of room. A client can send any command
// under its ID, so the ID alone must say that it is void.
//
// A refusal gets a row in a bucket of refusals, and counts as a brief outcome. When those are short of room
// too, the bucket's date is closed: a filter replaces its rows, and voids a few other IDs too.
// As a last resort the filter goes, and then every ID of that date that has no outcome is void.
// If the closed dates themselves take too much room, all dates up to some old one are closed together.
//
//  1. A refused ID has a row, or is in its date's filter, or is dated below closedBelow, or it has expired.
//  2. A closed date has no bucket of refusals. It has a threshold, unless it is below closedBelow.
//
// A threshold from an old entry stands for refusals too, so it closes its date.

// refusalDates is added to the dates of the buckets of refusals, which so come after those of brief IDs.
const refusalDates = 2 * briefDates

// These decide what an entry does, so they belong to the log's format. All are in milliseconds of group time.
const (
	closeAge   = 3000   // a younger date keeps its rows while it can, since most releases come under its IDs
	staleAge   = 60_000 // an older date goes straight to the last resort, since such dates can come faster than they are closed
	closeEvery = 250    // one date at a time, since a leader hears late that a shortage has ended
)

// fewRefusals is how many rows a date may have while brief outcomes are at their hard limit.
const fewRefusals = 4096

// maxFilterBytes is a group's room for filters, which holds a million refusals. It belongs to the log's format too.
const maxFilterBytes = 2 << 20

// freeDates is how many closed dates a group keeps whatever its room. The default retention period has fewer,
// and all but a minute of them are past. It belongs to the log's format too.
const freeDates = 384

// refusesByID reports whether this file applies to id.
func (s *State) refusesByID(id outcome.ID) bool {
	return !s.level.Old() && !id.Brief()
}

// closed reports whether id is void unless it has an outcome.
func (s *State) closed(id outcome.ID) bool {
	i, found := s.thresholds.search(bucketDate(id))
	return bucketDate(id) < s.closedBelow || found && s.refusesByID(id) && s.thresholds[i].refused.has(id)
}

// surplusDates returns how many of the closed dates count as brief outcomes.
func (s *State) surplusDates() int {
	if s.level.Old() {
		return 0
	}
	dates, _ := s.thresholds.search(briefDates)
	return max(dates-freeDates, 0)
}

// void sees to it that nothing is ever executed under id, for which [State.Lookup] has no answer.
func (s *State) void(id outcome.ID, why outcome.Reason) {
	date := bucketDate(id)
	if i, found := s.thresholds.search(date); found {
		s.thresholds[i].refused.add(id)
		return
	}
	if s.short.Has(room.Brief) && date < dateOf(s.time-staleAge) {
		i, _ := s.thresholds.search(date)
		s.addThreshold(i, threshold{date, s.keys.version, aboveAll, nil})
		s.forgetRefusals(date, date+1)
		return
	}
	s.outcomes.add(refusalDates+date, id, 0, new(outcome.Refusal(why)))
	if b, _, _ := s.outcomes.find(id); s.short.Has(room.Brief) && b.rows.len >= fewRefusals {
		s.closeDate(date, fewRefusals*rowSize/bytesPerID) // more will come, and the filter takes no more room than the rows
	}
}

// closeDate replaces the bucket of refusals of that date with a filter for at least so many IDs.
func (s *State) closeDate(date int64, ids int) {
	i, _ := s.outcomes.search(refusalDates + date)
	b := s.outcomes.buckets[i]
	refused := newFilter(max(ids, int(b.rows.len)))
	for n := range b.rows.len {
		refused.add(row(b.rows.at(n)).id(date))
	}
	i, _ = s.thresholds.search(date)
	s.addThreshold(i, threshold{date, s.keys.version, aboveAll, refused})
	s.forgetRefusals(date, date+1)
}

func (s *State) dropOldestFilter() {
	t := &s.thresholds[slices.IndexFunc(s.thresholds, func(t threshold) bool { return t.refused != nil })]
	s.filterBytes, t.refused = s.filterBytes-len(t.refused), nil
}

func (s *State) forgetRefusals(from, to int64) {
	if s.outcomes.refusals > 0 {
		s.outcomes.forget(refusalDates+from, refusalDates+to)
	}
}

func (s *State) mergesDates(short room.Shortage) bool {
	return short.Has(room.Brief) && s.surplusDates() > 0
}

func (c *clocks) closesADate(short room.Shortage, before int64) bool {
	return short.Has(room.OldBrief) && before/closeEvery != c.time/closeEvery
}

// youngDate returns the first that shrinkRefusals does not close.
func (c *clocks) youngDate() int64 { return dateOf(c.time - closeAge) }

// shrinkRefusals makes room, if the current entry asks for it. Group time was before until that entry.
func (s *State) shrinkRefusals(before int64) {
	if s.mergesDates(s.short) { // no forecast is sure of what follows such an entry
		s.closedBelow = max(s.closedBelow, s.thresholds[s.surplusDates()-1].date+1)
		s.forget()
	}
	if !s.closesADate(s.short, before) {
		return
	}
	young := s.youngDate()
	if i, _ := s.outcomes.search(refusalDates); s.outcomes.refusals > 0 && s.outcomes.buckets[i].date-refusalDates < young {
		s.closeDate(s.outcomes.buckets[i].date-refusalDates, 0)
	}
	hasOldFilter := func(t threshold) bool { return t.refused != nil && t.date < young }
	if s.short.Has(room.Brief) && slices.ContainsFunc(s.thresholds, hasOldFilter) {
		s.dropOldestFilter()
	}
}

const closedTag = 'v'

func (l *Loader) closedBelow(b []byte) (rest []byte, err error) {
	if len(b) < 8 {
		return nil, errShort
	}
	if le.Uint64(b) > briefDates {
		return nil, errors.New("the closed dates are out of range")
	}
	l.state.closedBelow = int64(le.Uint64(b))
	return b[8:], nil
}
