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
func (p *proposer) paced() bool {
	if !p.sm.KV.VersionsAhead() {
		return false
	}
	last := p.versionLimiter
	return p.sm.Applied.Index < p.log.last().Index || p.w.Since(last.proposed) < time.Duration(last.versions)*versionTime
}
