package replica

import "time"

// versionTime is the least time that a version takes while versions are ahead of group time.
// That counts one a microsecond, so it catches up.
const versionTime = 2 * time.Microsecond

// A versionLimiter keeps a group's versions from outrunning the clock, from which [Reopen] resumes them.
// They come near it only in a group that has been reopened before. While they are ahead, a leader
// proposes one batch at a time, and waits for as long as the last one's versions take.
// It does not wait for the clock itself, which an earlier release may have left far behind.
type versionLimiter struct {
	proposed time.Duration // when the last batch was
	versions uint64        // that the last entry to take any took, if it was applied since
}

// paced reports whether the next batch must wait. The next entry that is applied, or a tick, tries again.
func (r *Replica) paced() bool {
	if !r.sm.KV.VersionsAhead() {
		return false
	}
	p := r.lead.versionLimiter
	return r.sm.Applied.Index < r.log.last().Index || r.w.Since(p.proposed) < time.Duration(p.versions)*versionTime
}
