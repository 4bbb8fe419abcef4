package kv

import "github.com/tallyhoe/verdict/internal/model/outcome"

// A write whose ID is too far ahead has no outcome, since the ID may still be used. The attempt can leave
// a trace instead: a row of the outcome table, under an ID with the same date that no request can have.
// So a trace is in every snapshot, and is forgotten when the write's ID expires.

// MaxTracedLead is how far ahead of group time a trace may be dated, in milliseconds. A later one would stay too long.
const MaxTracedLead = 3 * maxLead

// Trace records trace, if its date is too far ahead for a write in the current entry, and within MaxTracedLead.
func (s *State) Trace(trace outcome.ID) {
	if lead := trace.Time() - s.time; lead > maxLead && lead <= MaxTracedLead && !s.Traced(trace) {
		s.record(trace, 0, outcome.Refusal(outcome.TermClosed))
	}
}

// Traced reports whether trace has been recorded.
func (s *State) Traced(trace outcome.ID) bool {
	_, _, ok := s.outcomes.find(trace)
	return ok
}
