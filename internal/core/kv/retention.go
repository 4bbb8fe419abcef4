package kv

// RetentionNotice is how long after its entry a shorter retention period takes
// effect, in milliseconds of group time. Requests that are under way have that long to finish.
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

// ClearRetention readies s for another cluster, whose settings have versions of their own.
func (s *State) ClearRetention() { s.retention = retention{} }
