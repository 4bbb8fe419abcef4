package sim

import (
	"github.com/tallyhoe/verdict/internal/model/room"
)

// playShortage is a script of storms in which nodes keep running out of room for outcomes, and getting it back.
// They always want the brief ones forgotten, so the mark follows group time as closely as it may.
func (s *sim) playShortage() {
	for _, n := range s.nodes {
		s.after(s.upTo(timeout), n.start)
		n.short = room.OldBrief
	}
	s.note("fault.shortage")
	s.openSale()
	s.pass(timeout)
	over := false
	var change func()
	change = func() {
		if over {
			return
		}
		for _, n := range s.nodes {
			n.short = room.OldBrief
		}
		s.anyNode().short |= pick(s.rand, 0, 0, 0, 0, 0, 0, room.Outcomes, room.Outcomes|room.Reserve, room.Brief)
		s.after(s.upTo(6*timeout), change)
	}
	change()
	s.pass(6 * timeout)
	s.storm()
	over = true
	for _, n := range s.nodes {
		n.short = 0
	}
	s.calm()
	s.closeSale()
	s.await("every request to be answered", s.quiet)
	s.pass(10 * timeout) // for new IDs to be past the last threshold
	s.conclude()
}

// belowMark reports whether c's ID is one that its node made up, and that the mark has passed.
func (s *sim) belowMark(c *call) bool {
	state := s.groups[c.Group].state
	return c.ID.Brief() && state.Floor() <= c.ID.Time() && c.ID.Time() < state.Mark()
}
