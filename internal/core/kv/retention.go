package kv

import "github.com/tallyhoe/verdict/internal/model/cluster"

// RetentionNotice is how long after its entry a shorter retention period takes
// effect, in milliseconds of group time. Because of this delay, a node that has
// seen a group's state can put a bound on the floor without hearing from it again.
const RetentionNotice = 10_000

// A Retention says how far a group's ID floor trails its time.
type Retention struct {
	Period  int64  // in milliseconds; 0 for none
	Version uint64 // of the cluster's settings that it comes from
}

// Replaces reports whether r is newer than old.
func (r Retention) Replaces(old Retention) bool {
	return r.Period != 0 && (old.Period == 0 || r.Version > old.Version)
}

// retention is a group's retention period, and any change that is under way.
//
//  1. latest.Period <= inForce.
//  2. If they differ, inForce falls to latest.Period when time reaches due.
type retention struct {
	latest  Retention
	inForce int64
	due     int64
}

// advance takes in an entry with the given time, and the Retention that it carries, if any.
func (r *retention) advance(time int64, offered Retention) {
	if offered.Replaces(r.latest) {
		r.latest, r.due = offered, time+RetentionNotice
	}
	if r.latest.Period > r.inForce || time >= r.due {
		r.inForce = r.latest.Period
	}
}

// Retention returns the latest that the log has given the group, and the period
// in force. That is longer while a shorter one has yet to take effect.
func (s *State) Retention() (latest Retention, inForce int64) {
	return s.retention.latest, s.retention.inForce
}

// A FloorBound says that a group's floor trails its time by at least Period, at
// every time before Until, whatever entries follow. The zero value knows nothing.
type FloorBound struct{ Period, Until int64 }

// At returns the highest that the floor can be at the given group time. Past Until
// the group may have taken any period, so it assumes the shortest.
func (b FloorBound) At(time int64) int64 {
	if time < b.Until {
		return time - b.Period
	}
	return time - cluster.MinRetention.Milliseconds()
}

// FloorBound returns the bound that follows from s.
func (s *State) FloorBound() FloorBound {
	if s.retention.latest.Period == 0 {
		return FloorBound{}
	}
	return FloorBound{Period: s.retention.latest.Period, Until: s.time + RetentionNotice}
}

// ClearRetention readies s for another cluster, whose settings have versions of their own.
func (s *State) ClearRetention() { s.retention = retention{} }
