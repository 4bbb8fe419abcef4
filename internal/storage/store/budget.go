package store

// quickReplay is a size of log that a start gets through in a few seconds, even
// if it is all of one group.
const quickReplay = 1 << 30

// leastBudget is the log's budget on a disk that is full.
const leastBudget = 1 << 20

// budget is at most a third of the log's room. The log keeps half as much again in free segments, and may run over.
func (s *Store) budget() int64 {
	wanted := max(s.opts.LogBudget, budgetFor(s.shelf.bytes.Load(), s.logRate.Load()))
	return min(wanted, max(s.space.Load().LogRoom()/3, leastBudget))
}

// budgetFor weighs the writing of snapshots, once for each budget's worth of log,
// against the time that a start takes to read both. While that is short, the log
// gets four times their size. Otherwise it gets their size, and up to twice that
// if it grows so fast that they would take more than idlePace.
func budgetFor(snapshots, logRate int64) int64 {
	times := min(max(float64(logRate)/idlePace, 1), 2)
	return max(min(4*snapshots, quickReplay), int64(times*float64(snapshots)))
}
