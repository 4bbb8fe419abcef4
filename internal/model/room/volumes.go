package room

// MostSnapshots is the most that a node writes at a time to cut its log.
const MostSnapshots = 8

// Volumes are the bytes that a node's log and snapshots could fill: what is free, and what they hold already.
//
// Of each four bytes, data may take one. Outcomes can pass that by a quarter, and a snapshot is
// written beside the one that it replaces. So snapshots need up to two and a half, and the log has the rest.
type Volumes struct {
	Log       int64
	Snapshots int64 // unless Shared
	Shared    bool  // the snapshots are on the log's volume

	LargestSnapshot int64
	CutNeeds        int64 // the present snapshots, and what it takes to replace the largest
}

// Limit returns the bytes of data that v can keep. It is at least 1.
func (v Volumes) Limit() int64 {
	if v.Shared {
		return max(v.Log/4, 1)
	}
	return max(min(v.Snapshots/5*2, v.Log/3*2), 1)
}

// withOutcomes returns the bytes of the snapshots at a limit.
func withOutcomes(limit int64) int64 { return limit / 4 * 5 }

// LogRoom returns what the log may fill. Only a few snapshots are written at a time, so small groups leave it more.
// A node that has caught up, or whose volume has shrunk, can be beyond its limit. Its log then gives way, if that is of any use.
func (v Volumes) LogRoom() int64 {
	if !v.Shared {
		return v.Log
	}
	snapshots := withOutcomes(v.Limit())
	snapshots += min(snapshots, MostSnapshots*v.LargestSnapshot)
	if v.CutNeeds < v.Log {
		snapshots = max(snapshots, v.CutNeeds)
	}
	return v.Log - snapshots
}
