package check

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
)

// A request is everything that was sent under one ID, in the order of calls.
type request struct{ ops []*history.Op }

func (r *request) String() string {
	var lines []string
	for _, op := range r.ops[:min(len(r.ops), 20)] {
		lines = append(lines, op.String())
	}
	return strings.Join(lines, "\n")
}

// isAttempt tells a write from a question about it.
func isAttempt(op *history.Op) bool { return op.Form != history.Fate && op.Form != history.Cancel }

// settle compares a request's answers, adds its event if it has one, and
// returns a notAppliedWrite if some attempt was said not to have been applied.
func (s *slot) settle(r *request) []notAppliedWrite {
	var live []*history.Op // attempts that no answer has ruled out
	var dead *history.Op
	for _, op := range r.ops {
		s.idRules(r, op)
		if op.Answer == history.NotApplied {
			s.saw(NotApplied, 1)
		}
		if !isAttempt(op) {
			continue
		}
		if op.Answer == history.NotApplied && op.Reason == history.Taken {
			s.addTaken(op)
		}
		if op.Term != 0 {
			s.saw(Fence, 1)
		}
		if slices.ContainsFunc(r.ops, func(by *history.Op) bool { return s.rulesOut(by, op) }) {
			dead = op
		} else if op.Answer != history.Reused && !s.untimely(op) {
			live = append(live, op)
		}
	}

	if answer := s.agreed(r); answer != nil {
		s.sameSeats(r, answer)
		live = s.committed(r, answer, live)
	} else if len(live) > 0 {
		s.add(&event{span: span{s.span(live[0]).call, never}, op: live[0]})
	}
	if dead == nil {
		return nil
	}
	g := notAppliedWrite{request: r, args: dead.Args, until: never}
	if len(live) > 0 {
		g.until = s.span(live[0]).call
	}
	return []notAppliedWrite{g}
}

// rulesOut reports whether the answer to by says that attempt never takes
// effect. It says nothing of attempts sent later, unless it voided the ID.
func (s *slot) rulesOut(by, attempt *history.Op) bool {
	if by.Answer != history.NotApplied {
		return false
	}
	if by.Form == history.Cancel || by.Reason == "cancelled" { // a node may have cancelled it
		return true
	}
	switch by.Form {
	case history.Fate:
		return attempt.Term != 0 && attempt.Term <= by.Term
	case history.FailFast: // for the others, it has only the caller's word
		return by == attempt
	}
	return by == attempt || attempt.Call+int64(s.facts.ClockError) < s.span(by).call
}

// agreed returns the first answer that the request was committed, if any, and
// checks that the others are the same.
func (s *slot) agreed(r *request) (first *history.Op) {
	for _, op := range r.ops {
		if op.Answer != history.Committed {
			continue
		}
		if first == nil {
			first = op
			continue
		}
		s.saw(SameAnswer, 1)
		if op.Position != first.Position {
			s.fail(AtMostOnce, "one ID has two positions:\n%v", r)
		}
		if op.Position != first.Position || !slices.EqualFunc(op.Result, first.Result, sameItem) {
			s.fail(SameAnswer, "the answers for one ID differ:\n%v", r)
		}
		if op.Return < first.Return {
			first = op
		}
	}
	return first
}

// sameItem takes nil for 0, and any error for another: libraries reword them.
func sameItem(a, b history.Item) bool {
	return a.Int == b.Int && (a.Type == history.ErrorType) == (b.Type == history.ErrorType)
}

// committed adds the event of a committed request, and returns the attempts
// that can have been the one.
func (s *slot) committed(r *request, answer *history.Op, live []*history.Op) []*history.Op {
	term := answer.Position.Term
	if answer.Position.Index == 0 {
		s.fail(Record, "committed without a position:\n%v", r)
	}
	if !slices.ContainsFunc(r.ops, isAttempt) {
		s.fail(Record, "committed, but no attempt was recorded:\n%v", r)
		return nil
	}
	live = slices.DeleteFunc(live, func(op *history.Op) bool { return s.span(op).call > s.span(answer).ret })
	closed := slices.ContainsFunc(r.ops, func(op *history.Op) bool {
		return op.Form == history.Fate && op.Answer == history.NotApplied && op.Term >= term
	})
	if len(live) == 0 || closed {
		s.fail(NotApplied, "committed, though every attempt that could have been was said not to be:\n%v", r)
		return nil
	}
	live = slices.DeleteFunc(live, func(op *history.Op) bool { return op.Term != 0 && op.Term != term })
	if len(live) == 0 {
		s.fail(Fence, "committed in a term to which no open attempt was fenced:\n%v", r)
		return nil
	}

	e := &event{span: span{s.span(live[0]).call, s.span(answer).ret}, op: live[0], answer: answer}
	for _, op := range r.ops {
		if isAttempt(op) && op.Answer == history.Committed && !slices.Equal(op.Args, e.op.Args) {
			if e.op.Answer == history.Committed {
				s.fail(IDRules, "two commands were committed under one ID:\n%v", r)
			}
			e.op = op
		}
		e.resent = e.resent || isAttempt(op) && op != live[0]
	}
	e.ordered = len(live) == 1 && e.op.Conn != 0 && e.op.Answer == history.Committed
	if e.resent {
		s.saw(AtMostOnce, 1)
	}
	s.add(e)
	s.mark(e, slices.ContainsFunc(r.ops, s.timed))
	return live
}

// idMargin is how far an ID must be outside the window for a history to be
// sure that it was. Group time, and so the floor, stands still in an idle group.
const idMargin = time.Minute

// age is how old op's ID was when op was called.
func age(op *history.Op) time.Duration {
	ms := int64(binary.BigEndian.Uint64(op.ID[:]) >> 16)
	return time.Duration(op.Call - after(0, ms))
}

// untimely reports whether op's ID was surely below the floor, or too far ahead.
func (s *slot) untimely(op *history.Op) bool {
	return s.facts.Retention > 0 && (s.belowFloor(op) || age(op)+time.Duration(op.Return-op.Call) < -time.Minute-idMargin)
}

// belowFloor reports whether the group had served for idMargin since op's ID was due to expire.
// The floor waits during an outage, and moves on within the margin afterwards.
func (s *slot) belowFloor(op *history.Op) bool {
	overdue := age(op) - s.facts.Retention - s.Behind
	if overdue <= idMargin {
		return false
	}
	due := op.Call - int64(overdue)
	for _, outage := range s.outagesOf(s.group) {
		overdue -= time.Duration(max(min(outage.ret, op.Call)-max(outage.call, due), 0))
	}
	if op.Form == history.Fate { // a replica answers by its own floor, which stands still while it is away
		overdue -= s.longestFault(span{due, op.Call})
	}
	return overdue > idMargin
}

// longestFault returns how much of at the longest fault has lasted for.
func (j *judge) longestFault(at span) (longest time.Duration) {
	for _, f := range j.facts.Faults {
		longest = max(longest, time.Duration(min(cmp.Or(f.End, at.ret), at.ret)-max(f.Start, at.call)))
	}
	return longest
}

// neverSent reports whether op is a FAILFAST attempt that its node refused by itself. That says nothing of its ID.
func neverSent(op *history.Op) bool {
	return op.Form == history.FailFast && (op.Reason == "no-leader" || op.Reason == "overloaded")
}

func (s *slot) idRules(r *request, op *history.Op) {
	switch {
	case s.untimely(op):
		s.saw(IDRules, 1)
		denied := op.Answer == history.NotApplied && age(op) > 0 && !neverSent(op)
		if op.Answer == history.Committed || denied {
			s.fail(IDRules, "a definite answer for an ID that is %v old:\n%v", age(op).Round(time.Second), r)
		}
	case op.Answer == history.Expired:
		if age(op)+time.Duration(op.Return-op.Call)+s.Early < s.facts.Retention {
			s.fail(IDRules, "an ID expired within the retention period:\n%v", r)
		}
	case op.Answer == history.Reused:
		s.saw(IDRules, 1)
		if !slices.ContainsFunc(r.ops, func(other *history.Op) bool { return isAttempt(other) && !slices.Equal(other.Args, op.Args) }) {
			s.fail(IDRules, "IDREUSED for an ID that had one command:\n%v", r)
		}
	}
}
