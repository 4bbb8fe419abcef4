package message

import "time"

// Passed is a deadline that every leader's clock has passed.
const Passed time.Duration = 1

// A Renewal replaces the deadlines of proposals that have been forwarded in Term, and reads the leader's clock.
// It overtakes forwards that wait in their lane.
type Renewal struct {
	Stream, Term uint64
	Stamp        time.Duration // the origin's clock
	Spans        []Span        // in order of serial
}

// A Span is the proposals with the serials from First to Last, as far as they have a deadline.
type Span struct {
	First, Last uint64
	Deadline    time.Duration
}

func (*Renewal) kind() kind { return kindRenewal }

func (r *Renewal) fields(c *codec) {
	number(c, &r.Stream)
	number(c, &r.Term)
	number(c, &r.Stamp)
	list(c, &r.Spans, func(s *Span, c *codec) {
		number(c, &s.First)
		number(c, &s.Last)
		number(c, &s.Deadline)
	})
}

// Renewed is the answer to a Renewal, from a leader that has a majority.
type Renewed struct {
	Stream, Term uint64
	Stamp        time.Duration // the Renewal's
	Clock        time.Duration // the leader's, by which it judges deadlines
	Elapsed      time.Duration // its monotonic clock alone, as in a Pong
	Unanswered   time.Duration // for so long a majority has not answered it
}

func (*Renewed) kind() kind { return kindRenewed }

func (r *Renewed) fields(c *codec) {
	number(c, &r.Stream)
	number(c, &r.Term)
	number(c, &r.Stamp)
	number(c, &r.Clock)
	number(c, &r.Elapsed)
	number(c, &r.Unanswered)
}
