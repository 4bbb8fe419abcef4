package kv

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/room"
)

// This file remembers the clients' IDs that were refused for lack of room. A client can send any command
// under its ID, so the ID alone must say that it is void.
//
// A refusal gets a row in a bucket of refusals, and counts as a brief outcome. When those are short of room
// too, the bucket's date is closed: its rows go, and every ID of that date that has no outcome is void.
//
//  1. A refused ID has a row, or its date is closed, or it has expired.
//  2. A closed date has a threshold, and no bucket of refusals.
//
// A threshold from before [cluster.RefusalLevel] stands for refusals too, so it closes its date.

// refusalDates is added to the dates of the buckets of refusals, which so come after those of brief IDs.
const refusalDates = 2 * briefDates

// These decide what an entry does, so they belong to the log's format. Both are in milliseconds of group time.
const (
	closeAge   = 3000 // a younger date stays open while it can, since releases still come under its IDs
	closeEvery = 250  // one date at a time, since a leader hears late that a shortage has ended
)

// refusesByID reports whether this file applies to id.
func (s *State) refusesByID(id outcome.ID) bool {
	return s.level >= cluster.RefusalLevel && !id.Brief()
}

// closed reports whether id is void unless it has an outcome.
func (s *State) closed(id outcome.ID) bool {
	_, found := s.thresholds.search(bucketDate(id))
	return found && s.refusesByID(id)
}

// void sees to it that nothing is ever executed under id, which has no outcome.
func (s *State) void(id outcome.ID, why outcome.Reason) {
	if s.short.Has(room.Brief) {
		s.closeDate(bucketDate(id))
		return
	}
	s.outcomes.add(refusalDates+bucketDate(id), id, 0, new(outcome.Refusal(why)))
}

// closeDate must not be given a date that is closed.
func (s *State) closeDate(date int64) {
	i, _ := s.thresholds.search(date)
	s.thresholds = slices.Insert(s.thresholds, i, threshold{date, s.keys.version, aboveAll})
	s.forgetRefusals(date, date+1)
}

func (s *State) forgetRefusals(from, to int64) {
	if s.outcomes.refusals > 0 {
		s.outcomes.forget(refusalDates+from, refusalDates+to)
	}
}

// closeOldestDate makes room, if the current entry asks for it. Group time was before until that entry.
func (s *State) closeOldestDate(before int64) {
	if s.outcomes.refusals == 0 || !s.short.Has(room.OldBrief) || before/closeEvery == s.time/closeEvery {
		return
	}
	i, _ := s.outcomes.search(refusalDates)
	if date := s.outcomes.buckets[i].date - refusalDates; date < dateOf(s.time-closeAge) {
		s.closeDate(date)
	}
}
