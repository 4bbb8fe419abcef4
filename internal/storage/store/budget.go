package store

// quickReplay is a size of log that a start gets through within a second, even
// if it is all of one group.
const quickReplay = 256 << 20

// leastBudget is the log's budget on a disk that is full.
const leastBudget = 1 << 20

// budget is at most a third of the log's room. The log keeps half as much again in free segments, and may run over.
func (s *Store) budget() int64 {
	wanted := max(s.opts.LogBudget, budgetFor(s.snapshotSet.bytes.Load()))
	return min(wanted, max(s.space.Load().LogRoom()/3, leastBudget))
}

// budgetFor weighs the snapshots, one of each group for each budget's worth of log, against the disk space and the time of a start.
// While that is short, the log gets four times their size. Beyond that it grows only so that the search for
// changed keys stays cheap. Where deltas save little, the pacer holds them back, and the log runs over.
func budgetFor(snapshots int64) int64 { return max(min(4*snapshots, quickReplay), snapshots/8) }
