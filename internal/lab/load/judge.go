package load

import (
	"fmt"
	"sync"
)

// judge checks the answer to a call that succeeded against the ledger.
//
// A seat sold twice is caught even when another process made the other sale:
// only one value can be in the seat, so the loser's confirm, refund or audit fails.
func (s *Sale) judge(c *Call) {
	switch c.kind {
	case Read:
		s.judgeRead(c)
	case Hold:
		for i, seat := range c.seats.all() {
			if owner := s.ledger.owner(seat, c.marks[i].known, c.finished); c.answer.Won && owner != absent {
				s.wrong(givenTwice, seat, "%v won it, though %v had it", c.token, owner)
			}
		}
	case Confirm, Release:
		if !c.answer.Won && s.ledger.lasts(c.expected, c.finished) {
			s.wrong(lost, c.seats.nth(0), "%v had it, yet could not confirm or release it", c.expected)
		}
	case Stock:
		if !c.answer.Won {
			s.wrong(untrue, c.seats.nth(0), "a write with no condition lost")
		}
	}
}

func (s *Sale) judgeRead(c *Call) {
	if c.seen != c.seats.len() {
		s.wrong(untrue, c.seats.nth(0), "a read of %d seats gave %d values", c.seats.len(), c.seen)
		return
	}
	// A lone process with no write in doubt knows of every sale.
	knowsAll := c.phase == auditing && s.cfg.Parts == 1 && s.doubts.Load() == 0
	for i, seat := range c.seats.all() {
		seen, known := c.marks[i].seen, c.marks[i].known
		switch owner := s.ledger.owner(seat, known, c.finished); {
		case seen == someone:
		case owner != absent && seen != owner && c.phase == auditing:
			s.wrong(lost, seat, "a read saw %v, though %v had it", seen, owner)
		case owner != absent && seen != owner:
			s.wrong(untrue, seat, "a read saw %v, though %v had it", seen, owner)
		case seen == garbled:
			s.wrong(untrue, seat, "a read saw %v", seen)
		case known == gone|fact(seen):
			s.wrong(untrue, seat, "a read saw %v, after it had been released", seen)
		case knowsAll && seen.isSale() && seen != owner:
			s.wrong(untrue, seat, "the audit found %v, which no buyer has been told of", seen)
		}
	}
}

// Violations are the wrong answers of a run. One voids it.
type Violations struct {
	Count    int64    `json:"count"`
	Lost     int64    `json:"lost,omitempty"`     // of Count: a seat's owner could not confirm or release it, or the audit missed it
	Twice    int64    `json:"twice,omitempty"`    // of Count: a seat that had an owner was held or sold again
	Examples []string `json:"examples,omitempty"` // the first few
}

// One violation of each kind.
var (
	untrue     = Violations{Count: 1}
	lost       = Violations{Count: 1, Lost: 1}
	givenTwice = Violations{Count: 1, Twice: 1}
)

const maxExamples = 10

func (v *Violations) add(other Violations) {
	v.Count += other.Count
	v.Lost += other.Lost
	v.Twice += other.Twice
	v.Examples = append(v.Examples, other.Examples[:min(len(other.Examples), maxExamples-len(v.Examples))]...)
}

type violationLog struct {
	sync.Mutex
	Violations
}

func (s *Sale) wrong(v Violations, seat int, format string, args ...any) {
	v.Examples = []string{fmt.Sprintf("%s: %s", s.venue.appendKey(nil, seat), fmt.Sprintf(format, args...))}
	s.violations.Lock()
	defer s.violations.Unlock()
	s.violations.add(v)
}
