package check

import (
	"fmt"
	"slices"

	"github.com/tallyhoe/verdict/internal/lab/history"
)

// A mark is all that is kept of a committed write once its slot is judged.
type mark struct {
	history.Position
	span
	timed bool // one of its attempts owed a prompt answer
}

func (m mark) String() string {
	return fmt.Sprintf("%v, called at %s and answered at %s", m.Position, history.Clock(m.call), history.Clock(m.ret))
}

func (s *slot) mark(e *event, timed bool) {
	p := e.position()
	if s.group < 0 {
		s.group = int64(p.Group)
	} else if s.group != int64(p.Group) {
		s.fail(Positions, "a write is not in group %d, as its slot's others are:\n%v", s.group, e)
	}
	s.marks[p.Group] = append(s.marks[p.Group], mark{p, e.span, timed})
}

// positions checks that a group's positions can be those of one log, which
// grows as time passes. It leaves them sorted.
func (j *judge) positions(marks []mark) {
	slices.SortFunc(marks, func(a, b mark) int { return comparePositions(a.Position, b.Position) })
	j.saw(Positions, len(marks))
	lastCalled := marks[0]
	for i, m := range marks[1:] {
		switch before := marks[i]; {
		case comparePositions(before.Position, m.Position) == 0:
			j.fail(Positions, "two requests share a place in the log:\n%v\n%v", before, m)
		case m.Term < before.Term || m.Term > before.Term && m.Index == before.Index:
			j.fail(Positions, "these terms cannot be in one log:\n%v\n%v", before, m)
		case m.ret < lastCalled.call:
			j.fail(Positions, "a write is placed before one that had been answered when it was called:\n%v\n%v", lastCalled, m)
		}
		if m.call > lastCalled.call {
			lastCalled = m
		}
	}
}
