package kv

import "errors"

// This file has the mark: a second ID floor, for brief IDs alone. It never falls. Below it a
// brief ID has expired, so a late copy of its write is not executed, and absence proves nothing.

const (
	markTag  = 'm'
	markSize = 8
)

// Mark returns the time below which a brief ID has expired.
func (s *State) Mark() int64 { return max(s.floor, s.mark) }

// forget drops what only expired IDs could need, and those below closedBelow.
func (s *State) forget() {
	floor, mark := dateOf(s.floor), briefDates+dateOf(s.Mark())
	s.outcomes.forget(0, floor)
	if s.outcomes.brief > 0 { // or the search for them would miss the cache at every entry
		s.outcomes.forget(briefDates, mark)
	}
	s.forgetRefusals(0, max(floor, s.closedBelow))
	s.filterBytes -= s.thresholds.forget(0, max(floor, s.closedBelow))
	s.filterBytes -= s.thresholds.forget(briefDates, mark)
	s.responses.forget(s.floor)
	s.briefResponses.forget(s.Mark())
}

func (l *Loader) mark(b []byte) (rest []byte, err error) {
	if len(b) < markSize {
		return nil, errShort
	}
	l.state.mark = int64(le.Uint64(b))
	if l.state.mark < 0 {
		return nil, errors.New("the mark is out of range")
	}
	return b[markSize:], nil
}
