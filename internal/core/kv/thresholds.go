package kv

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/room"
)

// This file refuses writes for whose outcomes there is no room. Such a refusal must hold for every copy of the
// write, also for one that comes when there is room again. All copies under a brief ID are the same, since one node
// makes them, so a threshold is enough. For a client's ID it is not; see refusals.go.

// A threshold stands for all the refused writes whose IDs belong in one bucket. It lets a write
// of that bucket pass only if the write's priority is at least the threshold's minimum.
//
//  1. A threshold's version never changes, and its minimum never falls.
//  2. Priority is judged only by the keys that are as they were at that version. So it never rises.
//  3. A threshold stays until its bucket's IDs have expired.
//
// So a write that has been refused once is refused for good.
//
// Some writes show their priority only when they run, and that can rise. The latest thresholds
// of brief IDs let those pass by it, and keep the IDs of those that they have refused in a filter.
type threshold struct {
	date    int64
	version uint64
	minimum Priority
	refused filter // see refusals.go
}

// A Priority says how much a write is needed when there is little room.
type Priority uint8

// The priorities, from the least.
const (
	Ordinary Priority = iota
	Confirms          // it tests a key, and changes only what is there, without growth
	Releases          // it deletes a key, which frees more than its outcome takes
	aboveAll          // no write has this
)

// thresholds is sorted by date.
type thresholds []threshold

func (ts thresholds) search(date int64) (int, bool) {
	return slices.BinarySearchFunc(ts, date, func(t threshold, date int64) int { return cmp.Compare(t.date, date) })
}

// forget drops the thresholds from one date up to another, and returns the bytes of their filters.
func (ts *thresholds) forget(from, to int64) (freed int) {
	i, _ := ts.search(from)
	j, _ := ts.search(to)
	for _, t := range (*ts)[i:j] {
		freed += len(t.refused)
	}
	*ts = slices.Delete(*ts, i, j)
	if len(*ts) < cap(*ts)/4 {
		*ts = append(thresholds(nil), *ts...)
	}
	return freed
}

func (ts thresholds) clone() thresholds {
	ts = slices.Clone(ts)
	for i := range ts {
		ts[i].refused = slices.Clone(ts[i].refused)
	}
	return ts
}

// MayRefuse reports whether any write under id could be refused in an entry that has room for its outcome.
func (s *State) MayRefuse(id outcome.ID) bool {
	_, found := s.thresholds.search(bucketDate(id))
	if !found && s.outcomes.refusals > 0 { // its date may yet be closed
		_, found = s.outcomes.search(refusalDates + bucketDate(id))
	}
	return found || bucketDate(id) < s.closedBelow
}

// A Judge returns the priority of a write, judged by the keys that are as they were at version, or by [AsTheyAre].
type Judge func(version uint64) Priority

// AsTheyAre stands for a version where a write's priority may rise later, and so can rest on anything.
const AsTheyAre = math.MaxUint64

// AtBest stands for a version where the keys are as they would best suit a write that shows its priority only when it runs.
// Any other write is Ordinary there.
const AtBest = AsTheyAre - 1

// A threshold of brief IDs has a filter for so many of them, for so many dates. Both belong to the log's format.
const briefFilterIDs, briefFilterDates = 16 << 10, 3

// mayPassByEffects reports whether a write that is below t by its form must yet be judged [AsTheyAre]. Once false, it stays so.
func (t threshold) mayPassByEffects(id outcome.ID, priority Judge) bool {
	return !t.refused.has(id) && priority(AtBest) >= t.minimum
}

// AlreadyRefused returns the refusal of a write whose id has no outcome, if a threshold has settled that already.
// void is the reason for which the write voids its ID, or 0.
func (s *State) AlreadyRefused(id outcome.ID, void outcome.Reason, priority Judge) (outcome.Outcome, bool) {
	i, found := s.thresholds.search(bucketDate(id))
	switch {
	case !found, s.refusesByID(id):
		return outcome.Outcome{}, false
	case void != 0:
		return outcome.Refusal(void), s.thresholds[i].minimum == aboveAll
	}
	t := s.thresholds[i]
	return outcome.Refusal(outcome.NoRoom), priority(t.version) < t.minimum && !t.mayPassByEffects(id, priority)
}

// leastPriority returns the priority that the current entry's stamp demands of a write under id.
func (s *State) leastPriority(id outcome.ID) Priority {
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
// It sees to it that this stays true.
func (s *State) Refuse(id outcome.ID, void outcome.Reason, priority Judge) outcome.Reason {
	if !s.refusesByID(id) {
		return s.refuseByThreshold(id, void, priority)
	}
	if least := s.leastPriority(id); least == Ordinary || priority(AsTheyAre) >= least {
		return 0
	}
	why := cmp.Or(void, outcome.NoRoom)
	s.void(id, why)
	return why
}

func (s *State) refuseByThreshold(id outcome.ID, void outcome.Reason, priority Judge) outcome.Reason {
	t := threshold{bucketDate(id), s.keys.version, Ordinary, nil}
	i, found := s.thresholds.search(t.date)
	if found {
		t = s.thresholds[i]
	}
	t.minimum = max(t.minimum, s.leastPriority(id))
	if t.minimum == Ordinary || priority(t.version) >= t.minimum {
		return 0
	}
	if !found && !s.level.Old() {
		t.refused = newFilter(briefFilterIDs)
	}
	if t.mayPassByEffects(id, priority) {
		if priority(AsTheyAre) >= t.minimum {
			return 0
		}
		t.refused.add(id)
	}
	why := outcome.NoRoom
	if void != 0 { // only a threshold that stops all writes can void an ID without a row
		why, t.minimum = void, aboveAll
	}
	if !found {
		s.addThreshold(i, t)
	}
	s.thresholds[i].minimum = t.minimum
	return why
}

// addThreshold inserts t at i. The brief dates that are long before it lose their filters.
func (s *State) addThreshold(i int, t threshold) {
	s.thresholds = slices.Insert(s.thresholds, i, t)
	for j, old := range s.thresholds[:i] {
		if old.date >= briefDates && old.date <= t.date-briefFilterDates {
			s.filterBytes, s.thresholds[j].refused = s.filterBytes-len(old.refused), nil
		}
	}
	for s.filterBytes += len(t.refused); s.filterBytes > maxFilterBytes; {
		s.dropOldestFilter()
	}
}

const (
	thresholdTag  = 'b'
	thresholdSize = 3 * 8
)

func (t threshold) size() int {
	if t.refused == nil {
		return thresholdSize
	}
	return thresholdSize + 1 + filterSize + len(t.refused)
}

// copyThresholds reports whether it got to the end.
func (p *Snapshot) copyThresholds(c *chunker) bool {
	for ; len(p.thresholds) > 0 && c.fits(p.thresholds[0].size()); p.thresholds = p.thresholds[1:] {
		t := p.thresholds[0]
		c.item(thresholdTag, uint64(t.date), t.version, uint64(t.minimum))
		if t.refused != nil {
			c.item(filterTag, uint64(len(t.refused)))
			c.buf = append(c.buf, t.refused...)
		}
	}
	return len(p.thresholds) == 0
}

func (l *Loader) threshold(b []byte) (rest []byte, err error) {
	if len(b) < thresholdSize {
		return nil, errShort
	}
	s := l.state
	date, version, minimum := int64(le.Uint64(b)), le.Uint64(b[8:]), le.Uint64(b[16:])
	i, _ := s.thresholds.search(date)
	if i < len(s.thresholds) || version > s.keys.version || minimum > uint64(aboveAll) {
		return nil, errors.New("a threshold is out of order or contradicts the header")
	}
	s.thresholds = append(s.thresholds, threshold{date, version, Priority(minimum), nil})
	s.forgetRefusals(date, date+1) // the snapshot before a delta may have them
	return b[thresholdSize:], nil
}
