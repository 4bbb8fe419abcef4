package kv

import (
	"slices"

	"github.com/tallyhoe/verdict/internal/model/outcome"
	"github.com/tallyhoe/verdict/internal/model/room"
)

// pendingRefusals lets an [Overlay] tell which writes will be refused for lack of room, by the State's own code.
type pendingRefusals struct {
	// shadow has the thresholds as the entries leave them, the rows of those entries' refusals, and no keys.
	// It is nil until a write may be refused.
	shadow  *State
	copied  map[int64]bool // the dates whose filters it does not share with the State
	closing bool           // an entry may close old dates, which the shadow does not follow
}

// Refuses reports whether a write under id, which Admit has admitted, will be refused for lack of room. See [State.Refuse].
func (o *Overlay) Refuses(id outcome.ID, void outcome.Reason, priority Judge) bool {
	date := bucketDate(id)
	s := o.shadowFor(date)
	if !s.closed(id) && s.Refuse(id, void, priority) == 0 {
		if o.refusals.closing && date < s.youngDate() {
			o.GiveUp()
		}
		return false
	}
	if s.short.Has(room.Brief) && s.refusalsOf(date)+o.state.refusalsOf(date) >= fewRefusals { // which may close the date
		o.GiveUp()
	}
	return true
}

// shadowFor returns the shadow, ready for a write of that date at this point.
func (o *Overlay) shadowFor(date int64) *State {
	p := &o.refusals
	if from := o.state; p.shadow == nil {
		p.shadow = &State{thresholds: slices.Clone(from.thresholds), filterBytes: from.filterBytes, closedBelow: from.closedBelow}
		p.shadow.outcomes, p.copied = outcomes{mem: Heap, seed: from.outcomes.seed}, map[int64]bool{}
	}
	s := p.shadow
	s.clocks, s.short, s.keys.version = o.clocks, o.rules.Short, o.version
	if i, found := s.thresholds.search(date); found && !p.copied[date] {
		s.thresholds[i].refused, p.copied[date] = slices.Clone(s.thresholds[i].refused), true
	}
	return s
}

// refusalsOf returns how many refusals of that date have rows.
func (s *State) refusalsOf(date int64) int {
	if i, found := s.outcomes.search(refusalDates + date); found {
		return int(s.outcomes.buckets[i].rows.len)
	}
	return 0
}
