package rejoin

// This file is the operator's standing word, `serve --vouch-after`: that this node never starts from an old copy of its disk.
// It is [Self.Vouch] on a timer, and is as safe as that word is true. The timer only makes it the last resort.

// Stalled counts a tick in which a majority has been in an election. Once a start has
// spent the grace period and VouchAfter so, the missing voters have had their chance, and it vouches for itself.
func (s *Self) Stalled() {
	if s.w.VouchAfter == 0 || !s.MayBeCurrent() || s.doubt.Vouched {
		return
	}
	s.stalled += s.w.Tick()
	if s.stalled < s.w.Grace+s.w.VouchAfter {
		return
	}
	s.w.Mark("rejoin.vouched-by-timer")
	s.w.Log.Warn("this replica's disk counts as current, because of --vouch-after", "group", s.group)
	s.MarkCurrent()
}
